package gateway

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/version"
)

const readyTimeout = 2 * time.Second

func statusRoutes() []*route {
	metrics := get("/metrics", "metrics", "Prometheus metrics.", func(c *call, _ *struct{}) (string, error) {
		c.answered = true
		c.meter.handler.ServeHTTP(c.w, c.r)
		return "", nil
	})
	metrics.media = "text/plain"
	return []*route{
		get("/v1/status", "status", "Ask every node how it is. Those that are down are part of the answer.", func(c *call, _ *struct{}) (*client.Status, error) {
			return c.Client.Status(c.ctx)
		}).locally(),
		get("/v1/status/about", "about", "Whose gateway this is, and what your token allows.", (*call).about).locally().withSigner(),
		get("/v1/status/signing", "trySigning", "Fail unless the gateway could now sign and record a write of your token. It asks no node.", (*call).trySigning).locally().withSigner(),
		get("/v1/status/activity", "activity", "The writes through this gateway in each recent second.", func(c *call, _ *struct{}) (*Activity, error) {
			return c.meter.activity(time.Now()), nil
		}).locally(),
		metrics.locally(),
	}
}

// About describes the gateway.
type About struct {
	Name       string   `json:"name" doc:"The member or auditor for which it acts."`
	Auditor    bool     `json:"auditor"`
	Ledger     entry.ID `json:"ledger"`
	LedgerName string   `json:"ledger_name"`
	Token      string   `json:"token" enum:"read,write,govern" doc:"The kind of token that this request showed."`
	Governance bool     `json:"governance" doc:"It has loaded the governance key."`
	Version    string   `json:"version"`

	Caller string             `json:"caller" doc:"The name of the token that this request showed."`
	Limits *governance.Limits `json:"limits,omitempty" doc:"What a named token may write and approve. The roster has the limits of its key, which apply too."`
	Key    uint32             `json:"key" doc:"The number of the key that signs this token's events."`

	Person     string `json:"person,omitempty" doc:"The identity provider's id of the caller, if that has made the token."`
	StorageKey []byte `json:"storage_key,omitempty" doc:"A secret of that person, the same at each sign-in, under which the console encrypts what a browser stores."`
}

func (c *call) about(*struct{}) (*About, error) {
	profile, genesis := c.Client.Profile(), c.Client.Genesis()
	about := &About{
		Name: profile.Name, Auditor: profile.Auditor, Ledger: genesis.ID(), LedgerName: genesis.Charter.Name,
		Token: c.scope.String(), Governance: c.Tokens.Govern != "", Version: version.Code, Caller: c.caller(), Key: profile.WriterKeyNumber,
	}
	if c.named != nil {
		about.Limits = &c.named.Limits
	}
	if c.person != nil {
		about.Person, about.StorageKey = c.person.ID, c.derive("storage", c.Staff.Issuer, c.person.ID)
	}
	return about, nil
}

// Signing names a key that can sign.
type Signing struct {
	Key uint32 `json:"key"`
}

func (c *call) trySigning(*struct{}) (*Signing, error) {
	if !c.canLog() {
		return nil, notNow("write-log", "the gateway cannot record who asks for a write in its log of writes")
	}
	return &Signing{c.Client.Profile().WriterKeyNumber}, c.Client.TryKey()
}

// ready tells a load balancer whether linearizable reads work now and, for a member, writes too. It needs no
// token, so it gives no reason.
func (g *Gateway) ready(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), readyTimeout)
	defer cancel()
	if g.stopping.Err() == nil && g.probes.TryAcquire(1) {
		defer g.probes.Release(1)
		if _, err := g.Client.Get(ctx, client.Read{}); err == nil && (g.Client.Profile().Auditor || g.Client.CanWrite(ctx) && g.canLog()) {
			fmt.Fprintln(w, "ok")
			return
		}
	}
	http.Error(w, "not ready; /v1/status tells more", http.StatusServiceUnavailable)
}
