package main

import (
	"cmp"
	"fmt"
	"io"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/receipt"
)

// doubts is what even valid evidence leaves open. No offline check can settle these: see docs/threats.md.
type doubts struct {
	// Unchecked says that nothing at hand reaches as far as the evidence, so it could be void, or forged with the keys of retired nodes.
	Unchecked bool `json:"not_checked_against_later_history,omitempty"`
	// WeakSet says why one dishonest member could have forked the ledger under a set that has signed.
	WeakSet string `json:"weak_set,omitempty"`
}

func (v *verification) doubtsOf(p *receipt.Proved) doubts {
	// A profile that ends at the receipt may only have stopped there, as when it wrote last before a disaster.
	later := v.joinsProfile(p) && v.newest.Size > p.Checkpoint.Size
	reaches := later || v.export != nil || v.anchor != nil && v.anchor.Certificate.Size >= p.Checkpoint.Size
	d := doubts{Unchecked: !reaches && !p.KeptByOrder}
	for _, set := range p.Sets {
		d.WeakSet = cmp.Or(d.WeakSet, governance.SetWeakness(set))
	}
	return d
}

func (d doubts) writeDoubts(w io.Writer, anchored bool) {
	if d.WeakSet != "" {
		fmt.Fprintf(w, "One dishonest member could have forked the ledger under the nodes that signed, because %s. Compare with another member's copy.\n", d.WeakSet)
	}
	if d.Unchecked {
		fmt.Fprintln(w, "Not checked against later history, so this trusts that no recovery has made it void, and that no retired set of nodes has forged it."+
			onlyIf(!anchored, " No anchor was given: pin one with 'tidewater anchor'."))
	}
}

// add gathers the doubts about the receipts of a dossier or a folder.
func (d *doubts) add(other doubts) {
	d.Unchecked, d.WeakSet = d.Unchecked || other.Unchecked, cmp.Or(d.WeakSet, other.WeakSet)
}
