package ledger

import (
	"bytes"
	"crypto/sha256"
	"io/fs"
	"os"
	"slices"
	"sync"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// A start reads a page of each pack to see that it fits the tree, which would take half a minute for ten years' packs. So the node
// notes a fingerprint of each old pack that has fitted, and a start reads only those whose fingerprint has changed. That is the
// test which an inspection makes while the node runs. Every page is still compared with the tree whenever it is read.

const (
	// fittedName is the file beside the base that has the fingerprints, each at the place of its segment. It needs neither
	// checksum nor sync, since a wrong one only makes the start read that pack.
	fittedName = "fitted"
	// alwaysRead is how many of the newest segments have no fingerprint.
	alwaysRead = 256
	// statsAtOnce is for a disk that has yet to read the files' sizes.
	statsAtOnce = 16
)

type fingerprint [16]byte

// fingerprintOf covers a pack's name, the ledger's root at its end, and all that says whether the file has changed or may be opened.
func fingerprintOf(name string, root merkle.Hash, info fs.FileInfo) fingerprint {
	b := append(append(make([]byte, 0, 256), name...), root[:]...)
	user, group := disk.Owner(info)
	for _, n := range [...]uint64{uint64(info.Size()), uint64(info.ModTime().UnixNano()), uint64(info.Mode()), user, group, ownUser} {
		b = entry.AppendUint(b, n)
	}
	sum := sha256.Sum256(b)
	return fingerprint(sum[:])
}

var ownUser = uint64(os.Geteuid())

func (a *archive) fittedPath() string { return a.fs.PathJoin(a.fs.PathDir(a.dir), fittedName) }

func fingerprintOffset(segment uint64) int64 { return int64(segment) * int64(len(fingerprint{})) }

// isOldPack tells whether a file is one that can have a fingerprint.
func (a *archive) isOldPack(f *file) bool {
	segment := a.segmentOf(f.span.First)
	return f.isPack() && f.span == a.segment(segment) && segment+alwaysRead < a.segments()
}

// noteFitted writes the fingerprints that some segments lack. It leaves out those that it fails at, until the next start.
func (a *archive) noteFitted(segments []uint64) {
	prints := map[uint64]fingerprint{}
	for _, segment := range segments {
		for _, f := range a.catalog.list(segment) {
			if a.isOldPack(f) && f.isSoundPack() && !f.suspect.Load() && !f.noted.Swap(true) {
				if info, unchanged := a.reopen(f); unchanged {
					prints[segment] = fingerprintOf(f.name, f.form.(*packForm).summary.Load().root, info)
				}
			}
		}
	}
	if len(prints) == 0 {
		return
	}
	if fitted, err := disk.OpenOrRenew(a.fs, a.fittedPath()); err == nil {
		defer fitted.Close()
		for segment, sum := range prints {
			_ = disk.WriteAt(fitted, sum[:], fingerprintOffset(segment))
		}
	}
}

// reopen tells whether a file can still be opened, and is as the catalog knows it.
func (a *archive) reopen(f *file) (info fs.FileInfo, unchanged bool) {
	opened, err := a.fs.Open(f.path)
	if err != nil {
		return nil, false
	}
	defer opened.Close()
	a.naming.Lock()
	defer a.naming.Unlock()
	info, err = a.fs.Stat(f.path)
	return info, err == nil && info.Size() == f.size && info.ModTime().Equal(f.modified) && !f.suspect.Load()
}

// sighting is a name in the archive's folder at a start. It has a file if that is an old pack, and in no hole.
type sighting struct {
	name string
	file *file
	info fs.FileInfo
}

// sight lists the folder, and looks up the old packs in it. It needs no hashes.
func (a *archive) sight() ([]sighting, error) {
	names, err := a.names()
	seen := make([]sighting, len(names))
	for i, name := range names {
		seen[i].name = name
	}
	a.withEachSighting(seen, func(s *sighting) {
		if f := a.parseName(s.name); f != nil && a.isOldPack(f) && len(a.holes.within(f.span)) == 0 {
			if info, err := a.fs.Stat(f.path); err == nil {
				s.file, s.info = f, info
			}
		}
	})
	return seen, err
}

func (a *archive) hasOldPacks() bool { return a.segments() > alwaysRead }

// withEachSighting works on all of them side by side, unless none can be of an old pack.
func (a *archive) withEachSighting(seen []sighting, work func(*sighting)) {
	if !a.hasOldPacks() {
		return
	}
	var working sync.WaitGroup
	for some := range slices.Chunk(seen, len(seen)/statsAtOnce+1) {
		working.Go(func() {
			for i := range some {
				work(&some[i])
			}
		})
	}
	working.Wait()
}

// admitUnchanged serves, at a start, the packs that have their fingerprints. It returns the other names.
func (a *archive) admitUnchanged(seen []sighting) (others []string) {
	var prints []byte
	if a.hasOldPacks() {
		prints, _ = disk.ReadFile(a.fs, a.fittedPath()) // Without them it reads every pack.
	}
	a.withEachSighting(seen, func(s *sighting) {
		if s.file != nil {
			a.serveIfUnchanged(s.file, s.info, prints)
		}
	})
	a.catalog.named, a.catalog.bySegment = make(map[string]*file, len(seen)), make(map[uint64][]*file, len(seen))
	for _, s := range seen {
		if f := s.file; f == nil || !f.served.Load() {
			others = append(others, s.name)
		} else {
			a.change(a.segmentOf(f.span.First), func() { a.enter(f) })
		}
	}
	return others
}

func (a *archive) serveIfUnchanged(f *file, info fs.FileInfo, prints []byte) {
	_, proved := a.outline.get(pack.Subtree{Level: a.segmentHeight, Index: a.segmentOf(f.span.First)})
	root, unknown := merkle.Root(a, f.span.End)
	if !proved || unknown != nil {
		return
	}
	sum := fingerprintOf(f.name, root, info)
	if !bytes.HasPrefix(prints[min(fingerprintOffset(a.segmentOf(f.span.First)), int64(len(prints))):], sum[:]) {
		return
	}
	f.size, f.modified = info.Size(), info.ModTime()
	f.form.(*packForm).summary.Store(&summary{root: root})
	f.served.Store(true)
	f.noted.Store(true)
}
