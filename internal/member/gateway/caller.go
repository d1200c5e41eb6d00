package gateway

import (
	"errors"
	"net/http"
	"strings"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

// identify finds the caller's token.
func (c *call) identify() (err error) {
	scheme, shown, _ := strings.Cut(c.r.Header.Get("Authorization"), " ")
	if shown != "" && strings.EqualFold(scheme, "Bearer") {
		if c.secret, c.scope = shown, c.Tokens.scopeOf(shown); c.scope != 0 {
			return nil
		} else if c.isProviderToken() {
			return c.identifyPerson()
		}
	}
	if c.named, err = c.findToken(); err == nil {
		c.scope = c.named.scope()
	}
	return err
}

// findToken returns the named token that the caller's secret belongs to now.
func (c *call) findToken() (*NamedToken, error) {
	token, err := c.tokenWatch.find(c.secret, time.Now())
	if err != nil {
		return nil, notNow("tokens", "the gateway cannot read the file of this token; 'tidewater gateway token list' says why")
	} else if token == nil {
		c.w.Header().Set("WWW-Authenticate", "Bearer")
		return nil, refuse(http.StatusUnauthorized, "token", "send one of the gateway's tokens as 'Authorization: Bearer TOKEN'")
	}
	return token, nil
}

// recheckToken fails once the caller's named token has been removed, or the provider's token has expired.
func (c *call) recheckToken() (err error) {
	if c.person != nil {
		return c.checkUnexpired()
	} else if c.named != nil {
		_, err = c.findToken()
	}
	return err
}

func (t *NamedToken) scope() scope {
	switch {
	case t.Governs:
		return governScope
	case !t.OnlyReads():
		return writeScope
	}
	return readScope
}

// caller returns the name under which the log shows the caller. No named token's has a dot.
func (c *call) caller() string {
	if c.named != nil {
		return c.named.Name
	}
	return c.scope.String() + ".token"
}

// permitRoute holds the caller's token to the route's scope, and gives the call the client that signs for that token.
// That may wait for an HSM, so it comes before the call takes a place that other tokens need.
func (c *call) permitRoute() error {
	if err := c.Tokens.permit(c.scope, c.route.scope); err != nil {
		return err
	}
	return c.useSigner()
}

// permitAction holds an action to the limits of a named token, by the code with which the ledger holds a key to its own.
func (c *call) permitAction(a *client.Action) error {
	if c.named == nil {
		return nil
	}
	limits := &c.named.Limits
	if trade.KindOf(a.Op) != trade.KindInstruction {
		return c.outOfLimits(a.CheckWriter(limits))
	}
	in, err := c.Client.Instruction(c.ctx, client.Read{}, a.Document)
	if err != nil {
		return withoutVerdict(err)
	}
	unwritable := in.Details.CheckWriter(limits)
	if a.Op == trade.OpFileInstruction || a.Op == trade.OpCancelInstruction && unwritable == nil {
		return c.outOfLimits(unwritable)
	}
	roster, err := c.Client.Roster(c.ctx, client.Read{})
	if err != nil {
		return withoutVerdict(err)
	}
	member, _ := roster.Member(c.Client.Profile().Name)
	if err := c.outOfLimits(in.Details.CheckApprover(limits, member.Controls)); err != nil {
		return err
	}
	return c.checkSecondPerson(a, in)
}

// withoutVerdict is for the failure of a read that comes before a write. That an instruction is missing, or that the nodes
// turn a key away, refuses the read, but the same write may be saved later.
func withoutVerdict(err error) error {
	cause, ok := errors.AsType[*client.Error](err)
	if !ok || cause.Result != client.Refused || cause.Rule == trade.RuleMalformed {
		return err
	}
	soft := *cause
	soft.Result = client.NotNow
	return &soft
}

func (c *call) outOfLimits(why error) error {
	if why == nil {
		return nil
	}
	return refuse(http.StatusForbidden, "scope", "the token of %s %v", c.named.Name, why)
}
