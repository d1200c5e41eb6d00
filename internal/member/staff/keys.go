package staff

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"golang.org/x/oauth2"
)

const maxKeySet = 1 << 20

// algorithms has only those with public keys, so that nobody who knows the client's secret can make a token.
var algorithms = []string{oidc.RS256, oidc.RS384, oidc.RS512, oidc.PS256, oidc.PS384, oidc.PS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.EdDSA}

// published is what a provider says of itself. The library's RemoteKeySet is not used, since it trusts a withdrawn key until
// it meets an unknown one, and its callers cannot tell an outage from a bad token.
type published struct {
	endpoint oauth2.Endpoint
	keys     oidc.StaticKeySet
}

func discover(client *http.Client, issuer string) (*published, error) {
	ctx := oidc.ClientContext(context.Background(), client)
	provider, err := oidc.NewProvider(ctx, issuer)
	if err != nil {
		return nil, err
	}
	var listed oidc.ProviderConfig
	if err := provider.Claims(&listed); err != nil {
		return nil, err
	}
	if err := errors.Join(checkAddress(listed.AuthURL), checkAddress(listed.TokenURL), checkAddress(listed.JWKSURL)); err != nil {
		return nil, err
	}
	found := &published{endpoint: provider.Endpoint()}
	if found.keys, err = fetchKeys(ctx, client, listed.JWKSURL); err != nil {
		return nil, fmt.Errorf("its keys at %s: %w", listed.JWKSURL, err)
	}
	return found, nil
}

func fetchKeys(ctx context.Context, client *http.Client, address string) (set oidc.StaticKeySet, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return set, err
	}
	response, err := client.Do(request)
	if err != nil {
		return set, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return set, errors.New(response.Status)
	}
	var listed struct{ Keys []json.RawMessage }
	if err := json.NewDecoder(io.LimitReader(response.Body, maxKeySet)).Decode(&listed); err != nil {
		return set, err
	}
	for _, text := range listed.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(text) == nil && key.IsPublic() && key.Use != "enc" { // RFC 7517 has us pass over kinds that we don't know.
			set.PublicKeys = append(set.PublicKeys, key.Key)
		}
	}
	if len(set.PublicKeys) == 0 {
		return set, errors.New("there is none for signatures")
	}
	return set, nil
}

// currentKeys checks one token's signature. If no known key fits, the provider may have a new one, so it asks.
type currentKeys struct {
	provider *Provider
	outage   error
}

func (k *currentKeys) VerifySignature(ctx context.Context, token string) ([]byte, error) {
	known := k.provider.known.Load()
	if known != nil {
		if payload, err := known.keys.VerifySignature(ctx, token); err == nil {
			return payload, nil
		}
	}
	if known, k.outage = k.provider.refresh(ctx); k.outage != nil {
		return nil, k.outage
	}
	return known.keys.VerifySignature(ctx, token)
}
