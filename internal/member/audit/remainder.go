package audit

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/ordered"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sig"
)

// Remainder is what an audit could check once a gap had put the ledger's state out of reach. Every entry
// that the export holds is the certified one, and root entries are by a voter, in order, and over the right
// tree. Of the rules, only the votes that accepted the loss have been checked.
type Remainder struct {
	// Voted has the ranges whose loss the members are shown to have accepted.
	Voted []governance.Span `json:"voted"`
	From  uint64            `json:"from"` // all before this position was replayed
	Gaps  []governance.Span `json:"gaps"`
	// Unverified counts the writes whose signature could not be checked: a gap cuts their request, or its key was added after From.
	Unverified uint64 `json:"unverified_writes"`
}

// replayable returns where a replay must end: after the last root entry before the first gap.
func (r *replay) replayable() (uint64, error) {
	if len(r.tiles.gaps) == 0 {
		return r.tiles.size, nil
	}
	if r.tiles.gaps[0].First < r.tree.Size() {
		return 0, noVerdict(fmt.Errorf("the export lacks entries that the earlier audit in %s has seen: give it the export of that audit, or audit this one afresh", r.folder))
	}
	for end := r.tiles.gaps[0].First; end > r.tree.Size(); {
		b := r.checkedBundle((end - 1) / tileWidth)
		if b.err != nil {
			return 0, b.err
		}
		for ; end > b.first; end-- {
			if entry.KindOf(b.entries[end-1-b.first]) == entry.KindRoot {
				return end, nil
			}
		}
	}
	return r.tree.Size(), nil
}

// remainder checks entries with no state but the keys that were known before the gap.
type remainder struct {
	*replay
	Remainder
	roster *governance.Roster // as it was before the gap
	votes  *recount
	last   entry.Root
}

// checkRemainder goes on from where the replay has ended. It leaves the machine as it is. lost is as in Options.
func (r *replay) checkRemainder(ctx context.Context, genesis *governance.Genesis, lost []governance.Span) (*Remainder, error) {
	m := &remainder{replay: r, Remainder: Remainder{From: r.tree.Size(), Gaps: r.tiles.gaps.spans()}, roster: r.machine.Roster()}
	if m.From == 0 {
		m.roster = genesis.Roster()
	}
	before := r.machine.View()
	defer before.Release()
	m.votes = newRecount(genesis.ID(), m.roster, before)
	m.last.Term, m.last.Time = r.machine.Term(), r.machine.Time()
	for _, g := range r.tiles.gaps {
		if err := m.check(ctx, g.First); err != nil {
			return nil, err
		}
		for i, s := range subtrees(g.Span) {
			r.tree.AppendSubtree(s.level, g.Hashes[i], func(int, uint64, merkle.Hash) {})
		}
	}
	if err := m.check(ctx, r.tiles.size); err != nil {
		return nil, err
	}
	r.report.Time, m.Voted = m.last.Time, m.votes.roster.Lost
	return &m.Remainder, m.votes.judge(m.Gaps, lost)
}

// signedBatch is a batch whose requests have been checked.
type signedBatch struct {
	batch
	unverified uint64
}

