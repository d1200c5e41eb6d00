package receipt

import (
	"math/bits"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// Standing says whether something is of the present history. A recovery gives positions out anew, so a size alone never tells.
type Standing uint8

// The standings.
const (
	// CannotTell is no yes. Whoever can ask a History must do so.
	CannotTell Standing = iota
	Stands
	IsVoid
)

func (s Standing) String() string { return [...]string{"cannot tell", "stands", "void"}[s] }

// History returns the root of the present history's first entries, from a committed log or by a proof that it has checked.
// It fails for a size that it has not reached, or cannot read.
type History func(size uint64) (merkle.Hash, error)

// Standing compares any tree, certified or not, with the history. A nil History cannot tell.
func (h History) Standing(tree merkle.Prefix) Standing {
	if h == nil {
		return CannotTell
	}
	switch root, err := h(tree.Size); {
	case err != nil:
		return CannotTell
	case root == tree.Root:
		return Stands
	}
	return IsVoid
}

// Standing tells whether a checkpoint that node sets of t's lineage have certified is of the present history.
// dated is the time of any entry under the checkpoint, or 0. If present is nil or cannot tell, t's orders alone decide.
func (t *Trust) Standing(c entry.Checkpoint, dated entry.Time, present History) Standing {
	if s := present.Standing(merkle.Prefix{Size: c.Size, Root: c.Root}); s != CannotTell {
		return s
	}
	return standingUnder(t.EndedBy(c), c, dated)
}

// EndedBy returns the first recovery order after the sets that sign a checkpoint, or nil if they are of the present era.
func (t *Trust) EndedBy(c entry.Checkpoint) *entry.Order {
	if c.Joint {
		c.Set++
	}
	for _, o := range t.Orders() {
		if o.Set.Number > c.Set {
			return o
		}
	}
	return nil
}

// standingUnder is what the order that has ended a checkpoint's era shows of it. o may be nil.
func standingUnder(o *entry.Order, c entry.Checkpoint, dated entry.Time) Standing {
	switch {
	case o == nil || slices.Contains(o.Base.Listed(), merkle.Prefix{Size: c.Size, Root: c.Root}):
		return Stands
	case dated > o.Time: // No entry of a base is dated after its order.
		return IsVoid
	case o.Base.IsPastList(c.Size):
		return CannotTell
	case c.Size == o.Base.Certified() || c.Size > max(o.Base.Certified(), o.Base.Unlisted()):
		return IsVoid
	}
	return CannotTell // Old nodes that go on from a backup sign other roots at these sizes.
}

// LeadsToEdge tells whether a receipt's good path shows that a base holds its entry, whatever its certificate is worth.
func LeadsToEdge(r *Receipt, base entry.Base) bool {
	leads, _ := compareWithEdge(r, base)
	return leads
}

// compareWithEdge also tells whether the path shows that the receipt's tree differs from the base. If that tree has the whole
// subtree of the edge in which the entry lies, the path begins with the one to that subtree's root. If the tree is no larger
// than the base, the path ends with the subtrees of the edge that lie before the entry.
func compareWithEdge(r *Receipt, base entry.Base) (leads, differs bool) {
	first, size := uint64(0), r.Certificate.Size
	for i, root := range base.Edge {
		height := bits.Len64(base.Size-first) - 1
		end := first + 1<<height
		if r.Position < end {
			leads = end <= size && height <= len(r.Path) && merkle.CheckInclusion(merkle.LeafHash(r.Entry), r.Position-first, end-first, r.Path[:height], root) == nil
			return leads, differs || end <= size && !leads
		}
		differs = differs || size <= base.Size && (i >= len(r.Path) || r.Path[len(r.Path)-1-i] != root)
		first = end
	}
	return false, true
}
