package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/treehash"
	"tidewater.example/tidewater/internal/wake"
	"tidewater.example/tidewater/merkle"
)

// Open opens the ledger in a folder, or creates an empty one. It reads the base and the log, and
// checks the archive's files by name and size. All that it returns is durable.
func Open(fs vfs.FS, dir string, options Options) (*Ledger, error) {
	options = options.withDefaults()
	l := newLedger(fs, dir, options)
	err := l.load(fs, dir)
	if errors.Is(err, errPatched) {
		if err := l.closeFiles(); err != nil {
			return nil, err
		}
		return Open(fs, dir, options)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening the ledger in %s: %w", dir, err), l.closeFiles())
	}
	if !options.Inline {
		l.background.Go(func() {
			for range l.due {
				_ = l.keepUp() // The next Write reports the failure.
			}
		})
		l.background.Go(func() { l.repeat(l.Inspect, "the ledger's files could not be checked") })
		l.background.Go(func() { l.repeat(l.tidyOutOfStep(), "the archive's packs could not be merged") })
	}
	return l, nil
}

func newLedger(fs vfs.FS, dir string, options Options) *Ledger {
	l := &Ledger{shared: &shared{
		options: options, hasher: treehash.New(), bases: &baseFiles{}, due: wake.New(), closing: make(chan struct{}),
		log: &log{fs: fs, dir: dir, options: options}, archive: newArchive(fs, fs.PathJoin(dir, "archive"), options),
	}}
	l.hashing.shares = wake.NewShares(sharesPerWake, unhashed.hash)
	l.archive.fail, l.archive.unnamedName = l.fail, rand.Uint64
	return l
}

// repeat does a task after each inspectPeriod, until the ledger is closed.
func (l *Ledger) repeat(task func() error, complaint string) {
	for failing := false; ; {
		select {
		case <-l.closing:
			return
		case <-time.After(inspectPeriod):
		}
		err := task()
		if err != nil && !failing && l.failed() == nil && !errors.Is(err, errClosing) {
			l.options.Log.Warn(complaint, "cause", err)
		}
		failing = err != nil
	}
}

func (l *Ledger) load(fs vfs.FS, dir string) error {
	if err := disk.MakeDir(fs, dir); err != nil {
		return err
	}
	if err := l.bases.open(fs, dir); err != nil {
		return err
	}
	// This syncs dir, and so the names of the files in it.
	if err := disk.MakeDir(fs, l.archive.dir); err != nil {
		return err
	}
	if err := l.returnToAwaited(); err != nil {
		return err
	}
	b, baseless := l.bases.last, l.bases.last == nil
	if baseless {
		b = &base{format: baseFormat, replayFrom: 1, stretch: &Stretch{}}
	}
	found, intact, matches, err := l.loadLog(b, baseless)
	if err != nil {
		return err
	}
	l.bases.last = b
	if l.options.Inline { // so that runs repeat
		l.archive.unnamedName = rand.New(rand.NewPCG(b.generation, l.Size())).Uint64
	}
	// Whatever follows may save a base, and with it the holes.
	if err := l.archive.load(b, dir); err != nil {
		return err
	}
	if intact && matches {
		l.begin(l.log.tip.hardState)
		if baseless {
			if err := l.moveBase(); err != nil {
				return err
			}
		} else if l.log.absent() {
			// The base shows no loss, but the files may only have been moved, with later frames in them.
			left := l.log.tip
			left.sequence += unseenFrames
			l.wreck.Store(&wreck{scan: found, left: left})
			return nil
		}
		if l.Stamp() != (platform.Stamp{}) {
			l.log.forgetDropped()
		}
		return l.log.resume(found)
	}

	left := l.salvageable(found, b)
	if matches && !baseless {
		l.rift = l.findRift(found, b)
	}
	if l.rift != nil {
		if patched, err := l.patchAlone(); patched || err != nil {
			return cmp.Or(err, errPatched)
		}
	}
	l.Truncate(l.Committed())
	l.begin(left.hardState)
	if l.rift != nil {
		l.rift.salvaged = left
	} else {
		l.options.Log.Warn("the ledger's log is damaged, or a log or base is missing; unless that is put right, the node keeps what is provably committed and takes the rest from its peers", "kept", left.size)
		l.wreck.Store(&wreck{scan: found, left: left, baseless: baseless})
	}
	return nil
}

// loadLog reads the log, and replays its chain from a base. It tells whether that is all that was synced, and
// whether its certificates match.
func (l *Ledger) loadLog(b *base, baseless bool) (found *scan, intact, matches bool, err error) {
	l.log.replayFrom = b.replayFrom
	if found, err = l.log.open(); err != nil {
		return nil, false, false, err
	}
	// A new ledger saves its base before it makes a log file.
	intact = l.log.chain(found, b) && (!baseless || len(l.log.files) == 0)
	if t := l.log.tip; intact && (t.size < b.stretch.End() || t.hardState.term < b.hardState.term) { // The frames are of an earlier life of this folder.
		intact, found.frames = false, nil
		l.log.setChain(nil, b.tip())
	}
	matches, err = l.replay(b)
	return found, intact, matches, err
}

