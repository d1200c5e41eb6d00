package audit

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// concurrentWrites hides the wait for each small file's sync.
const concurrentWrites = 16

// writer appends entries to an export. No file names a size until all tiles for it are synced, so a
// crash leaves the export as it was when last published, and at worst some work to do again.
type writer struct {
	dir     string
	tree    *merkle.Edge
	hashes  [tileLevels][]byte // each level's last tile
	bundle  []byte
	flushed []uint64 // sizes whose partial tiles may be on disk
	gaps    gaps
	lost    []copies.Span // by the nodes
	folders map[string]bool
	writes  errgroup.Group
}

// resume returns a writer that continues from a size whose tiles are in the folder.
func resume(from *tiles) (*writer, error) {
	w := &writer{dir: from.dir, flushed: []uint64{from.size}, folders: map[string]bool{}}
	w.writes.SetLimit(concurrentWrites)
	var err error
	if w.tree, err = merkle.EdgeAt(from, from.size); err != nil {
		return nil, err
	}
	for level, hashes := range from.edge {
		for _, hash := range hashes {
			w.hashes[level] = append(w.hashes[level], hash[:]...)
		}
	}
	if last := lastTile(bundleLevel, from.size); last.width > 0 {
		entries, err := from.bundle(last.index)
		if err != nil {
			return nil, err
		}
		for i, e := range entries {
			if !from.gaps.has(last.index*tileWidth+uint64(i)) && merkle.LeafHash(e) != from.edge[0][i] {
				return nil, fmt.Errorf("%s does not match its hashes", last.path())
			}
			w.bundle = appendToBundle(w.bundle, e)
		}
	}
	return w, nil
}

func (w *writer) append(e []byte) {
	w.bundle = appendToBundle(w.bundle, e)
	w.tree.AppendVisiting(merkle.LeafHash(e), w.addHash)
	w.endBundle()
}

// skip passes over a gap that begins at the present size.
func (w *writer) skip(g gap) {
	for i, s := range subtrees(g.Span) {
		// Of the levels below the subtree, only one has tiles that are not wholly inside it.
		places := 1 << (s.level % tileHeight)
		if level := s.level / tileHeight; places > 1 {
			for place := range uint64(places) {
				node := subtree{level * tileHeight, s.index*uint64(places) + place}
				w.addHash(node.level, node.index, g.stored(node))
			}
		}
		w.tree.AppendSubtree(s.level, g.Hashes[i], w.addHash)
		if s.level < tileHeight {
			w.bundle = append(w.bundle, make([]byte, 2*places)...)
			w.endBundle()
		}
	}
}

func (w *writer) addHash(level int, index uint64, hash merkle.Hash) {
	if level%tileHeight != 0 {
		return
	}
	level /= tileHeight
	w.hashes[level] = append(w.hashes[level], hash[:]...)
	if index%tileWidth == tileWidth-1 {
		w.write(tile{level, index / tileWidth, tileWidth}, w.hashes[level])
		w.hashes[level] = make([]byte, 0, tileWidth*hashSize)
	}
}

func (w *writer) endBundle() {
	if size := w.tree.Size(); size%tileWidth == 0 {
		w.write(tile{bundleLevel, size/tileWidth - 1, tileWidth}, w.bundle)
		w.bundle = make([]byte, 0, len(w.bundle)*5/4)
	}
}

// write stores a tile in the background. flush reports a failure. A tile gets its name only once it is
// whole, since clients may ask for a full tile before any checkpoint needs it, and cache it for ever.
func (w *writer) write(name tile, content []byte) {
	for path := name.path(); path != "."; path = filepath.Dir(path) {
		w.folders[filepath.Dir(path)] = true
	}
	w.writes.Go(func() error {
		if name.level == bundleLevel && (subtree{tileHeight, name.index}).meets(w.lost) {
			return replaceOnlyCopy(w.dir, name, content)
		}
		path := filepath.Join(w.dir, name.path())
		if err := stage(path, content); err != nil {
			return err
		}
		return os.Rename(path+stagedSuffix, path)
	})
}

// stagedSuffix marks a tile that may not be whole or right. What a crash leaves, the next run overwrites.
const stagedSuffix = ".new"

// stage syncs a tile's content beside its path, and reads it back: the partial or damaged tile that it replaces may
// have the only other copy of some entries.
func stage(path string, content []byte) error {
	if err := files.MakeSharedDir(filepath.Dir(path)); err != nil {
		return err
	}
	return files.WriteChecked(path+stagedSuffix, content)
}

// flush makes all tiles of the present size durable.
func (w *writer) flush() error {
	for level := bundleLevel; level < tileLevels; level++ {
		content := w.bundle
		if level != bundleLevel {
			content = w.hashes[level]
		}
		// A tile that an earlier size shares is on disk, and may be published.
		name := lastTile(level, w.tree.Size())
		if name.width > 0 && !slices.ContainsFunc(w.flushed, func(size uint64) bool { return lastTile(level, size) == name }) {
			w.write(name, content)
		}
	}
	if err := w.writes.Wait(); err != nil {
		return err
	}
	for folder := range w.folders {
		if err := files.SyncDir(filepath.Join(w.dir, folder)); err != nil {
			return err
		}
	}
	clear(w.folders)
	w.flushed = append(w.flushed, w.tree.Size())
	return nil
}

// unfinished is how far an export that has not been published has got.
type unfinished struct {
	Size uint64      `json:"size"`
	Root merkle.Hash `json:"root"`
}

// save lets a later run continue from here.
func (w *writer) save() error {
	if err := w.flush(); err != nil {
		return err
	}
	return files.WriteJSON(filepath.Join(w.dir, unfinishedFile), unfinished{w.tree.Size(), w.tree.Root()})
}

// publish makes the export one of the anchor's checkpoint, which must be that of the entries appended.
func (w *writer) publish(anchor *receipt.Anchor, trust *receipt.Trust) error {
	note, err := trust.Note(anchor.Certificate)
	if err != nil {
		return err
	}
	if err := w.flush(); err != nil {
		return err
	}
	for _, file := range []struct {
		name    string
		content []byte
	}{{AnchorFile, anchor.Marshal()}, {verifiersFile, verifiers(trust, anchor.Certificate)}, {checkpointFile, note}} {
		if err := files.Replace(filepath.Join(w.dir, file.name), file.content, 0o644); err != nil {
			return err
		}
	}
	err = os.RemoveAll(filepath.Join(w.dir, unfinishedFile))
	for _, size := range w.flushed {
		for level := bundleLevel; level < tileLevels; level++ {
			old := lastTile(level, size)
			if _, lacks := w.gaps.within(subtree{tileHeight, old.index}.span()); lacks && level == bundleLevel {
				continue // a shorter bundle may have what the full one lacks
			}
			if old.index < lastTile(level, w.tree.Size()).index {
				err = errors.Join(err, os.RemoveAll(filepath.Join(w.dir, old.full().path()+".p")))
			}
		}
	}
	return err
}

// verifiers lists the keys of the sets that a checked certificate names.
func verifiers(trust *receipt.Trust, c *entry.Certificate) []byte {
	var lines []string
	for _, set := range trust.Sets() {
		if set.Number == c.Set || c.Joint && set.Number == c.Set+1 {
			for _, voter := range set.Voters {
				lines = append(lines, receipt.VerifierKey(voter)+"\n")
			}
		}
	}
	slices.Sort(lines)
	return []byte(strings.Join(slices.Compact(lines), ""))
}