// check takes the entries up to the next gap, or to the end.
func (m *remainder) check(ctx context.Context, end uint64) error {
	first := m.tree.Size()
	verify := func(b batch) signedBatch { return m.verifyRequests(b, first) }
	for b := range ordered.Map(wholeUnits(first, m.bundles(first, end)), batchesAhead, verify) {
		if b.err != nil {
			return b.err
		}
		for _, e := range b.entries {
			if err := errors.Join(m.checkEntry(e), m.count(e)); err != nil {
				return faultAt(m.tree.Size(), err)
			}
			if m.tree.Append(merkle.LeafHash(e)); entry.KindOf(e) == entry.KindRoot {
				m.rooted = m.tree.Size()
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		m.votes.take(b.first, b.entries)
		m.Unverified += b.unverified
		m.progress(m.tree.Size(), m.tiles.size)
	}
	return nil
}

// verifyRequests checks members' signatures. A request may be cut only by a gap: the one that ends at
// afterGap, or the one that follows the batch.
func (m *remainder) verifyRequests(b batch, afterGap uint64) signedBatch {
	result := signedBatch{batch: b}
	beheaded := b.first == afterGap && afterGap > m.From
	for i := 0; i < len(b.entries) && result.err == nil; {
		position, length := b.first+uint64(i), entry.UnitLength(b.entries[i])
		unit := b.entries[i:min(i+max(length, 1), len(b.entries))]
		beheaded = beheaded && length == 0
		switch {
		case length > 0 && entry.KindOf(unit[0]) != entry.KindWrite:
		case beheaded, len(unit) < length && m.tiles.gaps.has(position+uint64(len(unit))):
			result.unverified += uint64(len(unit))
		case len(unit) != length:
			result.err = faultAt(position, errors.New("the entry belongs to no whole request"))
		default:
			if known, err := verifyRequest(m.Trust.ID(), m.roster, unit); err != nil {
				result.err = faultAt(position, err)
			} else if !known {
				result.unverified += uint64(length)
			}
		}
		i += len(unit)
	}
	return result
}

// verifyRequest can rely on an old roster, since no member's name or key's number is used twice.
func verifyRequest(ledger entry.ID, roster *governance.Roster, unit [][]byte) (known bool, err error) {
	var first entry.Header
	bodies := make([]merkle.Hash, len(unit))
	for i, e := range unit {
		header, body, err := entry.ParseHeader(e)
		if err != nil {
			return false, err
		} else if i == 0 {
			first = header
		} else if header.Sealed || header.Time != first.Time || header.Member != first.Member {
			return false, errors.New("an entry of the request has another member or time, or a seal of its own")
		}
		bodies[i] = merkle.LeafHash(body)
	}
	seal := first.Seal
	key, known := roster.Key(first.Member, seal.Key)
	if known && !sig.Verify(key.Public, entry.AppendRequestMessage(nil, ledger, first.Member, seal.Key, seal.Expiry, seal.Extras, seal.WritesRoot(bodies)), seal.Signature) {
		return true, fmt.Errorf("the request is not signed by key %d of %s", seal.Key, first.Member)
	}
	return known, nil
}

func (m *remainder) checkEntry(e []byte) error {
	switch entry.KindOf(e) {
	case entry.KindRoot:
		return m.checkRoot(e)
	case entry.KindClocks:
		clocks, err := entry.ParseClocks(e)
		for _, reading := range clocks.Readings { // It may carry out a vote that takes ledger time back.
			m.last.Time = min(m.last.Time, reading.Clock)
		}
		return err
	case entry.KindTransition:
		set, err := entry.ParseTransition(e)
		if err != nil {
			return err
		}
		return m.inLineage(m.tree.Size(), set)
	}
	return nil
}

func (m *remainder) checkRoot(e []byte) error {
	root, err := entry.ParseRoot(e)
	switch {
	case err != nil:
		return err
	case root.Tree != m.tree.Root():
		return errors.New("the root entry's Merkle root is not that of the entries before it")
	case root.Term < m.last.Term || root.Time < m.last.Time:
		return errors.New("the root entry's term or time is before that of the last")
	case !signedByAVoter(m.Trust, root, m.tree.Size()):
		return fmt.Errorf("the root entry is not signed by a voter named %s", root.Leader)
	}
	m.last = *root
	return nil
}

func signedByAVoter(trust *receipt.Trust, root *entry.Root, position uint64) bool {
	for _, set := range trust.Sets() {
		if leader, ok := set.Voter(root.Leader); ok {
			return sig.Verify(leader.Key, root.Message(trust.ID(), position), root.Signature)
		}
	}
	return false
}
