package receipt

import (
	"errors"
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// ErrNeedsProof means that a receipt is older than the anchor, and no proof joins the two.
var ErrNeedsProof = errors.New("the receipt is older than the anchor, and needs a consistency proof up to it")

// Anchor is a certified checkpoint with its lineage. A verifier pins one that it got from a source
// that it trusts, or that it has compared with others.
type Anchor struct {
	Certificate *entry.Certificate `json:"certificate"`
	Lineage     Lineage            `json:"lineage"`
}

// Anchor returns the checkpoint that a receipt rests on.
func (r *Receipt) Anchor() *Anchor { return &Anchor{Certificate: r.Certificate, Lineage: r.Lineage} }

// Verify checks that the anchor's checkpoint is certified.
func (a *Anchor) Verify(id entry.ID) (*Trust, error) {
	trust, err := NewTrust(id, a.Lineage)
	if err == nil {
		err = trust.CheckCertificate(a.Certificate)
	}
	if err != nil {
		return nil, err
	}
	return trust, nil
}

// Consistency proves that the ledger's first New entries begin with its first Old.
type Consistency struct {
	Old  uint64        `json:"old"`
	New  uint64        `json:"new"`
	Path []merkle.Hash `json:"path"`
}

// CheckConsistent checks that one of two checkpoints, in either order, extends the other. proof may
// be nil if they have the same size.
func CheckConsistent(a, b entry.Checkpoint, proof *Consistency) error {
	if a.Size > b.Size {
		a, b = b, a
	}
	switch {
	case a.Size == b.Size && a.Root != b.Root:
		return fmt.Errorf("%w: two checkpoints of size %d have different roots", ErrFork, a.Size)
	case a.Size == b.Size:
		return nil
	case a.Size == 0:
		return fmt.Errorf("%w: no ledger is empty, so none joins a checkpoint of size 0", merkle.ErrProof)
	case proof == nil || proof.Old != a.Size || proof.New != b.Size:
		return fmt.Errorf("%w: a consistency proof from size %d to size %d is needed", merkle.ErrProof, a.Size, b.Size)
	}
	if err := merkle.CheckConsistency(a.Size, a.Root, b.Size, b.Root, proof.Path); err != nil {
		return fmt.Errorf("the checkpoint of size %d is not shown to extend that of size %d: %w", b.Size, a.Size, err)
	}
	return nil
}

// VerifyAnchored is Verify for a verifier that has pinned an anchor. The receipt must fit the
// anchor's lineage, so one that is newer is signed by the anchor's set or its successors. One that
// is older needs a proof. A proof that is given is checked whenever the sizes differ.
func VerifyAnchored(r *Receipt, id entry.ID, anchor *Anchor, proof *Consistency) (*Proved, error) {
	trust, err := anchor.Verify(id)
	if err != nil {
		return nil, fmt.Errorf("the anchor: %w", err)
	}
	return trust.VerifyAnchored(r, anchor, proof)
}

// VerifyAnchored is the function of that name for a trust that Anchor.Verify or WithAnchor has given.
func (t *Trust) VerifyAnchored(r *Receipt, anchor *Anchor, proof *Consistency) (*Proved, error) {
	proved, err := t.Verify(r)
	if err == nil && !proved.KeptByOrder {
		err = anchor.Admits(proved.Checkpoint, proof)
	}
	if err != nil {
		return nil, err
	}
	return proved, nil
}

// Admits is the last step of VerifyAnchored, for a checkpoint that is certified under the anchor's trust.
func (a *Anchor) Admits(c entry.Checkpoint, proof *Consistency) error {
	switch pinned := a.Certificate.Checkpoint; {
	case proof == nil && c.Size > pinned.Size:
		return nil
	case proof == nil && c.Size < pinned.Size:
		return fmt.Errorf("%w, from size %d to size %d", ErrNeedsProof, c.Size, pinned.Size)
	default:
		return CheckConsistent(c, pinned, proof)
	}
}
