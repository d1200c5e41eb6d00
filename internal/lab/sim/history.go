package sim

import (
	"errors"
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/merkle"
)

// record is an entry that some node has held. Records form a tree, so one stands for a whole log. The
// checker works out the terms and sets from the entries alone, with none of the code under test.
type record struct {
	parent        *record
	size, term    uint64
	kind          entry.Kind
	data          []byte
	current, next set // the sets in force; next is empty outside a transition
	retired       set
	write         string // the member and reference of a write, or its version
	body          string // of a write
	hasClocks     bool   // the log has a clock entry
	version       uint64 // of the contested record
	writtenAt     entry.Time
	campaign      entry.Campaign // of an election entry

	signatures []entry.Signer
	signers    set    // all who ever let out a signature over it
	signedIn   uint64 // the highest term in which one did
	certified  bool   // those signatures would make a certificate
}

func (r *record) String() string { return fmt.Sprintf("%v@%d/t%d", r.kind, r.size-1, r.term) }

func (r *record) voters() set { return r.current | r.next }

func (r *record) quorum(have set) bool {
	return r.current.majorityIn(have) && (r.next == 0 || r.next.majorityIn(have))
}

// prefix returns the first size entries, or all if there are fewer.
func (r *record) prefix(size uint64) *record {
	for r.size > size {
		r = r.parent
	}
	return r
}

func (r *record) holds(other *record) bool { return r.prefix(other.size) == other }

// common returns the longest log that two share.
func common(a, b *record) *record {
	for a, b = a.prefix(b.size), b.prefix(a.size); a != b; {
		a, b = a.parent, b.parent
	}
	return a
}

func (w *world) beginHistory() {
	genesis := &record{size: 1, kind: entry.KindGenesis, data: w.consortium.Genesis.Entry(), current: w.weather.plan[0], certified: true}
	w.records = map[merkle.Hash]*record{w.consortium.Genesis.Hash(): genesis}
	w.top, w.held, w.winners, w.saved = genesis, genesis, map[uint64]win{}, map[string]uint64{}
	w.ballots = map[ballot]win{}
	w.neverSaved = map[string]string{}
}

// edgeOf hashes by itself the entries that a leader's tree has yet to reach, so that looking changes nothing.
func edgeOf(l *ledger.Ledger, size uint64) *merkle.Edge {
	edge, err := merkle.EdgeAt(l, size)
	if !errors.Is(err, ledger.ErrBeyond) || size <= l.Committed() {
		must(err)
		return edge
	}
	last, err := l.Entry(size - 1)
	must(err)
	edge = edgeOf(l, size-1)
	edge.Append(merkle.LeafHash(last))
	return edge
}

// recordOf returns the record for a prefix of a ledger, and makes any that are new.
func (w *world) recordOf(l *ledger.Ledger, size uint64) *record {
	tree, err := l.RootAt(size)
	if err != nil {
		tree = edgeOf(l, size).Root()
	}
	if r := w.records[tree]; r != nil {
		return r
	}
	parent := w.recordOf(l, size-1)
	data, err := l.Entry(size - 1)
	must(err)
	r := &record{
		parent: parent, size: size, term: parent.term, kind: entry.KindOf(data), data: data,
		current: parent.current, next: parent.next, retired: parent.retired, writtenAt: parent.writtenAt, version: parent.version,
		hasClocks: parent.hasClocks || entry.KindOf(data) == entry.KindClocks,
	}
	switch r.kind {
	case entry.KindWrite:
		header, body, err := entry.ParseHeader(data)
		must(err)
		write, err := entry.ParseWrite(body)
		must(err)
		r.write, r.body, r.writtenAt = header.Member+" "+write.Ref, string(body), epoch.Add(w.now)
		if write.Ref == "" {
			r.write = fmt.Sprint(write.Document, " ", write.Version)
		}
		if write.Document == contested {
			r.write, r.version = fmt.Sprint(contested, " ", write.Version), parent.version+1
		}
	case entry.KindRoot:
		root, err := entry.ParseRoot(data)
		must(err)
		r.term = root.Term
	case entry.KindElection:
		election, err := entry.ParseElection(data)
		must(err)
		r.campaign = election.Campaign
	case entry.KindTransition:
		next, err := entry.ParseTransition(data)
		must(err)
		r.next, w.transitions, w.lastTransition = setOfVoters(next), append(w.transitions, r), w.now
	case entry.KindOrder:
		order, err := entry.ParseOrder(data)
		must(err)
		r.current, r.next, r.retired = setOfVoters(order.Set), 0, r.retired|parent.voters()
	case entry.KindHandover:
		r.current, r.next, r.retired = parent.next, 0, r.retired|parent.current&^parent.next
	}
	w.records[tree] = r
	w.sawEntry(r)
	return r
}
