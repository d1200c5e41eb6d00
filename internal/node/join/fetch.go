package join

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket/snapshot"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/internal/wake"
	"tidewater.example/tidewater/merkle"
)

const (
	// Hashing rows and writing them to sorted files takes a core for each stream. With few sources each gets more than these.
	streamsPerSource = 2
	// A snapshot is given up after this many passes in a row in which the sources that answered had none,
	// or no sound copy of some row.
	maxRefusedPasses = 50
	// Rows can be checked only once all have come, and a source must not fill the disk with one range meanwhile. So a range may have
	// rangeSlack times its announced size, which counts up to largestRange, and spareRangeBytes more. That doubles each time it is too little.
	rangeSlack      = 4
	largestRange    = 64 << 20
	spareRangeBytes = 32 << 20
)

// errGivenUp means that a snapshot cannot be completed, though another may be.
var errGivenUp = errors.New("the snapshot cannot be completed")

var errNoOffer = errors.New("no node in reach offers a snapshot")

// fetch is one call of Fetch.
type fetch struct {
	*Node
	folder    datadir.Config
	givenUp   map[uint64]int // how often the snapshot of each size was
	soundOnly bool           // it takes no snapshot that is known to be damaged, or that it has given up
	// storedRests has, for each stored snapshot that has failed, when it may be tried again.
	storedRests map[snapshot.Name]time.Time

	banned sync.Map // names of sources that have sent something wrong
}

// Fetch downloads a snapshot of the state, verifies it and has the data folder install it at its next
// opening. The node may follow the ledger meanwhile.
//
// It outlasts any failure of sources, and fails only when ctx ends or the node's own disk does. What it
// has received when ctx ends stays on disk, and the next call goes on from there.
func (n *Node) Fetch(ctx context.Context, folder datadir.Config) error {
	return n.fetch(ctx, folder, false)
}

// FetchIfSound is Fetch for a node that could replay instead. It does not go on trying sources that are damaged.
func (n *Node) FetchIfSound(ctx context.Context, folder datadir.Config) error {
	return n.fetch(ctx, folder, true)
}

