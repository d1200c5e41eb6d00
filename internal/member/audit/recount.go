package audit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/rules"
)

// ErrLossUnproved is the fault of a gap for which the export holds no vote.
var ErrLossUnproved = errors.New("the export lacks these entries, and does not show that the members voted to accept their loss")

// ErrLossUnsettled is no verdict on a gap. Its votes are too few by the rules from before it, and it may hold a change of those.
var ErrLossUnsettled = errors.New("the votes do not show whether the members accepted that loss")

// maxLossMotions bounds the memory that made-up proposals can take.
const maxLossMotions = 1000

// recount follows governance past a gap, to learn which losses the members have accepted. The nodes alone can certify any
// entries and call any range lost, but they cannot sign a vote. So it believes only governance keys from before the gap, and
// those that votes under such keys have brought in since. It passes over any entry that does not fit, since the gap may hold its reason.
type recount struct {
	ledger entry.ID
	roster *governance.Roster
	rows   overlay
	losses []*lossMotion
	// orphan is the position of the last proved yes to a proposal that the recount has not seen, or 0.
	orphan uint64
}

func newRecount(ledger entry.ID, roster *governance.Roster, before state.View) *recount {
	return &recount{ledger: ledger, roster: roster, rows: overlay{under: before, kept: map[string][]byte{}, staged: map[string][]byte{}}}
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
	key, known := r.roster.Key(header.Member, header.Seal.Key)
	if known && (!key.Governance || key.Revoked) {
		return
	}
	if _, err := verifyRequest(r.ledger, r.roster, unit); err != nil {
		return
	}
	for i, e := range unit {
		_, body, _ := entry.ParseHeader(e)
		w, err := entry.ParseWrite(body)
		if err != nil {
			continue
		}
		if r.noteLoss(header.Member, w, known); known {
			if r.isOrphan(w) {
				r.orphan = position + uint64(i)
			}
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

// judge returns the fault of the first gap that neither a vote nor the auditor's own knowledge excuses. If members have voted
// for each such gap, though too few, there is no verdict. Nor is there if a later loss may have taken the proposal that they voted on.
func (r *recount) judge(gaps, known []governance.Span) (unsettled error) {
	rest := copies.Without(copies.Without(gaps, r.roster.Lost), known)
	for _, m := range r.losses {
		left := copies.Without(rest, m.lost)
		if named := copies.Without(rest, left); len(named) > 0 && len(m.yes) > 0 && !r.hasClosed(m.hash) {
			rest, unsettled = left, errors.Join(unsettled, noVerdict(fmt.Errorf("the export lacks entries %s, and %w. It holds the yes of %s, which is too few by the members and rules "+
				"from before the gap. Either those changed in the gap, or the nodes are hiding something there: ask the members themselves, and add --lost FIRST-LAST only if they confirm the loss",
				copies.Describe(named), ErrLossUnsettled, strings.Join(m.yes, ", "))))
		}
	}
	for _, later := range slices.Backward(copies.Without(gaps, rest)) {
		left := copies.Without(rest, []governance.Span{{End: later.First}})
		if earlier := copies.Without(rest, left); len(earlier) > 0 && r.orphan >= later.End {
			rest, unsettled = left, errors.Join(unsettled, noVerdict(fmt.Errorf("the export lacks entries %s, and %w. It holds votes for a proposal that may have been lost with %v, "+
				"and they do not say what was proposed: ask the members themselves, and add --lost FIRST-LAST only if they confirm the loss",
				copies.Describe(earlier), ErrLossUnsettled, later)))
		}
	}
	if r.rows.err != nil {
		return noVerdict(r.rows.err)
	}
	if len(rest) > 0 {
		return &Fault{rest[0].First, rest[0].First, rest[0].End - 1, ErrLossUnproved}
	}
	return unsettled
}

// lossMotion is a proposal to accept a loss, with the members whose yes to it is proved.
type lossMotion struct {
	hash merkle.Hash
	lost []governance.Span
	yes  []string
}

// noteLoss follows proposals of a loss beside the rules. It takes one from any writer, who may have got its key
// in the gap, since a vote signs the hash of all that is proposed.
func (r *recount) noteLoss(member string, w entry.Write, signed bool) {
	var motion governance.Motion
	if w.Op == governance.OpPropose && json.Unmarshal(w.Payload, &motion) == nil && len(motion.Action.Lost) > 0 && len(r.losses) < maxLossMotions {
		r.losses = append(r.losses, &lossMotion{hash: governance.ProposalHash(r.ledger, member, w.Ref, motion), lost: motion.Action.Lost})
	}
	for _, m := range r.losses {
		if signed && w.Op == governance.OpVote && bytes.Equal(w.Payload, governance.Vote(m.hash, true).Payload) && !slices.Contains(m.yes, member) {
			m.yes = append(m.yes, member)
		}
	}
}

// isOrphan tells whether a write is a yes to a proposal that the recount has not seen.
func (r *recount) isOrphan(w entry.Write) bool {
	var vote struct{ Proposal merkle.Hash }
	if w.Op != governance.OpVote || json.Unmarshal(w.Payload, &vote) != nil || !bytes.Equal(w.Payload, governance.Vote(vote.Proposal, true).Payload) {
		return false
	}
	return r.rows.Get(governance.ProposalKey(governance.ProposalID(vote.Proposal))) == nil &&
		!slices.ContainsFunc(r.losses, func(m *lossMotion) bool { return m.hash == vote.Proposal })
}

// hasClosed tells whether the recount has seen a proposal passed, voted down or withdrawn.
func (r *recount) hasClosed(hash merkle.Hash) bool {
	p, err := governance.DecodeProposal(r.rows.Get(governance.ProposalKey(governance.ProposalID(hash))))
	return err == nil && p.State != governance.Open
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
