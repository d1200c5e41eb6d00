package staff

import (
	"fmt"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
)

const maxClaimLength = 255 // OpenID Connect's limit on "sub"

// Person is someone, or a system, that the provider vouches for until Expiry.
type Person struct {
	ID     string // stays the same for life
	Name   string // for people to read
	Expiry time.Time
	Groups []Group // those of the settings that the person is in, in the settings' order
	// MayBeAlias says that the same person may have another ID in another token.
	MayBeAlias bool
}

func (s *Settings) personOf(token *oidc.IDToken) (*Person, error) {
	var claims map[string]any
	if err := token.Claims(&claims); err != nil {
		return nil, err
	}
	p := &Person{Expiry: token.Expiry}
	if p.ID, _ = claims[s.PersonClaim].(string); p.ID == "" || len(p.ID) > maxClaimLength {
		return nil, fmt.Errorf("its claim %q is not a text of 1 to %d bytes", s.PersonClaim, maxClaimLength)
	}
	p.MayBeAlias = s.PersonClaim == "sub" && s.isPersonsAccessToken(token, claims)
	if p.Name, _ = claims[s.NameClaim].(string); p.Name == "" || len(p.Name) > maxClaimLength {
		p.Name = p.ID
	}
	named, isList := claims[s.GroupsClaim].([]any)
	if !isList { // Some providers give a person's only group as a text.
		named = []any{claims[s.GroupsClaim]}
	}
	for _, group := range s.Groups {
		if slices.Contains(named, any(group.Name)) {
			p.Groups = append(p.Groups, group)
		}
	}
	return p, nil
}

// isPersonsAccessToken tells whether a token is neither the console's ID token nor one that a system has got for itself. Providers
// need not give it the "sub" of the person's ID token, and some do not.
func (s *Settings) isPersonsAccessToken(token *oidc.IDToken, claims map[string]any) bool {
	isIDToken := slices.Contains(token.Audience, s.ClientID) && claims["scope"] == nil && claims["scp"] == nil
	return !isIDToken && !slices.Contains([]any{claims["client_id"], claims["azp"], claims["cid"]}, any(token.Subject))
}

// Role returns what the person may do, and the profile that signs. It takes the writes of the first group that has any,
// and likewise the approvals. A person who governs does nothing else, so the group that comes first decides between the two.
func (p *Person) Role(approving bool) Group {
	var writer, approver Group
	for _, group := range p.Groups {
		if group.Governs && writer.OnlyReads() && approver.OnlyReads() {
			return group
		}
		if len(writer.Writes) == 0 && len(group.Writes) > 0 {
			writer = group
		}
		if len(approver.Approves) == 0 && len(group.Approves) > 0 {
			approver = group
		}
	}
	role := writer
	if writer.OnlyReads() || approving && !approver.OnlyReads() {
		role = approver
	}
	role.Writes, role.Approves = writer.Writes, approver.Approves
	return role
}
