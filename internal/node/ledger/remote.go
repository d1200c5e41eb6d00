package ledger

import (
	"errors"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// A remote pack is a full pack in the member's bucket, which the node has read back whole and keeps in place of a copy
// on its disk. Its segment is no hole.

// remoteName is the file beside the base that lists the remote packs.
const remoteName = "remote"

// Bucket is where a member keeps full packs. Nothing that it gives is trusted.
type Bucket interface {
	// Address tells one bucket from another.
	Address() string
	// ReadPack fills b from an offset. The error is fs.ErrNotExist if the bucket has no such pack, and io.EOF if the
	// pack is too short. Any other error says nothing of the pack.
	ReadPack(name pack.Name, b []byte, offset int64) error
}

// remotePack is a full pack in the bucket, with the hash that its entries must have.
type remotePack struct {
	pack.Object
	root    merkle.Hash // of its segment, from the node's own tree
	suspect atomic.Bool // a read of it has failed
}

// remotes lists the remote packs.
type remotes struct {
	bucket Bucket      // nil if there is none; it is set before anything is read
	used   atomic.Bool // there is one; the merges, which begin before that is known, ask this
	path   string
	cache  remoteCache
	spans  spanSet
	only   spanSet // the part of spans that no file on the disk holds

	mutex   sync.RWMutex
	address string                 // of the bucket that gave them back
	packs   map[uint64]*remotePack // by segment

	saving  sync.Mutex
	changed atomic.Bool // since the list was saved
}

// remoteAt returns the remote pack of a position, or nil.
func (a *archive) remoteAt(position uint64) *remotePack {
	a.remotes.mutex.RLock()
	defer a.remotes.mutex.RUnlock()
	return a.remotes.packs[a.segmentOf(position)]
}

// setRemote gives a segment a remote pack, or none.
func (a *archive) setRemote(segment uint64, p *remotePack) {
	r := &a.remotes
	a.change(segment, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if delete(r.packs, segment); p != nil {
			r.packs[segment] = p
		}
		r.spans.set(a.segment(segment), p != nil)
	})
}

// saveRemotes durably stores the list, if it has changed.
func (a *archive) saveRemotes() error {
	r := &a.remotes
	r.saving.Lock()
	defer r.saving.Unlock()
	if !r.changed.Swap(false) {
		return nil
	}
	r.mutex.RLock()
	b := entry.AppendUint(entry.AppendBytes([]byte{format}, r.address), uint64(len(r.packs)))
	for _, segment := range slices.Sorted(maps.Keys(r.packs)) {
		p := r.packs[segment]
		b = entry.AppendUint(append(append(entry.AppendUint(b, segment), p.root[:]...), p.Name.Hash[:]...), uint64(p.Size))
		b = entry.AppendBool(b, p.suspect.Load())
	}
	r.mutex.RUnlock()
	err := disk.ReplaceFile(a.fs, r.path, disk.Seal(b, 0, 0))
	if err != nil {
		r.changed.Store(true)
	}
	return a.fail(err)
}

// loadRemotes takes up those packs of the stored list that fit the tree. If the list is lost, their segments are holes
// until the packs have been read back again. A remote pack and one of the files may each be proved only by the other.
func (a *archive) loadRemotes(files []*file) error {
	sealed, err := disk.ReadFile(a.fs, a.remotes.path)
	if err != nil && !errors.Is(err, os.ErrNotExist) && !disk.Unreadable(err) {
		return err
	}
	data, _ := disk.Unseal(sealed, 0)
	r, listed, roots := entry.NewReader(data), map[Subtree]*remotePack{}, pack.Hashes{}
	version, address := r.Byte(), string(r.Bytes(math.MaxInt16))
	for i := r.Count(math.MaxInt32); i > 0 && r.Err() == nil; i-- {
		s := Subtree{Level: a.segmentHeight, Index: r.Below(math.MaxInt64 >> a.segmentHeight)}
		p := &remotePack{root: r.Hash()}
		p.Name, p.Size = pack.Name{First: s.First(), End: s.End(), Hash: r.Hash()}, int64(r.Below(math.MaxInt64))
		p.suspect.Store(r.Bool())
		listed[s], roots[s] = p, p.root
	}
	if version != format || r.Finish(remoteName) != nil {
		return nil
	}
	a.remotes.address = address
	claimed := maps.Clone(roots)
	for _, f := range files {
		hashes, _ := f.form.clues(a, f)
		maps.Copy(claimed, hashes)
	}
	a.learn(roots)
	a.learn(claimed)
	for _, s := range inOrder(roots) {
		if root, known := a.outline.get(s); known && root == roots[s] {
			a.setRemote(s.Index, listed[s])
		}
	}
	return a.admitAll(files)
}

