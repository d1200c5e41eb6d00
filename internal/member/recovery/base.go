package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/member/recovery/pool"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/merkle"
)

const (
	// maxTailBytes is twice what a leader leaves uncommitted.
	maxTailBytes = 32 << 20
	// clockSlack is how far past a clock a date may lie, as for a follower.
	clockSlack = 10 * time.Minute
	// gatherEntries is how many entries are checked at a time, so that all cores have work.
	gatherEntries = 4096
)

// chooser finds the base: the best log that can be put together from a pool.
type chooser struct {
	*replay
	logs      []*pool.Log
	certified map[uint64]merkle.Hash // the roots that the pool's proofs show to be committed, by size
	progress  Progress
}

func newChooser(r *replay, p *pool.Pool, progress Progress) *chooser {
	c := &chooser{replay: r, logs: slices.Clone(p.Logs), certified: map[uint64]merkle.Hash{}, progress: progress}
	slices.SortStableFunc(c.logs, pool.LongestFirst)
	r.tree.watchPool(p)
	for _, proof := range p.Proofs {
		r.offer(proof.Certificate)
		c.certified[proof.Certificate.Size] = proof.Certificate.Root
		if e := proof.Receipt; e != nil {
			c.certified[e.Position+1] = merkle.RootThrough(merkle.LeafHash(e.Entry), e.Position, e.Certificate.Size, e.Path)
		}
	}
	return c
}

// begin takes the genesis or, if the state has been imported, the stretch that ends there.
func (c *chooser) begin(genesis *governance.Genesis, start *ledger.Stretch) error {
	if start == nil {
		return c.take([][]byte{genesis.Entry()})
	}
	for _, log := range c.logs {
		_, _ = c.read(log, start.End()-1, start.End()) // for a certificate that ends there
	}
	err := c.tree.begin(start)
	c.noteCheckpoint(false)
	return err
}

// takeCommitted replays all that any log claims to be committed. Each stretch comes from the first log that has it.
func (c *chooser) takeCommitted(ctx context.Context) error {
	for end := c.logs[0].Committed; c.next() < end; {
		log, entries, err := c.gather(end)
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		if err := c.take(entries); err != nil {
			return fmt.Errorf("%s: %w", log.Name, err)
		}
		c.progress(c.next(), end)
	}
	if last := c.checkpoints[len(c.checkpoints)-1]; last.Size != c.next() {
		return fmt.Errorf("%s is damaged: it claims a commit of %d entries, which end with no root entry", c.logs[0].Name, c.next())
	}
	return nil
}

func (c *chooser) gather(end uint64) (log *pool.Log, entries [][]byte, err error) {
	from := c.next()
	for _, log := range c.logs {
		entries, trouble := c.read(log, from, min(end, log.Settled(), from+gatherEntries))
		if len(entries) > 0 {
			return log, entries, nil
		} else if trouble != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", log.Name, trouble))
		}
	}
	return nil, nil, errors.Join(fmt.Errorf("%w at position %d, though %s has committed %d entries: "+
		"add an export, packs or a bucket that has it, or a data folder whose state is past it", ErrHole, from, c.logs[0].Name, end), err)
}

// read returns a log's entries from one position up to end, or as many as it has there.
func (c *chooser) read(log *pool.Log, from, end uint64) (entries [][]byte, err error) {
	for bytes := 0; from < end && bytes < maxTailBytes; {
		more, certificates, err := log.Read(from)
		if len(more) == 0 {
			return entries, err
		}
		c.offer(certificates...)
		for _, e := range more[:min(uint64(len(more)), end-from)] {
			entries, from, bytes = append(entries, e), from+1, bytes+len(e)
		}
	}
	return entries, nil
}

// tail is entries past the commit that end with a root entry. A voter stores a certificate only with its next sync, so
// a tail mostly holds writes that have receipts.
type tail struct {
	entries         [][]byte
	certified, term uint64
}

// takeBestTail prefers the tail that is certified furthest, and then goes by term and size as an election does.
func (c *chooser) takeBestTail(now entry.Time) error {
	var best tail
	for _, log := range c.logs {
		entries, _ := c.read(log, c.next(), log.Last.Size) // What cannot be read is no part of the tail.
		t := c.try(entries, max(now, c.machine.Time()).Add(clockSlack))
		if cmp.Or(cmp.Compare(t.certified, best.certified), cmp.Compare(t.term, best.term), cmp.Compare(len(t.entries), len(best.entries))) > 0 {
			best = t
		}
	}
	return c.take(best.entries)
}

// try returns as much of some entries as is valid, is not dated too late, and contradicts no proof. It leaves no trace.
func (c *chooser) try(entries [][]byte, latest entry.Time) (t tail) {
	first, tree := c.tree.Size(), c.tree.Clone()
	defer c.machine.Rollback(first)
	units, _ := c.machine.PrepareEntriesAt(first, entries, true) // It returns the units before a malformed one.
	for _, unit := range units {
		if unit.Time > latest || c.check(unit, tree) != nil {
			break
		}
		for _, leaf := range unit.Leaves {
			tree.Append(leaf)
			if root, known := c.certified[tree.Size()]; known && root != tree.Root() {
				return t
			}
		}
		if unit.Root != nil {
			if t.entries, t.term = entries[:tree.Size()-first], unit.Root.Term; c.certify(tree) != nil {
				t.certified = tree.Size()
			}
		}
	}
	return t
}
