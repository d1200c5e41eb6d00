package governance

import (
	"slices"

	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
)

// The numbers of the keys that a member is admitted with.
const (
	FirstGovernanceKey uint32 = 0
	FirstWriterKey     uint32 = 1
)

// RuleKeyCount names the denial of a change that would leave a member too few writer keys, or too many.
const RuleKeyCount = "key-count"

// Key is one of a member's keys. A governance key signs governance ops, and a writer key all others.
type Key struct {
	Number     uint32        `json:"number"`
	Public     sig.PublicKey `json:"public"`
	Governance bool          `json:"governance,omitempty"`
	Revoked    bool          `json:"revoked,omitempty"`
	Limits     *Limits       `json:"limits,omitempty"`
}

// changeKeys is open to a member that has left, which may still have to revoke a stolen key.
func changeKeys(tx rules.Txn, c rules.Context, r *Roster, document string, change KeyChange) (*Roster, error) {
	if document != "" || len(change.Add)+len(change.Revoke) == 0 {
		return nil, rules.Refuse("malformed", "a change of keys names no document, and adds or revokes at least one key")
	}
	d := r.draft()
	m := d.member(c.Member)
	if m == nil {
		return nil, rules.NotNow("unknown-member", "%s is not a member", c.Member)
	}
	for _, number := range change.Revoke {
		i := slices.IndexFunc(m.Keys, func(k Key) bool { return k.Number == number })
		switch {
		case number >= m.NextKey:
			return nil, rules.NotNow("unknown-key", "%s has no key %d", m.Name, number)
		case i < 0 || m.Keys[i].Revoked:
			return nil, rules.Refuse("key-revoked", "key %d of %s is already revoked", number, m.Name)
		case m.Keys[i].Governance:
			return nil, rules.Refuse("needs-vote", "key %d is the governance key of %s, which only a vote can replace", number, m.Name)
		}
		m.Keys[i].Revoked = true
	}
	if live := len(m.WriterKeys()) + len(change.Add); live < 1 || live > MaxWriterKeys {
		return nil, rules.NotNow(RuleKeyCount, "%s would have %d writer keys; it needs 1 to %d, so add a new key as you revoke the last", m.Name, live, MaxWriterKeys)
	}
	for _, key := range change.Add {
		if !sig.Verify(key.Public, keyMessage(c.Ledger, c.Member), key.Proof) {
			return nil, rules.Refuse("bad-key", "nothing proves that %s holds the key %s", m.Name, KeyText(key.Public))
		}
		if err := d.giveKey(m, Key{Public: key.Public}); err != nil {
			return nil, err
		}
	}
	return d.store(tx), nil
}

func (r *Roster) giveKeys(m *Member, card Card) error {
	if err := r.giveKey(m, Key{Public: card.GovernanceKey, Governance: true}); err != nil {
		return err
	}
	return r.giveKey(m, Key{Public: card.WriterKey})
}

func (r *Roster) giveKey(m *Member, key Key) error {
	if err := r.claimKey(key.Public, "the new key of "+m.Name); err != nil {
		return err
	}
	if key.Number = m.NextKey; m.Controls != nil && !key.Governance {
		key.Limits = new(Limits)
	}
	m.Keys, m.NextKey = append(m.Keys, key), m.NextKey+1
	for len(m.Keys) > 1+MaxWriterKeys+maxRevokedKeys {
		oldest := slices.IndexFunc(m.Keys, func(k Key) bool { return k.Revoked })
		m.Keys = slices.Delete(m.Keys, oldest, oldest+1)
	}
	return nil
}

// claimKey checks a key that is new to the roster. One key has one holder and one use.
func (r *Roster) claimKey(key sig.PublicKey, what string) error {
	if err := key.Check(); err != nil {
		return rules.Refuse("bad-key", "%s is unusable: %v", what, err)
	}
	if n, ok := find(r.Nodes, func(n Peer) bool { return n.Key == key || n.TLSKey == key }); ok {
		return rules.Refuse("key-taken", "%s belongs to node %s (%s); a new node needs new keys", what, n.Name, n.Role)
	}
	if a, ok := find(r.Auditors, func(a Auditor) bool { return a.Key == key }); ok {
		return rules.Refuse("key-taken", "%s belongs to auditor %s", what, a.Name)
	}
	for _, m := range r.Members {
		// Not final, since a key that was revoked long ago is forgotten.
		if k, ok := m.Find(key); ok {
			return rules.NotNow("key-taken", "%s is already key %d of %s", what, k.Number, m.Name)
		}
	}
	return nil
}

// KeyText returns a key as people see it, in cards and in messages.
func KeyText(key sig.PublicKey) string {
	text, _ := key.MarshalText() // cannot fail
	return string(text)
}
