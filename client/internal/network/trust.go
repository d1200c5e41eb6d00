package network

import (
	"slices"
	"time"
)

// checkedCost is how much further a question goes to reach a trusted node, whose word needs no second.
const checkedCost = 30 * time.Millisecond

// trusts tells whether the profile takes a node's word alone.
func (w *Network) trusts(e endpoint) bool {
	return e.Owner == w.config.Member || slices.Contains(w.config.Trust, e.Name)
}

// Unconfirmed is the failure of an answer that only one node has given, which the profile does not trust. deed says what it has done.
func (n *Node) Unconfirmed(deed string) *Failure {
	return Failf(RuleUnconfirmed, "node %s, which belongs to %s, %s, but no other member's node has confirmed that; "+
		`let this machine reach a second member's node or, to take the word of %[1]s alone, add "trust": [%[1]q] to %[4]s`,
		n.Name, n.Owner, deed, n.network.config.SettingsPath)
}

// pickReader returns the node that reads go to first: a trusted one that is as near as the entry node, or else the entry
// node. It needs w.mu.
func (w *Network) pickReader(entry *Node) *Node {
	if entry == nil || entry.Trusted {
		return entry
	}
	reader := entry
	for _, n := range w.nodes {
		fit := n.Trusted && n.led() && n.avoidUntil == 0 && !n.away() && nearAs(n, entry.roundTrip) && !w.lost(n)
		if fit && (reader == entry || n.lot < reader.lot) {
			reader = n
		}
	}
	return reader
}

// GoesToTrusted tells whether a question is likely to be answered by a trusted node, so that asking two would be in vain.
func (w *Network) GoesToTrusted(q *Question) bool {
	if q.Node != "" {
		n := w.Named(q.Node)
		return n == nil || n.Trusted // if the client has yet to hear of it, its word tells
	}
	if n := w.reader.Load(); n != nil && !n.outrun() {
		return n.Trusted
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	n := w.best(q, nil)
	return n != nil && n.Trusted
}

// Named returns the node of a name, or nil.
func (w *Network) Named(name string) *Node {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.nodes[name]
}

// contradicted tells whether n names a leader that only its own member's nodes have heard of, while the others follow another.
// Clients go by the highest term, so one node could otherwise draw all their writes to itself. A true leader has won
// the votes of other members' nodes, and those have entered its term. It needs w.mu.
func (w *Network) contradicted(n *Node) bool {
	if n.Trusted || !n.up || !n.led() {
		return false
	}
	var term uint64 // the highest of other members' nodes
	for _, other := range w.nodes {
		if other.up && other.Owner != n.Owner {
			term = max(term, other.outlook.Term)
		}
	}
	dissents := func(other *Node) bool {
		return other.up && other.Owner != n.Owner && other.led() && other.outlook.Term == term &&
			(term < n.outlook.Term || term == n.outlook.Term && other.outlook.Leader != n.outlook.Leader)
	}
	var first *Node
	for _, other := range w.nodes {
		if !dissents(other) {
			continue
		}
		if other.Trusted || first != nil && first.Owner != other.Owner {
			return true
		}
		first = other
	}
	return false
}

// MayConfirm tells whether a node of another member than n's is in reach, or has yet to be tried.
func (w *Network) MayConfirm(n *Node) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, other := range w.nodes {
		if other.mayConfirm(n) {
			return true
		}
	}
	return false
}

// dialPatience is how long a node whose dial hangs still counts as one that may be in reach. It is enough for any distance.
const dialPatience = time.Second

// ReachesOnly tells whether n is in reach, and no other member's node is. The last dials may have failed only because those
// nodes were restarting, so it has them dialled again, and waits for that.
func (w *Network) ReachesOnly(n *Node) bool {
	began, impatient := w.elapsed(), time.After(dialPatience)
	for {
		changed, only, awaited := *w.changed.Load(), true, false
		w.mu.Lock()
		for _, other := range w.nodes {
			if other.Owner == n.Owner {
				continue
			}
			if only = only && !other.up; !other.up && other.dialledAt < began {
				awaited = true
				other.wake.Raise()
			}
		}
		only = only && n.up
		w.mu.Unlock()
		if !only || !awaited {
			return only
		}
		select {
		case <-changed:
		case <-impatient:
			return true
		case <-w.config.Life.Done():
			return true
		}
	}
}

// mayConfirm needs Network.mu.
func (n *Node) mayConfirm(first *Node) bool {
	return n.Owner != first.Owner && (n.up || n.trouble == nil || n.mayDetour())
}

// objections are the failures that would end a question: "invalid", "forbidden", "not found" and an accepted loss.
// They are a node's word like any other, and one liar must not end a read with them.
type objections []objection

type objection struct {
	*Failure
	from *Node
}

// note returns the objections with one more, unless its node has made it already.
func (o objections) note(from *Node, e *Failure) objections {
	if o.include(from, e) {
		return o
	}
	return append(o, objection{e, from})
}

func (o objection) same(e *Failure) bool { return o.Rule == e.Rule && o.Detail == e.Detail }

// stand tells whether a trusted node has made an objection, or nodes of two members, or the one node that the question is for.
func (o objections) stand(q *Question, e *Failure) bool {
	var first *Node
	for _, known := range o {
		switch {
		case !known.same(e):
		case known.from.Trusted || q.Node != "" || first != nil && first.Owner != known.from.Owner:
			return true
		case first == nil:
			first = known.from
		}
	}
	return false
}

// include tells whether a node has made an objection.
func (o objections) include(n *Node, e *Failure) bool {
	return slices.ContainsFunc(o, func(known objection) bool { return known.from == n && known.same(e) })
}