// UseBucket names the member's bucket, or nil, before any other goroutine has the ledger. Remote packs that were read back
// from another bucket count no longer. A ledger that is never told keeps its remote packs, and cannot read them.
func (l *Ledger) UseBucket(b Bucket) {
	r, address := &l.archive.remotes, ""
	if r.bucket = b; b != nil {
		address = b.Address()
		r.used.Store(true)
	}
	if address != r.address && len(r.packs) > 0 {
		l.options.Log.Warn("the history's old packs are in a bucket that the settings no longer name, so the node gets them again", "bucket", r.address)
		for _, segment := range slices.Sorted(maps.Keys(r.packs)) {
			l.archive.setRemote(segment, nil)
		}
	}
	r.address = address
}

// TryBucket lets a stopped node's ledger read a bucket. Unlike UseBucket, it gives up no remote pack.
func (l *Ledger) TryBucket(b Bucket) { l.archive.remotes.bucket = b }

// Remote returns the positions of the remote packs, in ascending order. The result must not be changed.
func (l *Ledger) Remote() []Span { return l.archive.remotes.spans.list() }

// OnlyRemote returns the positions of the remote packs of which the disk has no whole copy. The result must not be changed.
func (l *Ledger) OnlyRemote() []Span { return l.archive.segmentsAround(l.archive.remotes.only.list()) }

// NotOnDisk returns the holes, and what no file holds of the remote packs.
func (l *Ledger) NotOnDisk() []Span {
	return union(l.archive.holes.list(), l.archive.remotes.only.list())
}

// RemoteAround returns what no file holds of the remote packs that reach into some spans.
func (l *Ledger) RemoteAround(spans []Span) []Span {
	only := l.archive.remotes.only.list()
	return without(only, without(only, l.archive.segmentsAround(spans)))
}

// segmentsAround widens some spans to whole segments.
func (a *archive) segmentsAround(spans []Span) []Span {
	var whole spanSet
	for _, s := range spans {
		whole.set(Span{a.segment(a.segmentOf(s.First)).First, a.segment(a.segmentOf(s.End - 1)).End}, true)
	}
	return whole.list()
}

// IsRemote tells whether a position lies in a remote pack.
func (l *Ledger) IsRemote(position uint64) bool { return l.archive.remotes.spans.has(position) }

// HasSuspectPack tells whether a read has failed of a remote pack that ends after a position, and the pack has yet to be read back again.
func (l *Ledger) HasSuspectPack(from uint64) bool {
	r := &l.archive.remotes
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, p := range r.packs {
		if p.Name.End > from && p.suspect.Load() {
			return true
		}
	}
	return false
}

// OnDisk returns the same ledger for callers that must not wait for a bucket. For them the remote packs are holes,
// though the ledger is still whole.
func (l *Ledger) OnDisk() *Ledger { return &Ledger{shared: l.shared, onDisk: true} }

// WaitingBy returns the same ledger for a caller that holds something which it must let go of while it waits for a bucket.
func (l *Ledger) WaitingBy(aside func(wait func())) *Ledger {
	return &Ledger{shared: l.shared, onDisk: l.onDisk, aside: aside}
}
