package governance

import (
	"crypto/sha256"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
)

// RuleUnprovedKeys names the denial of a proposal with a card whose proof is not on the ledger.
const RuleUnprovedKeys = "unproved-keys"

// Card is what an organisation hands to the others to become a member, or to have its keys replaced.
type Card struct {
	Name          string        `json:"name"`
	Class         Class         `json:"class"`
	GovernanceKey sig.PublicKey `json:"governance_key"`
	WriterKey     sig.PublicKey `json:"writer_key"`
	// Proof reaches the ledger by a write of its own, so that a proposal has the same bytes under every version
	// of apply. A charter has none either, since each founder checks its own keys before it signs.
	Proof CardProof `json:"proof,omitzero"`
}

// CardProof shows that one holder has both keys of a card. Without it, whoever passes the card on could put in
// a writer key of its own.
type CardProof struct {
	Governance sig.Signature `json:"governance"`
	Writer     sig.Signature `json:"writer"`
}

// NewCard returns a card with its proof.
func NewCard(name string, class Class, governanceKey, writerKey sig.Signer) (c Card, err error) {
	c = Card{Name: name, Class: class, GovernanceKey: governanceKey.Public(), WriterKey: writerKey.Public()}
	if c.Proof.Governance, err = governanceKey.TrySign(c.message()); err == nil {
		c.Proof.Writer, err = writerKey.TrySign(c.message())
	}
	return c, err
}

// message names no ledger, since a card may be older than the ledger.
func (c Card) message() []byte {
	b := entry.AppendBytes(entry.AppendBytes([]byte("tidewater card v1\n"), c.Name), string(c.Class))
	return append(append(b, c.GovernanceKey[:]...), c.WriterKey[:]...)
}

// HasProof is false of a card of code version 0.2.0 or earlier.
func (c Card) HasProof() bool { return c.Proof != CardProof{} }

// WithoutProof returns the card as a proposal or a charter holds it.
func (c Card) WithoutProof() Card {
	c.Proof = CardProof{}
	return c
}

// CheckProof returns a *rules.Denial unless both keys have signed the card.
func (c Card) CheckProof() error {
	switch {
	case !c.HasProof():
		return rules.Refuse("bad-key", "the card of %.40q does not prove its keys; its holder must make a new one, with code version 0.3.0 or later", c.Name)
	case !sig.Verify(c.GovernanceKey, c.message(), c.Proof.Governance), !sig.Verify(c.WriterKey, c.message(), c.Proof.Writer):
		return rules.Refuse("bad-key", "the card of %.40q is forged or altered: its keys have not both signed it", c.Name)
	}
	return nil
}

// Cards returns the cards whose keys the action grants.
func (a Action) Cards() []Card { return slices.Concat(a.Members.Admit, a.Members.Rekey) }

func (m Motion) withoutProofs() Motion {
	change := &m.Action.Members
	change.Admit, change.Rekey = collect(change.Admit, Card.WithoutProof), collect(change.Rekey, Card.WithoutProof)
	return m
}

// ProvedKey returns the key of the row that exists once the card's proof is on the ledger.
func (c Card) ProvedKey() []byte {
	hash := sha256.Sum256(c.message())
	return slices.Concat(provedPrefix, hash[:])
}

func proveCard(tx rules.Txn, c rules.Context, r *Roster, document string, card Card) error {
	if !r.Has(ProvedCards) {
		return rules.NotNow("apply-version", "proving a card needs version 3 of apply, and version %d is in force", r.ApplyVersion)
	}
	if document != "" {
		return rules.Refuse("malformed", "the proof of a card names no document")
	}
	if _, err := r.present(c.Member); err != nil {
		return err
	}
	if err := card.CheckProof(); err != nil {
		return err
	}
	tx.Put(card.ProvedKey(), entry.MarshalCanonical(true))
	return nil
}

// checkProved holds a new proposal to the proofs on the ledger.
func checkProved(tx rules.Txn, r *Roster, a Action) error {
	if !r.Has(ProvedCards) {
		return nil
	}
	if card, ok := find(a.Cards(), func(c Card) bool { return tx.Get(c.ProvedKey()) == nil }); ok {
		return rules.NotNow(RuleUnprovedKeys, "nothing on the ledger proves that %s holds both keys of its card; "+
			"make the card, and propose it, with code version 0.3.0 or later", card.Name)
	}
	return nil
}
