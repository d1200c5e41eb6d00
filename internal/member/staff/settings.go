// Package staff tells who a person is, and what they may do, from a token of the member's own OpenID Connect provider.
// go-oidc checks the tokens, and x/oauth2 redeems a sign-in's code. docs/sign-in.md is the manual.
package staff

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/trade"
)

const (
	maxSecretFile = 4096
	discoveryPath = "/.well-known/openid-configuration"
)

// Settings is the file that a gateway gets with --sign-in.
type Settings struct {
	Issuer           string   `json:"issuer"`
	ClientID         string   `json:"client_id"`
	ClientSecretFile string   `json:"client_secret_file,omitempty"`
	Audience         string   `json:"audience,omitempty"` // of access tokens; the console's ID tokens are for ClientID
	Scopes           []string `json:"scopes,omitempty"`   // besides openid
	PersonClaim      string   `json:"person_claim,omitempty"`
	NameClaim        string   `json:"name_claim,omitempty"`
	GroupsClaim      string   `json:"groups_claim,omitempty"`
	Groups           []Group  `json:"groups"`

	clientSecret string
}

// Group gives the people in one of the provider's groups what a named token has.
type Group struct {
	Name string `json:"group"`
	governance.Limits
	Governs bool   `json:"governs,omitempty"`
	Profile string `json:"profile,omitempty"` // the folder of the key that signs for it, if that is not the gateway's own
}

// LoadSettings reads and checks the file. A relative path in it starts at the file's folder.
func LoadSettings(path string) (*Settings, error) {
	s := new(Settings)
	if err := files.ReadJSON(path, s); err != nil {
		return nil, err
	}
	if err := s.complete(filepath.Dir(path)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

func (s *Settings) complete(dir string) error {
	if err := checkAddress(s.Issuer); err != nil {
		return fmt.Errorf(`"issuer": %w`, err)
	}
	if strings.ContainsAny(s.Issuer, "?#") || strings.HasSuffix(s.Issuer, discoveryPath) {
		return fmt.Errorf(`"issuer" has no query or fragment, and ends before %s`, discoveryPath)
	}
	if s.ClientID == "" || len(s.Groups) == 0 {
		return errors.New(`it needs a "client_id", and at least one of the provider's "groups"`)
	}
	s.PersonClaim, s.NameClaim, s.GroupsClaim = cmp.Or(s.PersonClaim, "sub"), cmp.Or(s.NameClaim, "email"), cmp.Or(s.GroupsClaim, "groups")
	if s.PersonClaim == s.GroupsClaim {
		return errors.New(`"person_claim" must differ from "groups_claim", or whoever changes groups would become another person`)
	}
	if s.Scopes == nil {
		s.Scopes = []string{"email"}
	}
	for i := range s.Groups {
		group := &s.Groups[i]
		if err := group.check(s.Groups[:i]); err != nil {
			return fmt.Errorf("the group %.80q: %w", group.Name, err)
		}
		group.Profile = within(dir, group.Profile)
	}
	if s.ClientSecretFile == "" {
		return nil
	}
	text, err := files.ReadAtMost(within(dir, s.ClientSecretFile), maxSecretFile)
	if s.clientSecret = strings.TrimSpace(string(entry.FileText(text))); err == nil && s.clientSecret == "" {
		err = fmt.Errorf("%s is empty", s.ClientSecretFile)
	}
	return err
}

func (g *Group) check(earlier []Group) error {
	switch {
	case g.Name == "" || slices.ContainsFunc(earlier, func(other Group) bool { return other.Name == g.Name }):
		return errors.New(`each needs a name of its own in "group"`)
	case g.Governs && (!g.OnlyReads() || g.Profile != ""):
		return errors.New(`"governs" goes with no other right or profile, since it could lift its own key's limits`)
	}
	return trade.CheckEvents(g.Writes, g.Approves)
}

func within(dir, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(dir, path)
}

// checkAddress requires HTTPS off this machine, since whoever can change the provider's keys on their way can be anyone.
func checkAddress(address string) error {
	u, err := url.Parse(address)
	if err == nil && u.Host != "" {
		ip, _ := netip.ParseAddr(u.Hostname())
		if u.Scheme == "https" || u.Scheme == "http" && (ip.IsLoopback() || u.Hostname() == "localhost") {
			return nil
		}
	}
	return fmt.Errorf("%.200q is not an https address, or an http address on loopback", address)
}
