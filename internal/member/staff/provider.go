package staff

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/sync/singleflight"
)

const (
	// refreshEvery bounds how long a key that the provider has withdrawn is trusted, while the provider answers.
	refreshEvery = time.Minute
	// refreshGap is the least time between two visits, so that bad tokens cannot flood the provider.
	refreshGap = 500 * time.Millisecond
	patience   = 5 * time.Second
)

// ErrUnreachable says that nobody can tell now whether a token or a code is good.
var ErrUnreachable = errors.New("the identity provider does not answer properly")

// Provider is the identity provider as a gateway knows it. Any goroutine may use it.
type Provider struct {
	*Settings
	log    *slog.Logger
	client *http.Client

	known   atomic.Pointer[published] // nil until the provider has answered once
	failing atomic.Bool
	visits  singleflight.Group
	visited time.Time // belongs to the visit in flight
}

// NewProvider makes no request, so a gateway starts, and serves its own tokens, while the provider is down.
func NewProvider(settings *Settings, log *slog.Logger) *Provider {
	client := &http.Client{Timeout: patience, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return &Provider{Settings: settings, log: log, client: client}
}

// Follow keeps the provider's keys current until ctx ends.
func (p *Provider) Follow(ctx context.Context) {
	for {
		_, _ = p.refresh(ctx) // which logs a failure
		select {
		case <-ctx.Done():
			return
		case <-time.After(refreshEvery):
		}
	}
}

// Failing tells whether the last visit to the provider has failed.
func (p *Provider) Failing() bool { return p.failing.Load() }

// refresh joins the visit in flight, or begins one. If that fails, the keys that are known stay in use.
func (p *Provider) refresh(ctx context.Context) (*published, error) {
	select {
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, ctx.Err())
	case visit := <-p.visits.DoChan("", p.visit):
		if visit.Err != nil {
			return nil, fmt.Errorf("%w; the gateway's log says more", ErrUnreachable)
		}
		return p.known.Load(), nil
	}
}

func (p *Provider) visit() (any, error) {
	time.Sleep(refreshGap - time.Since(p.visited))
	found, err := discover(p.client, p.Issuer)
	if p.visited = time.Now(); err == nil {
		p.known.Store(found)
	}
	if wasFailing := p.failing.Swap(err != nil); err != nil && !wasFailing {
		p.log.Error("the identity provider does not answer properly, so nobody can sign in", "issuer", p.Issuer, "error", err)
	} else if err == nil && wasFailing {
		p.log.Info("the identity provider answers again", "issuer", p.Issuer)
	}
	return nil, err
}

// Verify returns the person whom a token names. Any error but ErrUnreachable says why the token is no good.
func (p *Provider) Verify(ctx context.Context, token string) (*Person, error) {
	keys := &currentKeys{provider: p}
	verified, err := oidc.NewVerifier(p.Issuer, keys, &oidc.Config{SupportedSigningAlgs: algorithms, SkipClientIDCheck: true}).Verify(ctx, token)
	if keys.outage != nil {
		return nil, keys.outage
	} else if err != nil {
		return nil, err
	}
	// The library compares with one audience, and a gateway may have two.
	if !slices.Contains(verified.Audience, p.ClientID) && (p.Audience == "" || !slices.Contains(verified.Audience, p.Audience)) {
		return nil, fmt.Errorf("it is meant for another audience: %.200q", verified.Audience)
	}
	return p.personOf(verified)
}

func (p *Provider) flow(at *published, returnTo string) *oauth2.Config {
	scopes := append([]string{oidc.ScopeOpenID}, p.Scopes...)
	return &oauth2.Config{ClientID: p.ClientID, ClientSecret: p.clientSecret, Endpoint: at.endpoint, RedirectURL: returnTo, Scopes: scopes}
}

// Attempt is one sign-in by the code flow with PKCE. The browser keeps it, so any gateway of the member can finish it.
type Attempt struct {
	ReturnTo string `json:"return_to"` // the console's address, which the provider must have been told
	State    string `json:"state"`
	Verifier string `json:"verifier"`
}

// Begin returns a new attempt, and the provider's page for it. It asks the provider first, so that no browser is sent to a dead page.
// With afresh, the provider must ask who is there, even if it has a session with that browser.
func (p *Provider) Begin(ctx context.Context, returnTo string, afresh bool) (attempt Attempt, page string, err error) {
	at, err := p.refresh(ctx)
	if err != nil {
		return attempt, "", err
	}
	attempt = Attempt{ReturnTo: returnTo, State: oauth2.GenerateVerifier(), Verifier: oauth2.GenerateVerifier()}
	options := []oauth2.AuthCodeOption{oauth2.S256ChallengeOption(attempt.Verifier)}
	if afresh {
		options = append(options, oauth2.SetAuthURLParam("prompt", "login"))
	}
	return attempt, p.flow(at, returnTo).AuthCodeURL(attempt.State, options...), nil
}

// Finish redeems the code that the provider has given the browser, for an ID token that has yet to be verified.
func (p *Provider) Finish(ctx context.Context, attempt Attempt, code string) (token string, err error) {
	at := p.known.Load()
	if at == nil {
		if at, err = p.refresh(ctx); err != nil {
			return "", err
		}
	}
	flow := p.flow(at, attempt.ReturnTo)
	if p.clientSecret == "" {
		flow.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	tokens, err := flow.Exchange(oidc.ClientContext(ctx, p.client), code, oauth2.VerifierOption(attempt.Verifier))
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok && refusal.ErrorCode != "" && refusal.Response.StatusCode < http.StatusInternalServerError {
		return "", fmt.Errorf("the identity provider has refused the sign-in: %.80s: %.200s", refusal.ErrorCode, refusal.ErrorDescription)
	} else if err != nil {
		return "", ErrUnreachable
	}
	if token, _ = tokens.Extra("id_token").(string); token == "" {
		return "", errors.New("the identity provider has given no ID token")
	}
	return token, nil
}
