package pool

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
)

// readEntries is about how many entries one read of a disk gives.
const readEntries = 256

// openLogs returns the ledger in a stand-in as its node would open it and, if its log is damaged, each run of sound frames too.
// The error says why the disk may once have held more than those.
func (p *Pool) openLogs(source *Source, standIn string, counted platform.Stamp) (logs []*Log, last platform.Stamp, unread error) {
	remains, unread := ledger.ReadRemains(vfs.Default, standIn, ledger.Options{})
	l, err := openMended(standIn)
	if err == nil {
		p.closers = append(p.closers, l.Close)
		var log *Log
		log, err = ledgerLog(source, l)
		if logs = append(logs, log); l.Denied() > 0 && !l.Whole() {
			source.Note(errors.New("some of its packs may not be opened: let this user read them"))
		}
		if counted.Sync > 0 && l.Stamp().Start == counted.Start && !l.Stamp().Before(counted) {
			remains.OpenEnd = nil // The node has signed nothing past its last sound frame, so a crash has torn the next.
		}
	}
	if err != nil || l.Damaged() {
		source.Note(errors.New("its log is damaged, so its sound parts are read one by one"))
		for _, run := range remains.Runs {
			logs = append(logs, runLog(source, run))
		}
	}
	return logs, remains.Stamp, cmp.Or(unread, remains.OpenEnd, err)
}

// openMended opens a ledger, and closes the rifts in its log for which its own archive has the entries.
func openMended(dir string) (*ledger.Ledger, error) {
	for {
		l, err := ledger.Open(vfs.Default, dir, ledger.Options{Inline: true})
		if err != nil {
			return nil, err
		} else if _, rift := l.Rift(); !rift || l.PatchFromArchive() != nil {
			return l, nil
		} else if err := l.Close(); err != nil {
			return nil, err
		}
	}
}

// AddLedger takes an open ledger, which nothing else may use meanwhile, and any states that were stored beside it.
func (p *Pool) AddLedger(name string, l *ledger.Ledger, states ...*state.MemoryStore) error {
	log, err := ledgerLog(p.newSource(name), l)
	log.Source.Disk = true
	p.addLogs(log)
	for _, store := range states {
		p.addState(Stored{Source: log.Source, Size: store.Size(), fetch: func(_ context.Context, root *entry.Root, into state.Config) error {
			return store.CopyTo(into, root)
		}})
	}
	return err
}

// ledgerLog returns a log even if it fails.
func ledgerLog(source *Source, l *ledger.Ledger) (*Log, error) {
	log := &Log{Source: source, End: l.Size(), Settled: l.Committed(), reader: &opened{ledger: l}}
	if c := l.Certificate(); c != nil {
		log.Certificates = append(log.Certificates, c)
	}
	last, _, failed := log.lastRoot(log.Settled)
	at := func(size uint64) merkle.Prefix {
		root, err := l.RootAt(size)
		if failed = cmp.Or(failed, err); err != nil {
			return merkle.Prefix{}
		}
		return merkle.Prefix{Size: size, Root: root}
	}
	log.Committed, log.Last = at(log.Settled), at(last)
	return log, failed
}

func prefixOf(c *entry.Certificate) merkle.Prefix { return merkle.Prefix{Size: c.Size, Root: c.Root} }

// opened reads an open ledger.
type opened struct {
	ledger *ledger.Ledger
	// waypoint is the first after a position. To find it may take a search of the whole ledger, so it is kept.
	waypoint *entry.Certificate
	after    uint64
}

func (d *opened) waypointAfter(position uint64) *entry.Certificate {
	if d.waypoint == nil || position < d.after || position >= d.waypoint.Size {
		d.waypoint, d.after = d.ledger.Waypoint(position), position
	}
	return d.waypoint
}

func (d *opened) read(from uint64) (entries [][]byte, certificates []*entry.Certificate, err error) {
	end := from
	for ; end < min(from+readEntries, d.ledger.Size()); end++ {
		var e []byte
		if e, err = d.ledger.Entry(end); err != nil {
			break
		}
		entries = append(entries, e)
	}
	if errors.Is(err, ledger.ErrMissing) {
		err = errors.New("the disk has no sound copy of it")
	}
	for c := d.waypointAfter(from); c != nil && c.Size <= end; c = d.waypointAfter(c.Size) {
		certificates = append(certificates, c)
	}
	return entries, certificates, err
}

func (d *opened) edgeAt(size uint64) (*merkle.Edge, error) { return merkle.EdgeAt(d.ledger, size) }

// runLog makes a log of some sound frames. They have no tree, so their last root entry tells the root of all before it.
func runLog(source *Source, run ledger.Run) *Log {
	log := &Log{Source: source, First: run.First, End: run.First + uint64(len(run.Entries)), Certificates: run.Certificates, reader: frames(run)}
	for _, c := range run.Certificates {
		if c.Size > log.Settled {
			log.Settled, log.Committed = c.Size, prefixOf(c)
		}
	}
	if size, found, _ := log.lastRoot(log.Settled); found != nil { // No read of memory fails.
		if root, err := entry.ParseRoot(found); err == nil {
			log.Last = merkle.Prefix{Size: size - 1, Root: root.Tree}
		}
	}
	return log
}

type frames ledger.Run

func (f frames) read(from uint64) ([][]byte, []*entry.Certificate, error) {
	return f.Entries[from-f.First:], nil, nil
}

func (frames) edgeAt(uint64) (*merkle.Edge, error) { return nil, ledger.ErrMissing }