func (n *Node) fetch(ctx context.Context, folder datadir.Config, soundOnly bool) error {
	defer n.snapshot.end()
	f := &fetch{Node: n, folder: folder, givenUp: map[uint64]int{}, soundOnly: soundOnly, storedRests: map[snapshot.Name]time.Time{}}
	for {
		n.snapshot.begin(PhaseWaiting, 0, nil)
		o, root := f.earlierPreface()
		if o == nil {
			o, root = f.findPreface(ctx)
		}
		if o == nil && f.fromShelf(ctx) {
			return nil
		} else if o == nil && ctx.Err() != nil {
			return ctx.Err()
		} else if o == nil {
			continue
		}
		err := f.download(ctx, o, root)
		if err == nil {
			return datadir.Install(folder, o.base)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		harmed := errors.Is(err, state.ErrDamaged) || errors.Is(err, os.ErrNotExist) // what was received, on this node's disk
		if harmed {
			err = errors.Join(errGivenUp, err)
		}
		if cleaning := datadir.DiscardIncoming(folder); cleaning != nil || !errors.Is(err, errGivenUp) {
			return errors.Join(err, cleaning)
		}
		if !harmed && !errors.Is(err, state.ErrBadSnapshot) { // Otherwise the sources' rows may well be sound.
			f.givenUp[o.base.End()]++
			n.noState.Store(&err)
		}
		n.Log.Warn("starting the snapshot over", "size", o.base.End(), "cause", err)
		if f.fromShelf(ctx) {
			return nil
		}
	}
}

// NoState says why the other nodes have given no whole state so far, or is empty if no search has failed yet.
func (n *Node) NoState() string {
	if cause := n.noState.Load(); cause != nil {
		return strings.ReplaceAll((*cause).Error(), "\n", ": ")
	}
	return ""
}

func (f *fetch) ban(name string, cause error) {
	f.banned.Store(name, true)
	f.Log.Warn("a peer sent a bad snapshot, and is passed over", "node", name, "cause", cause)
}

func (f *fetch) isBanned(name string) bool {
	_, banned := f.banned.Load(name)
	return banned
}

// pardon gives every source another chance, since none is left that helps.
func (f *fetch) pardon() { f.banned.Clear() }

// download is the transfer of one snapshot's rows.
type download struct {
	*fetch
	size   uint64
	into   *state.Import
	parts  []part
	slots  chan struct{}           // one for each range that is being received
	failed context.CancelCauseFunc // for a failure of this node's disk
	// unsound says where every source has last failed, or is nil.
	unsound error
}

// part is one key range.
type part struct {
	keys     state.KeyRange
	received atomic.Uint64 // bytes
	source   string        // empty until it is complete
	digest   merkle.Hash
	overruns int // how often a source has sent more than it may have
}

func (p *part) mostBytes() uint64 {
	return (rangeSlack*min(p.keys.Bytes, largestRange) + spareRangeBytes) << p.overruns
}

func (f *fetch) download(ctx context.Context, o *preface, root *entry.Root) error {
	into, err := state.NewImport(f.folder.Incoming(), o.base.End(), root, o.ranges)
	if errors.Is(err, state.ErrBadSnapshot) {
		f.ban(o.source, err)
		return errors.Join(errGivenUp, err)
	} else if err != nil {
		return err
	}
	defer into.Close()
	if err := f.keepPreface(o); err != nil {
		return err
	}
	ctx, failed := context.WithCancelCause(ctx)
	defer failed(nil)
	d := &download{fetch: f, size: o.base.End(), into: into, parts: make([]part, len(o.ranges)), failed: failed}
	d.slots = make(chan struct{}, state.MaxPartsAtOnce)
	var total uint64
	for i, keys := range o.ranges {
		p := &d.parts[i]
		p.keys, total = keys, total+keys.Bytes
		if digest, received := into.Received(i); received {
			p.source, p.digest = earlierRun, digest
			p.received.Store(keys.Bytes)
		}
	}
	f.Log.Info("fetching a snapshot", "size", d.size, "bytes", total, "ranges", len(d.parts), "ranges_kept", len(d.parts)-len(d.lacking()))
	f.snapshot.begin(PhaseSnapshot, total, d.bytesDone)
	if err := d.receiveAll(ctx); err != nil {
		return err
	}
	f.snapshot.begin(PhaseBuilding, 0, nil)
	if err := into.Finish(); !errors.Is(err, state.ErrMismatch) {
		return err
	}
	if parts := into.Reconsider(); len(parts) > 0 {
		d.stitchAll(ctx, parts, true, &pass{})
		if err := errors.Join(d.receiveAll(ctx), context.Cause(ctx)); err != nil {
			return err
		} else if err := into.Finish(); !errors.Is(err, state.ErrMismatch) {
			return err
		}
	}
	return d.correct(ctx)
}

func (d *download) bytesDone() (done uint64) {
	for i := range d.parts {
		done += min(d.parts[i].received.Load(), d.parts[i].keys.Bytes)
	}
	return done
}

func (d *download) lacking() (parts []int) {
	for i := range d.parts {
		if d.parts[i].source == "" {
			parts = append(parts, i)
		}
	}
	return parts
}

// receiveAll gets every range that is lacking from one source or another.
func (d *download) receiveAll(ctx context.Context) error {
	stalled, refused := 0, 0
	for parts := d.lacking(); len(parts) > 0; parts = d.lacking() {
		pick := d.sources(stalled, d.isBanned)
		result := d.share(ctx, pick, streamsEach(len(pick())), len(parts), func(l *link, job int) error {
			return d.receive(l, parts[job])
		})
		if result.done == 0 && stalled > leaderAfterPasses {
			d.stitchAll(ctx, parts, refused == maxRefusedPasses-1, &result)
		}
		if result.done > 0 && ctx.Err() == nil {
			stalled, refused = 0, 0
			continue
		}
		if stalled++; result.refused {
			refused++
		}
		if len(pick()) == 0 {
			d.pardon()
		}
		if !wake.Sleep(ctx, retryPause) {
			return context.Cause(ctx)
		} else if refused == maxRefusedPasses {
			return errors.Join(errGivenUp, result.err)
		}
	}
	return nil
}

func (d *download) receive(l *link, i int) error {
	d.slots <- struct{}{}
	defer func() { <-d.slots }()
	p := &d.parts[i]
	if _, err := ask(l, request{kind: askRows, size: d.size, keys: p.keys}, func(*entry.Reader) any { return nil }); err != nil {
		return err
	}
	p.source = ""
	p.received.Store(0)
	l.onRead = func(n int) {
		if p.received.Add(uint64(n)) > p.mostBytes() {
			l.hangUp()
		}
	}
	digest, err := d.into.Receive(i, l.reader)
	l.onRead = nil
	switch {
	case err == nil:
		p.source, p.digest = l.name, digest
		p.received.Store(p.keys.Bytes)
		return nil
	case errors.Is(err, state.ErrBadSnapshot):
		d.ban(l.name, err)
	case p.received.Load() > p.mostBytes():
		d.ban(l.name, fmt.Errorf("it sent over %d bytes for a range of about %d", p.mostBytes(), p.keys.Bytes))
		p.overruns++
	case !l.broken:
		d.failed(fmt.Errorf("storing a snapshot: %w", err))
	}
	p.received.Store(0)
	return err
}

// correct replaces bad ranges. The root entry shows only that some range is wrong, and a source may lie
// about digests as well as about rows. So each source in turn is taken for right, and gives the ranges
// on which it disagrees with what is here. The first that is honest ends the search.
func (d *download) correct(ctx context.Context) error {
	d.Log.Warn("the snapshot's rows do not match its root entry; comparing the sources", "size", d.size)
	followers, leader := d.Peers.Sources()
	for _, name := range append(slices.Clone(followers), leader) {
		if name == "" || d.isBanned(name) {
			continue
		}
		var replaced sync.Map
		d.share(ctx, func() []string { return []string{name} }, 2*streamsPerSource, len(d.parts), func(l *link, i int) error {
			p := &d.parts[i]
			digest, err := ask(l, request{kind: askDigest, size: d.size, keys: p.keys}, (*entry.Reader).Hash)
			if err != nil || digest == p.digest {
				return err
			}
			replaced.Store(p.source, true)
			return d.receive(l, i)
		})
		if err := errors.Join(d.receiveAll(ctx), context.Cause(ctx)); err != nil {
			return err
		}
		err := d.into.Finish()
		if err == nil {
			for source := range replaced.Range {
				d.ban(source.(string), state.ErrMismatch)
			}
		}
		if !errors.Is(err, state.ErrMismatch) {
			return err
		}
	}
	return errors.Join(errGivenUp, d.unsound, state.ErrMismatch)
}
