package installed

import (
	"encoding/hex"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// An Era is the stretch of history that follows some recoveries, the oldest first. A position means nothing without its era.
type Era []Step

// Step is one recovery.
type Step struct {
	Name string // the start of its fingerprint
	Base entry.Base
	Fork uint64 // how many entries its base is known to share with a side of a fork that it has given up, or 0 if it names none
}

// EraOf returns the era that follows a trust's newest order.
func EraOf(trust *receipt.Trust) (era Era) {
	links := trust.Lineage().Links
	for _, o := range trust.Orders() {
		era = era.Then(*links[o.Set.Number-1].Fingerprint, o.Base)
		era[len(era)-1].Fork = governance.ForkOf(&o.Plan)
	}
	return era
}

// Then returns the era that follows one more recovery.
func (e Era) Then(fingerprint merkle.Hash, base entry.Base) Era {
	return append(slices.Clip(e), Step{Name: hex.EncodeToString(fingerprint[:8]), Base: base})
}

// Name is that of the era's last recovery. It is empty before the first.
func (e Era) Name() string {
	if len(e) == 0 {
		return ""
	}
	return e[len(e)-1].Name
}

// Back returns the era of a name, if that is e or has led to it.
func (e Era) Back(name string) (Era, bool) {
	i := slices.IndexFunc(e, func(s Step) bool { return s.Name == name })
	return e[:i+1], i >= 0 || name == ""
}

// Shared returns how many recoveries two eras have in common.
func (e Era) Shared(other Era) (n int) {
	for n < min(len(e), len(other)) && e[n].Name == other[n].Name {
		n++
	}
	return n
}

// BeforeFork returns how many of the entries that were read in an era lie before any fork that the orders since have named.
func (e Era) BeforeFork(then Era, size uint64) uint64 {
	shared := e.Shared(then)
	for _, step := range slices.Concat(e[shared:], then[shared:]) {
		if step.Fork > 0 {
			size = min(size, step.Fork)
		}
	}
	return size
}

// Place is how far somebody has read the committed entries.
type Place struct {
	Era  Era
	Size uint64
	// Seen is a checkpoint that was certified in that era, the larger the better. It is zero if none is known.
	Seen merkle.Prefix
}

// Judge tells whether all that was read up to a place is of e's history, and how many of those entries surely are. It takes
// for granted that the certified history had no fork. Only a proof of Seen can show that.
func (e Era) Judge(p Place) (s receipt.Standing, kept uint64) {
	shared := e.Shared(p.Era)
	if shared == len(e) {
		if shared == len(p.Era) {
			return receipt.Stands, p.Size
		}
		return receipt.CannotTell, min(p.Size, p.Era[shared].Base.Certified())
	}
	// Past its certified size, a base may hold a deposed leader's entries in place of those that were committed.
	base, seen := e[shared].Base, []merkle.Prefix{p.Seen}
	kept, end := base.Certified(), base.Size
	if shared < len(p.Era) { // That order has replaced one under which the place was reached.
		replaced := p.Era[shared].Base
		kept, end, seen = min(kept, replaced.Certified()), min(end, replaced.Size), replaced.Checkpoints
	}
	for _, checkpoint := range seen {
		if slices.Contains(base.Checkpoints, checkpoint) {
			kept = max(kept, checkpoint.Size)
		}
	}
	switch {
	case p.Size <= kept:
		return receipt.Stands, p.Size
	case p.Size > end:
		return receipt.IsVoid, kept
	}
	return receipt.CannotTell, kept
}
