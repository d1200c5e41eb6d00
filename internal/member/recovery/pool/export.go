package pool

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

func (p *Pool) addExport(source *Source) error {
	trust := p.trust
	e, err := audit.OpenUnder(source.Name, trust)
	if errors.Is(err, receipt.ErrNeedsOrder) {
		trust = p.installed
		e, err = audit.OpenUnder(source.Name, trust)
	}
	if errors.Is(err, receipt.ErrNeedsOrder) {
		return p.addReplacedExport(source, err)
	} else if errors.Is(err, receipt.ErrOtherLedger) || errors.Is(err, receipt.ErrVoid) {
		return err
	} else if err != nil {
		return p.addUnanchored(source, err)
	}
	_, err = trust.WithAnchor(e.Anchor)
	if o := refusingOrder(err); o != nil {
		p.addBefore(o, keptOf(e, o.Base), source, &Log{End: e.Size(), Settled: e.Size(), reader: export{e}})
		return nil
	} else if err != nil {
		return err
	}
	end := prefixOf(e.Anchor.Certificate)
	p.addLogs(&Log{Source: source, End: end.Size, Settled: end.Size, Committed: end, Last: end, reader: export{e}})
	p.Proofs = append(p.Proofs, Proof{Name: source.Name, Anchor: e.Anchor})
	// No anchor covers what an interrupted run has fetched, so that is a tail, which the replay takes as far as it is valid.
	u, err := audit.OpenUnanchored(source.Name)
	if source.Note(err); err == nil && u.Size() > end.Size {
		source.NoteDoubt(errors.New("its last run was interrupted, and nothing shows where that would have ended"))
		p.addLogs(&Log{Source: source, First: end.Size, End: u.Size(), reader: unanchored{u}})
	}
	return nil
}

// keptOf returns how many entries an export shares with a base, whose uncertified tail may be that of a deposed leader.
func keptOf(e *audit.Export, base entry.Base) uint64 {
	for _, c := range slices.Backward(base.Listed()) {
		if e.Holds(entry.Checkpoint{Size: c.Size, Root: c.Root}) == nil {
			return c.Size
		}
	}
	return base.Certified()
}

type export struct{ *audit.Export }

func (e export) edgeAt(size uint64) (*merkle.Edge, error) { return merkle.EdgeAt(e, size) }

// read stops at a gap and at damage, so that another log can give those entries.
func (e export) read(from uint64) ([][]byte, []*entry.Certificate, error) {
	const bundle = 256
	end := min((from/bundle+1)*bundle, e.Size())
	for _, gap := range e.Gaps() {
		if gap.End > from {
			end = min(end, gap.First)
		}
	}
	if from >= end {
		return nil, nil, errors.New("the export lacks it, since the members have accepted its loss")
	}
	entries, err := e.Entries(from, end)
	for i, data := range entries {
		if leaf, err := e.Node(0, from+uint64(i)); err == nil && leaf != merkle.LeafHash(data) { // The replay checks what a damaged tile cannot.
			return entries[:i], nil, errors.New("the entry is damaged, since it does not match the export's hash of it")
		}
	}
	return entries, nil, err
}

// addUnanchored takes the entries of an export whose anchor is damaged or gone.
func (p *Pool) addUnanchored(source *Source, damage error) error {
	u, err := audit.OpenUnanchored(source.Name)
	if err != nil {
		return errors.Join(damage, err)
	}
	source.NoteDoubt(fmt.Errorf("without its anchor, nothing shows where it ended: %w", damage))
	log := &Log{Source: source, End: u.Size(), Settled: u.Size(), reader: unanchored{u}}
	size, _, err := log.lastRoot(0)
	edge, unhashed := unanchored{u}.edgeAt(size)
	if err = cmp.Or(err, unhashed); err != nil {
		source.Note(fmt.Errorf("its end cannot be compared with the base: %w", err))
	} else if size > 0 {
		log.Committed = merkle.Prefix{Size: size, Root: edge.Root()}
	}
	log.Last = log.Committed
	p.addLogs(log)
	return nil
}

type unanchored struct{ *audit.Unanchored }

// read stops at a gap, in which the entries are empty.
func (u unanchored) read(from uint64) ([][]byte, []*entry.Certificate, error) {
	entries, err := u.From(from)
	if gap := slices.IndexFunc(entries, func(e []byte) bool { return len(e) == 0 }); gap >= 0 {
		return entries[:gap], nil, errors.New("the export lacks it")
	}
	return entries, nil, err
}

// edgeAt hashes all the entries before a position.
func (u unanchored) edgeAt(size uint64) (*merkle.Edge, error) {
	if size > u.Size() {
		return nil, audit.ErrNotHeld
	}
	edge := new(merkle.Edge)
	for edge.Size() < size {
		entries, _, err := u.read(edge.Size())
		if len(entries) == 0 {
			return nil, err
		}
		for _, e := range entries[:min(uint64(len(entries)), size-edge.Size())] {
			edge.Append(merkle.LeafHash(e))
		}
	}
	return edge, nil
}
