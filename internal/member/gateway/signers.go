package gateway

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/sig"
)

// openPatience is longer than an HSM is waited for, so only a disk that hangs uses it up.
const openPatience = 15 * time.Second

// groupSigner and a profile's folder stand in for a secret. Such a signer serves the staff's groups until the gateway stops.
const groupSigner = "group:"

// signer is the client that signs for one named token. It belongs to the token and not to the profile's folder, which may
// hold another person's key by the time that another token names it.
type signer struct {
	began  time.Time
	opened chan struct{} // closed once client or err is set
	client *client.Client
	err    error
	calls  sync.WaitGroup
}

// signers holds each signer from its token's first use until that token is removed. No disk or HSM is touched under mu.
type signers struct {
	mu       sync.Mutex
	bySecret map[string]*signer
}

// useSigner gives the call the client of its token's profile, if the token has one and the route asks for it.
func (c *call) useSigner() error {
	if !c.route.usesSigner || c.named == nil || c.named.Profile == "" {
		return nil
	}
	if c.person != nil {
		c.lent = c.lendSigner(groupSigner+c.named.Profile, c.named.Profile)
	} else {
		c.lent = c.lendSigner(c.secret, c.named.Profile)
	}
	if err := c.lent.await(); err != nil {
		rule := "no-key"
		if errors.Is(err, sig.ErrCannotSign) {
			rule = client.RuleCannotSign
		}
		return notNow(rule, "the gateway cannot sign for the token of %s: %v", c.named.Name, err)
	}
	c.Client = c.lent.client
	return nil
}

// checkOwnKey fails once the gateway's key has been revoked. The nodes cannot see to that for a token's signer, which connects under its own.
// A local route shows nothing of the ledger, and must answer while no node does.
func (c *call) checkOwnKey() error {
	if c.Client == c.Config.Client || c.route.local {
		return nil
	}
	roster, err := c.Client.Roster(c.ctx, client.Read{})
	if err != nil {
		return withoutVerdict(err)
	}
	own := c.Config.Client.Profile()
	if key, known := roster.Key(own.Name, own.WriterKeyNumber); !known || key.Revoked {
		why := fmt.Sprintf("this gateway runs under key %d of %s, which is revoked or unknown, so it signs for no token", own.WriterKeyNumber, own.Name)
		if c.route.scope != readScope && !c.route.dry { // It may have saved this very write before.
			return &client.Error{Result: client.Unknown, Rule: client.RuleForbidden, Reason: why, MayBeSaved: true}
		}
		return notNow(client.RuleForbidden, "%s", why)
	}
	return nil
}

func (s *signer) await() error {
	select {
	case <-s.opened:
	case <-time.After(openPatience - time.Since(s.began)):
	}
	select {
	case <-s.opened:
		return s.err
	default:
		return fmt.Errorf("its profile has not opened in %v", openPatience)
	}
}

// lendSigner returns a token's signer, which stays open until the caller is done with its calls.
func (g *Gateway) lendSigner(secret, profile string) *signer {
	g.signers.mu.Lock()
	defer g.signers.mu.Unlock()
	s := g.signers.bySecret[secret]
	if s == nil {
		s = &signer{began: time.Now(), opened: make(chan struct{})}
		g.signers.bySecret[secret] = s
		go g.keepSigner(s, secret, profile)
	}
	s.calls.Add(1)
	return s
}

// keepSigner opens a signer, and closes it once its token is removed. One that fails to open is tried again by the next call.
func (g *Gateway) keepSigner(s *signer, secret, profile string) {
	if s.client, s.err = g.openProfile(profile); s.err != nil {
		g.signers.drop(secret)
	}
	if close(s.opened); s.err != nil || strings.HasPrefix(secret, groupSigner) || !g.awaitRemoval(secret) {
		return
	}
	g.signers.drop(secret)
	s.calls.Wait()
	if err := s.client.Close(); err != nil {
		g.Log.Warn("the session of a removed token was not stored", "cause", err)
	}
}

func (g *Gateway) openProfile(profile string) (*client.Client, error) {
	own, options := g.Client, g.SignerOptions
	options.WithoutGovernanceKey = true
	other, err := client.Open(profile, options)
	if err != nil {
		return nil, err
	}
	if other.Profile().Name != own.Profile().Name || other.Genesis().ID() != own.Genesis().ID() {
		return nil, errors.Join(fmt.Errorf("%s is not a profile of %s on this ledger", profile, own.Profile().Name), other.Close())
	}
	return other, nil
}

// awaitRemoval returns false if the gateway stops first.
func (g *Gateway) awaitRemoval(secret string) bool {
	for {
		select {
		case <-g.stopping.Done():
			return false
		case now := <-time.After(tokenRecheck):
			if token, err := g.tokenWatch.find(secret, now); token == nil && err == nil {
				return true
			}
		}
	}
}

func (s *signers) drop(secret string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.bySecret, secret)
}

// close does not wait for a signer that is still being opened.
func (s *signers) close() (err error) {
	s.mu.Lock()
	all := s.bySecret
	s.bySecret = map[string]*signer{}
	s.mu.Unlock()
	for _, each := range all {
		select {
		case <-each.opened:
			if each.err == nil {
				err = errors.Join(err, each.client.Close())
			}
		default:
		}
	}
	return err
}
