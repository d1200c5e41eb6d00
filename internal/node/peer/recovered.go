package peer

import (
	"slices"

	"tidewater.example/tidewater/governance"
)

// A recovery order names only the releases on the new nodes' cards, and nothing proves the others that the ledger accepts
// until the new voters have committed. So each voter finds those in its own ledger or, if it cannot replay that, hears of them.

// AdmitCodes adds to the directory of a recovery order the releases that the recovered ledger accepts. It ignores a roster of
// other nodes, and never changes a directory that has been proved.
func (r *Register) AdmitCodes(own *governance.Roster) {
	r.learning.Lock()
	defer r.learning.Unlock()
	if order := r.installed.Order(); r.Proof() == nil && order != nil && own != nil && own.Current.Equal(order.Set) {
		r.listCodes(own.Codes, own.Codes)
	}
}

// hearCodes takes another new voter's word for the accepted releases, unless this node's own ledger has given them. That voter
// must be attested to run a release that the order names, or this node's own. So a release cannot vouch for itself to another.
func (r *Register) hearCodes(g greeting, ownRelease string) {
	r.learning.Lock()
	defer r.learning.Unlock()
	known := r.known.Load()
	if len(g.Accepted) == 0 || known.proof != nil || known.accepted != nil || r.installed.Order() == nil {
		return
	}
	sender, _ := r.unproved.Node(g.Report.Node)
	if sender.Role == governance.Voter && r.withCodes([]governance.Code{{Version: ownRelease}}).CheckReport(g.Report) == nil {
		r.listCodes(g.Accepted, nil)
	}
}

func (r *Register) listCodes(codes, accepted []governance.Code) {
	next := newListing(r.withCodes(codes), nil)
	next.accepted = accepted
	if old := r.known.Load(); next.hash != old.hash || accepted != nil {
		r.known.Store(next)
		close(old.replaced)
	}
}

// withCodes keeps the order's codes too, so its result never passes for the ledger's own directory, which has yet to be proved.
func (r *Register) withCodes(codes []governance.Code) *governance.Directory {
	d := r.unproved
	return &governance.Directory{Nodes: d.Nodes, Platforms: d.Platforms, Codes: slices.Concat(d.Codes, codes)}
}
