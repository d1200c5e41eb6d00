package audit

import (
	"cmp"
	"errors"
	"maps"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/rules"
)

// ErrLossUnproved is the fault of a gap for which the export holds no vote.
var ErrLossUnproved = errors.New("the export lacks these entries, and does not show that the members voted to accept their loss")

// recount follows governance past a gap, to learn which losses the members have accepted. The nodes alone can certify any
// entries and call any range lost, but they cannot sign a vote. So it believes only governance keys from before the gap, and
// those that votes under such keys have brought in since. It passes over any entry that does not fit, since the gap may hold its reason.
type recount struct {
	ledger entry.ID
	roster *governance.Roster
	rows   overlay
}

func newRecount(ledger entry.ID, roster *governance.Roster, before state.View) *recount {
	return &recount{ledger, roster, overlay{under: before, kept: map[string][]byte{}, staged: map[string][]byte{}}}
}

// take is given the entries from a position on, in whole units apart from those that a gap cuts.
func (r *recount) take(first uint64, entries [][]byte) {
	for i, e := range entries {
		position := first + uint64(i)
		switch length := entry.UnitLength(e); entry.KindOf(e) {
		case entry.KindWrite:
			if length > 0 && i+length <= len(entries) {
				r.takeRequest(position, entries[i:i+length])
			}
		case entry.KindTransition:
			if set, err := entry.ParseTransition(e); err == nil {
				r.settle(governance.Transition(&r.rows, r.roster, position, set))
			}
		case entry.KindOrder:
			r.takeOrder(e)
		case entry.KindHandover:
			if link, err := entry.ParseHandover(e); err == nil {
				r.settle(governance.Handover(&r.rows, r.roster, position, link))
			}
		}
	}
}

// takeOrder leaves the signatures to the audit, which holds each order to the one that its user has installed.
func (r *recount) takeOrder(e []byte) {
	if o, err := entry.ParseOrder(e); err == nil {
		if recovery, err := governance.DecodeRecovery(o.Details); err == nil {
			r.settle(governance.Recover(&r.rows, r.roster, o, recovery))
		}
	}
}

func (r *recount) takeRequest(position uint64, unit [][]byte) {
	header, _, _ := entry.ParseHeader(unit[0])
	if key, _ := r.roster.Key(header.Member, header.Seal.Key); !key.Governance || key.Revoked {
		return
	}
	if _, err := verifyRequest(r.ledger, r.roster, unit); err != nil {
		return
	}
	for i, e := range unit {
		_, body, _ := entry.ParseHeader(e)
		if w, err := entry.ParseWrite(body); err == nil {
			at := rules.Context{Ledger: r.ledger, Position: position + uint64(i), Time: header.Time, Member: header.Member}
			r.settle(governance.Apply(&r.rows, at, r.roster, w))
		}
	}
}

// settle keeps what a rule has done, unless it has turned its entry down.
func (r *recount) settle(after *governance.Roster, denial error) {
	if denial == nil {
		r.roster = after
		maps.Copy(r.rows.kept, r.rows.staged)
	}
	clear(r.rows.staged)
}

// judge returns the fault of the first gap that neither a vote nor the auditor's own knowledge excuses.
func (r *recount) judge(gaps, known []governance.Span) error {
	if r.rows.err != nil {
		return noVerdict(r.rows.err)
	}
	if rest := copies.Without(copies.Without(gaps, r.roster.Lost), known); len(rest) > 0 {
		return &Fault{rest[0].First, rest[0].First, rest[0].End - 1, ErrLossUnproved}
	}
	return nil
}

// overlay is a rules.Txn that keeps its changes in memory, over a state that it only reads.
type overlay struct {
	under        state.View
	kept, staged map[string][]byte // a deleted row is nil
	err          error             // of the first read that failed
}

func (o *overlay) Get(key []byte) []byte {
	for _, changes := range []map[string][]byte{o.staged, o.kept} {
		if value, changed := changes[string(key)]; changed {
			return value
		}
	}
	value, err := o.under.Get(key)
	o.err = cmp.Or(o.err, err)
	return value
}

func (o *overlay) Put(key, value []byte) { o.staged[string(key)] = value }

func (o *overlay) Delete(key []byte) { o.staged[string(key)] = nil }