// begin takes what has been loaded to be all that is on disk.
func (l *Ledger) begin(m hardState) {
	l.found, l.term, l.votedFor, l.heard = m, m.term, m.votedFor, m.heard
	l.uncut, l.changed, l.cutCertificate = l.Size(), false, l.Certificate()
}

// replay fills the window from the base and the log's chain. It stops at a certificate that does not
// match the tree.
func (l *Ledger) replay(b *base) (matches bool, err error) {
	w, err := b.stretch.window(l.options.BundleHeight)
	if err != nil {
		return false, err
	}
	l.window.Store(w)
	l.size.Store(b.stretch.End())
	l.committed.Store(b.stretch.End())
	l.certificate.Store(b.certificate)
	l.archive.size.Store(w.first)
	l.secured.Store(w.first)
	l.archive.holes.spans.Store(&b.holes)
	l.archive.outline.add(b.hashes)
	l.archive.outline.add(outlineOf(w, Span{w.first, w.first}))
	for _, data := range b.stretch.Entries {
		l.windowCost += cost(data)
	}
	for _, f := range l.log.frames {
		entries := f.entries[min(l.Size()-f.first, uint64(len(f.entries))):]
		l.Append(entries, leafHashes(entries))
		if c := f.certificate; c != nil && c.Size >= l.Committed() {
			if root, err := l.RootAt(c.Size); err != nil || root != c.Root {
				return false, nil
			}
			l.Commit(c)
		}
	}
	l.log.tip.certificate = l.Certificate()
	return true, nil
}

// unseenFrames is more than a lost file can hold. Their numbers are not used again, since that file may be put back.
const unseenFrames = 1 << 32

// salvageable returns what a damaged log proves to be committed, with the latest election vote that it shows.
func (l *Ledger) salvageable(found *scan, b *base) tip {
	m := b.hardState
	if last := len(found.frames) - 1; last >= 0 && found.frames[last].sequence > b.synced {
		m = found.frames[last].hardState
	}
	m.stamp, m.damaged = platform.Stamp{}, true
	return tip{sequence: max(found.highest, b.synced) + unseenFrames, size: l.Committed(), hardState: m, certificate: l.Certificate()}
}

// wreck is a missing log, or a damaged one that no peer can patch. Its files stay as they are until something must be written, since
// the damage may be only a file that an operator has moved, and can put back.
type wreck struct {
	scan     *scan
	left     tip
	baseless bool
}

// isPassedBy tells whether a batch has more to store than a term and a vote.
func (w *wreck) isPassedBy(b *Batch) bool {
	return len(b.entries) > 0 || b.Size != w.left.size || b.certificate != w.left.certificate || b.Stamp != platform.Stamp{}
}

// AwaitsLog tells whether the log is missing or damaged, and could still be put back. Any goroutine may call it.
func (l *Ledger) AwaitsLog() bool { return l.wreck.Load() != nil }

// salvage durably drops the rest of a damaged log, if there is one. The caller holds the upkeep lock.
func (l *Ledger) salvage() error {
	w := l.wreck.Load()
	if w == nil {
		return nil
	}
	if err := l.log.keepDropped(w); err != nil {
		return l.fail(err)
	}
	l.log.setChain(nil, w.left)
	err := l.saveTip()
	if err == nil {
		err = l.log.resume(w.scan)
	}
	if err == nil {
		l.wreck.Store(nil)
	}
	return l.fail(err)
}

func leafHashes(entries [][]byte) []merkle.Hash {
	leaves := make([]merkle.Hash, len(entries))
	for i, data := range entries {
		leaves[i] = merkle.LeafHash(data)
	}
	return leaves
}

// Close archives what is committed, so that the next Open has little to replay. Changes that were not
// passed to Write are lost, as in a crash. No other call may be running, or follow.
func (l *Ledger) Close() error {
	close(l.due)
	close(l.closing)
	l.background.Wait()
	err := l.failed()
	if err == nil || errors.Is(err, disk.ErrRemoved) { // A removal leaves no doubt about the disk.
		err = errors.Join(err, l.saveWindow())
	}
	if err == nil || errors.Is(err, disk.ErrRemoved) {
		err = errors.Join(err, l.checkLog(math.MaxInt64))
	}
	lost, _ := l.lostFiles()
	err = errors.Join(err, l.closeFiles())
	if l.wreck.Load() == nil { // Otherwise what has taken their place may be the true files.
		l.putBack(lost)
	}
	return err
}

// saveWindow stores all that is committed in the window and not on disk, whether it never was or has just been removed.
func (l *Ledger) saveWindow() error {
	if l.wreck.Load() != nil {
		return nil
	}
	for segment := l.window.Load().first >> l.options.SegmentHeight; segment < l.archive.segments(); segment++ {
		if err := l.archive.inspect(segment); err != nil {
			return err
		}
	}
	return l.moveBase()
}

func (l *Ledger) closeFiles() error {
	l.leaveUnnamedPacks()
	return errors.Join(l.log.close(), l.bases.close(), l.archive.handles.close())
}
