package governance

import (
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
)

// Class is a member's line of business.
type Class string

// The classes. Carriers count as shippers.
const (
	Bank    Class = "bank"
	Shipper Class = "shipper"
	Insurer Class = "insurer"
)

// Classes lists every class.
var Classes = []Class{Bank, Shipper, Insurer}

// Limits on the roster. Only what one member can grow alone needs a tight one.
const (
	MinMembers     = 3 // with fewer, one member could pass or block anything
	MaxMembers     = 200
	MaxWriterKeys  = 16 // unrevoked, for each member
	maxRevokedKeys = 32 // older ones are forgotten; their numbers stay used
)

// Member is an organisation. It has exactly one unrevoked governance key, until it has a successor.
type Member struct {
	Name    string `json:"name"`
	Class   Class  `json:"class"`
	Left    bool   `json:"left,omitempty"`
	Keys    []Key  `json:"keys"`
	NextKey uint32 `json:"next_key"`
	// Successor is the member whose keys act in the name of this one, which has left. Its own are revoked.
	Successor string     `json:"successor,omitempty"`
	Controls  *Controls  `json:"controls,omitempty"`
	Sealing   *Published `json:"sealing,omitempty"`
}

// Find looks up one of the member's keys by its public half.
func (m Member) Find(public sig.PublicKey) (Key, bool) {
	return find(m.Keys, func(k Key) bool { return k.Public == public })
}

// GovernanceKey returns the key that votes for the member.
func (m Member) GovernanceKey() Key {
	key, _ := find(m.Keys, func(k Key) bool { return k.Governance && !k.Revoked })
	return key
}

// WriterKeys returns the member's unrevoked writer keys.
func (m Member) WriterKeys() []Key {
	return slices.DeleteFunc(slices.Clone(m.Keys), func(k Key) bool { return k.Governance || k.Revoked })
}

func (m *Member) revokeKeys() {
	for i := range m.Keys {
		m.Keys[i].Revoked = true
	}
}

// Auditor may read the ledger, and nothing else.
type Auditor struct {
	Name string        `json:"name"`
	Key  sig.PublicKey `json:"key"`
	Left bool          `json:"left,omitempty"`
}

// MemberChange changes the membership.
type MemberChange struct {
	Admit  []Card   `json:"admit,omitempty"`
	Remove []string `json:"remove,omitempty"`
	// Rekey replaces a member's governance key. It revokes the writer keys too, since whoever stole
	// the old key could have added some.
	Rekey []Card `json:"rekey,omitempty"`
	// Succeed hands over the business of members that have left, or that leave by this change.
	Succeed []Succession `json:"succeed,omitempty"`
}

// AuditorChange changes who may audit.
type AuditorChange struct {
	Admit  []Auditor `json:"admit,omitempty"`
	Remove []string  `json:"remove,omitempty"`
}

func (r *Roster) changeMembers(change MemberChange) error {
	for _, card := range change.Admit {
		if err := r.claimName(card.Name); err != nil {
			return err
		}
		if !slices.Contains(Classes, card.Class) {
			return rules.Refuse("malformed", "%.40q is not a class of member: use bank, shipper or insurer", card.Class)
		}
		r.index[card.Name] = len(r.Members)
		r.Members = append(r.Members, Member{Name: card.Name, Class: card.Class})
		if err := r.giveKeys(r.member(card.Name), card); err != nil {
			return err
		}
	}
	for _, card := range change.Rekey {
		m := r.member(card.Name)
		if m == nil || m.Class != card.Class {
			return rules.NotNow("unknown-member", "no member is named %.40q and of class %.40q", card.Name, card.Class)
		}
		if m.Successor != "" {
			return rules.Refuse("member-succeeded", "%s has a successor, so it never has keys again", m.Name)
		}
		m.revokeKeys()
		m.dropReadingKey()
		if err := r.giveKeys(m, card); err != nil {
			return err
		}
	}
	for _, name := range change.Remove {
		m, err := r.present(name)
		if err != nil {
			return err
		}
		m.Left = true
	}
	for _, s := range change.Succeed {
		if err := r.succeed(s); err != nil {
			return err
		}
	}
	return nil
}

func (r *Roster) changeAuditors(change AuditorChange) error {
	for _, a := range change.Admit {
		if err := r.claimName(a.Name); err != nil {
			return err
		}
		if err := r.claimKey(a.Key, "the key of auditor "+a.Name); err != nil {
			return err
		}
		r.Auditors = append(r.Auditors, Auditor{Name: a.Name, Key: a.Key})
	}
	for _, name := range change.Remove {
		i := slices.IndexFunc(r.Auditors, func(a Auditor) bool { return a.Name == name && !a.Left })
		if i < 0 {
			return rules.NotNow("unknown-auditor", "%.40q is not an auditor", name)
		}
		r.Auditors[i].Left = true
	}
	return nil
}

// present returns a member that has not left.
func (r *Roster) present(name string) (*Member, error) {
	m := r.member(name)
	switch {
	case m == nil:
		return nil, rules.NotNow("unknown-member", "%.40q is not a member", name)
	case m.Left:
		return nil, rules.Refuse("member-left", "%s has left the consortium, and has no vote and no nodes", name)
	}
	return m, nil
}

// claimName checks a new member's or auditor's name. They share one space, as both name readers.
func (r *Roster) claimName(name string) error {
	if err := checkName(name); err != nil {
		return err
	}
	if r.member(name) != nil || slices.ContainsFunc(r.Auditors, func(a Auditor) bool { return a.Name == name }) {
		return rules.Refuse("name-taken", "%s is or was a member or an auditor, and names are never used again", name)
	}
	return nil
}

func checkName(name string) error {
	if err := entry.CheckName(name); err != nil {
		return rules.Refuse("malformed", "%v", err)
	}
	return nil
}
