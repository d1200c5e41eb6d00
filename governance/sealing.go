package governance

import (
	"bytes"
	"crypto/sha256"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
)

// Sizes of the keys for sealing, in bytes. The rules never look inside one. docs/sealing-formats.md says what clients put there.
const (
	MaxReadingKeySize = 2048
	NumberKeySize     = 32
)

// RuleNumberKey names the denial of a second number key, and of a sealed issue under another than the present one.
const RuleNumberKey = "number-key"

// SealingKeys are the public keys with which a member takes part in sealed bills and credits.
type SealingKeys struct {
	// ReadingKey is what others grant their documents' keys to.
	ReadingKey []byte `json:"reading_key,omitempty"`
	// NumberKey checks that a sealed id belongs to its number. A member that has one issues no new number in the clear.
	NumberKey []byte `json:"number_key,omitempty"`
}

// Published are a member's SealingKeys in the roster.
type Published struct {
	SealingKeys
	NumberKeyBy uint32 `json:"number_key_by,omitempty"` // the governance key that published it
	NumberKeyAt uint64 `json:"number_key_at,omitempty"` // the position of that write
}

// SealingOf returns the keys that a member has published, of which there may be none.
func (r *Roster) SealingOf(name string) Published {
	if m := r.member(name); m != nil && m.Sealing != nil {
		return *m.Sealing
	}
	return Published{}
}

// SealsNumbers tells whether an issuer's new bills and credits must be sealed. On a sealed ledger that holds even before it has a number key.
func (r *Roster) SealsNumbers(issuer string) bool {
	return r.Sealed || r.SealingOf(issuer).NumberKey != nil
}

// PublishKeys returns the write that replaces a member's reading key, its number key or both.
func PublishKeys(ref string, keys SealingKeys) entry.Write {
	return newWrite(OpPublishKeys, "", ref, keys)
}

// Fingerprint shortens a reading key or a number key for people to compare.
func Fingerprint(key []byte) string {
	hash := sha256.Sum256(key)
	return ProposalID(hash)
}

// Describe says in one line what publishing the keys does.
func (k SealingKeys) Describe() string {
	var say sentences
	if len(k.ReadingKey) > 0 {
		say.add("publish reading key %s", Fingerprint(k.ReadingKey))
	}
	if len(k.NumberKey) > 0 {
		say.add("publish number key %s, and issue only sealed numbers for good", Fingerprint(k.NumberKey))
	}
	return strings.Join(say, "; ")
}

// publishKeys is open to a member that has left, which may still hold sealed bills.
func publishKeys(tx rules.Txn, c rules.Context, r *Roster, document string, keys SealingKeys) (*Roster, error) {
	switch reading, number := len(keys.ReadingKey), len(keys.NumberKey); {
	case !r.Has(Sealing):
		return nil, rules.NotNow("apply-version", "sealing needs version %d of apply, which the members have yet to put in force by vote", Sealing.Version())
	case document != "" || reading+number == 0 || reading > MaxReadingKeySize || number != 0 && number != NumberKeySize:
		return nil, rules.Refuse("malformed", "this write names no document, and publishes a reading key of up to %d bytes, a number key of %d, or both", MaxReadingKeySize, NumberKeySize)
	}
	d := r.draft()
	m := d.member(c.Member)
	if m == nil {
		return nil, rules.NotNow("unknown-member", "%s is not a member", c.Member)
	}
	published, signer := r.SealingOf(m.Name), m.GovernanceKey().Number
	if len(keys.ReadingKey) > 0 {
		published.ReadingKey = keys.ReadingKey
	}
	if len(keys.NumberKey) > 0 && !bytes.Equal(keys.NumberKey, published.NumberKey) {
		if published.NumberKey != nil && published.NumberKeyBy == signer {
			return nil, rules.NotNow(RuleNumberKey, "%s has a number key, and can change it only after a vote has given it new keys, since a number could then be issued twice", m.Name)
		}
		published.NumberKey, published.NumberKeyBy, published.NumberKeyAt = keys.NumberKey, signer, c.Position
	}
	m.Sealing = &published
	return d.store(tx), nil
}

// dropReadingKey is for a vote on new keys, since a thief of the old ones may have published it.
func (m *Member) dropReadingKey() {
	if m.Sealing != nil {
		kept := *m.Sealing
		kept.ReadingKey, m.Sealing = nil, &kept
	}
}
