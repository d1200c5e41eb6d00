package audit

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// ErrUnproved means that a node's answer proves nothing, for the ledger or against it.
var ErrUnproved = errors.New("nothing is proved")

// Fork is proof that majorities have signed two histories. Anyone can check it offline, with
// Compatible or, if it holds a receipt, Extends.
type Fork struct {
	First, Second *receipt.Anchor
	Receipt       *receipt.Receipt // under Second's certificate, for First's last position; or nil
	Err           error            // it wraps receipt.ErrFork
}

func (f *Fork) Error() string { return f.Err.Error() }

func (f *Fork) Unwrap() error { return f.Err }

// Save writes the proof as two files in a new folder inside dir, and returns their paths.
func (f *Fork) Save(dir string) (first, second string, err error) {
	folder, err := os.MkdirTemp(dir, fmt.Sprintf("fork-%d-", f.First.Certificate.Size))
	if err != nil {
		return "", "", err
	}
	first, second = filepath.Join(folder, "first.json"), filepath.Join(folder, "second.json")
	content := f.Second.Marshal()
	if f.Receipt != nil {
		content = f.Receipt.Marshal()
	}
	return first, second, errors.Join(files.Replace(first, f.First.Marshal(), 0o644), files.Replace(second, content, 0o644), files.SyncDir(dir))
}

// Compatible checks two anchors, and all that can be compared without a Merkle proof: their lineages,
// their sets' ranges, and their roots if they have one size. A conflict is a *Fork, unless a recovery order has given one of
// the two up. The error then wraps receipt.ErrVoid, or is a *receipt.Unsettled if the order cannot tell.
func Compatible(id entry.ID, a, b *receipt.Anchor) error {
	trust, err := completed(a, b).Verify(id)
	if err != nil {
		return err
	}
	other, err := completed(b, a).Verify(id)
	if err != nil {
		return err
	}
	if len(other.Orders()) > len(trust.Orders()) {
		trust = other
	}
	if trust, err = trust.WithAnchor(b); err == nil {
		_, err = trust.WithAnchor(a)
	}
	if err == nil && a.Certificate.Size == b.Certificate.Size {
		err = receipt.CheckConsistent(a.Certificate.Checkpoint, b.Certificate.Checkpoint, nil)
	}
	if err == nil || errors.Is(err, receipt.ErrVoid) || errors.Is(err, receipt.ErrNeedsReceipt) {
		return err
	}
	if !errors.Is(err, receipt.ErrFork) {
		err = fmt.Errorf("%w: %w", receipt.ErrFork, err)
	}
	return &Fork{First: a, Second: b, Err: err}
}

// completed returns an anchor with what its lineage needs from another's.
func completed(a, by *receipt.Anchor) *receipt.Anchor {
	return &receipt.Anchor{Certificate: a.Certificate, Lineage: a.Lineage.CompletedBy(by.Lineage)}
}

// Extends checks that a receipt's history begins with an anchor's. The receipt must be for the
// anchor's last position, whose path gives the root of all entries up to it. Unlike a consistency
// proof that fails, a receipt that disagrees proves a *Fork.
func Extends(id entry.ID, a *receipt.Anchor, r *receipt.Receipt) error {
	if err := Compatible(id, a, r.Anchor()); err != nil {
		return err
	}
	if _, err := receipt.Verify(r, id); err != nil {
		return err
	}
	size := a.Certificate.Size
	if r.Position != size-1 {
		return fmt.Errorf("the receipt is for position %d, not %d", r.Position, size-1)
	}
	if merkle.RootThrough(merkle.LeafHash(r.Entry), r.Position, r.Certificate.Size, r.Path) != a.Certificate.Root {
		err := fmt.Errorf("%w: the checkpoint of size %d begins with other entries than that of size %d", receipt.ErrFork, r.Certificate.Size, size)
		return &Fork{First: a, Second: r.Anchor(), Receipt: r, Err: err}
	}
	return nil
}

// canSettle tells whether the only doubt is one that a proof from older to newer would end.
func canSettle(id entry.ID, doubt error, older, newer *receipt.Anchor) bool {
	unsettled, is := errors.AsType[*receipt.Unsettled](doubt)
	if !is || unsettled.Checkpoint != older.Certificate.Checkpoint || newer.Certificate.Set < unsettled.Order.Set.Number {
		return false
	}
	_, err := completed(newer, older).Verify(id)
	return err == nil
}

// Join asks a node for the proof that newer extends older, and checks it. If it fails, Join asks for
// what would show a *Fork.
func Join(ctx context.Context, id entry.ID, node Node, older, newer *receipt.Anchor) (*receipt.Consistency, error) {
	doubt := Compatible(id, older, newer)
	if doubt != nil && !canSettle(id, doubt, older, newer) {
		return nil, doubt
	}
	a, b := older.Certificate.Checkpoint, newer.Certificate.Checkpoint
	proof := &receipt.Consistency{Old: a.Size, New: b.Size, Path: []merkle.Hash{}}
	if a.Size == b.Size {
		return proof, nil
	}
	var err error
	if proof.Path, err = node.Consistency(ctx, a.Size, b.Size); err != nil {
		return nil, err
	}
	if err = receipt.CheckConsistent(a, b, proof); err == nil {
		return proof, nil
	} else if doubt != nil {
		return nil, fmt.Errorf("the node does not prove that it is kept: %w", doubt)
	}
	for _, anchor := range []*receipt.Anchor{older, newer} {
		if r, err := node.Receipt(ctx, anchor.Certificate.Size-1); err == nil {
			if fork, ok := errors.AsType[*Fork](Extends(id, anchor, r)); ok {
				return nil, fork
			}
		}
	}
	return nil, fmt.Errorf("%w: the node's proof is false: %w", ErrUnproved, err)
}
