package audit

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/ordered"
	"tidewater.example/tidewater/merkle"
)

var errOtherRoot = errors.New("the node's entries do not lead to its root: compare the nodes with 'tidewater monitor'")

// mend reads all of a folder's tiles, and replaces those that are missing or wrong. It fills in what is
// no longer in a gap. It returns the tiles opened afresh, and how many entries it had to fetch.
func mend(ctx context.Context, plan mender, progress Progress) (*tiles, uint64, error) {
	m := plan
	err := m.run(ctx, progress)
	if errors.Is(err, errOtherRoot) {
		// Some bundle was changed together with its hashes, so only the node can tell which.
		m = plan
		m.fetchAll = true
		err = m.run(ctx, progress)
	}
	if err == nil {
		err = m.gaps.write(m.held.dir)
	}
	return openTiles(m.held.dir, m.held.size, m.held.root), m.fetched, err
}

// mender builds the tree again from the bottom, and compares each tile with its file. It replaces none
// until the root has come out right.
type mender struct {
	held     *tiles
	lost     []copies.Span // no node has these, and findGaps has proved the folder's entries outside the gaps
	gaps     gaps
	givenUp  []copies.Span // the parts of the gaps that are new
	node     Node
	fetchAll bool

	open    [tileLevels][]merkle.Hash // each level's tile in the making
	staged  []string
	fetched uint64
}

// mended is what became of one bundle and the tile of its hashes.
type mended struct {
	leaves  []merkle.Hash
	root    merkle.Hash
	staged  []string
	fetched bool
	err     error
}

func (m *mender) run(ctx context.Context, progress Progress) error {
	err := m.rebuild(ctx, progress)
	if err == nil && len(m.givenUp) > 0 { // the tiles are about to lose hashes that only this file will have
		err = m.gaps.write(m.held.dir)
	}
	for _, path := range m.staged {
		if err != nil {
			_ = os.Remove(path + stagedSuffix)
		} else if err = os.Rename(path+stagedSuffix, path); err == nil {
			err = files.SyncDir(filepath.Dir(path))
		}
	}
	return err
}

func (m *mender) rebuild(ctx context.Context, progress Progress) error {
	size, done := m.held.size, uint64(0)
	work := func(first uint64) mended { return m.mendBundle(ctx, first/tileWidth) }
	for bundle := range ordered.Map(steps(0, size, tileWidth), 2*runtime.GOMAXPROCS(0), work) {
		if m.staged = append(m.staged, bundle.staged...); bundle.err != nil {
			return bundle.err
		}
		if done += uint64(len(bundle.leaves)); bundle.fetched {
			m.fetched += uint64(len(bundle.leaves))
		}
		if len(bundle.leaves) < tileWidth {
			m.open[0] = bundle.leaves
		} else if err := m.add(1, done, bundle.root); err != nil {
			return err
		}
		progress(done, size)
	}
	for level := 1; level < tileLevels; level++ {
		if err := m.compare(lastTile(level, size), m.open[level], &m.staged); err != nil {
			return err
		}
	}
	root, err := merkle.Root(&tiles{size: size, gaps: m.gaps, edge: m.open}, size)
	if err == nil && root != m.held.root {
		err = errOtherRoot
	}
	return err
}

// add appends to a level the hash of the subtree that ends at a size.
func (m *mender) add(level int, size uint64, hash merkle.Hash) error {
	hashes := append(m.open[level], hash)
	if m.open[level] = hashes; len(hashes) < tileWidth {
		return nil
	}
	m.open[level] = nil
	name := tile{level, lastTile(level, size).index - 1, tileWidth}
	if err := m.compare(name, hashes, &m.staged); err != nil {
		return err
	}
	return m.add(level+1, size, m.gaps.stored(subtree{(level + 1) * tileHeight, name.index}, hashes))
}

// mendBundle takes a bundle that agrees with its tile of hashes as sound, and otherwise asks the node.
func (m *mender) mendBundle(ctx context.Context, index uint64) (result mended) {
	name, hashesName := tileAt(bundleLevel, index, m.held.size), tileAt(0, index, m.held.size)
	first, whole := index*tileWidth, subtree{tileHeight, index}
	if m.gaps.swallows(whole) {
		return mended{leaves: make([]merkle.Hash, tileWidth), root: m.gaps.stored(whole, nil)}
	}
	entries, entriesErr := m.held.bundle(index)
	hashes, hashesErr := m.held.readHashes(hashesName)
	own := m.gaps.leaves(first, entries)
	if result.leaves, result.err = own, ctx.Err(); m.fetchAll || entriesErr != nil || hashesErr != nil || !slices.Equal(own, hashes) {
		run := m.fetchAround(ctx, first, first+uint64(name.width), entries)
		if result.leaves, result.fetched, result.err = m.gaps.leaves(first, run.entries), true, run.err; result.err != nil {
			return result
		}
		if entriesErr != nil || !slices.Equal(own, result.leaves) {
			result.err = errors.Join(m.keepRemains(name), m.stage(name, joinBundle(run.entries), &result.staged))
		}
		result.err = errors.Join(result.err, m.compare(hashesName, result.leaves, &result.staged))
	}
	if name.width == tileWidth {
		result.root = m.gaps.fold(whole, result.leaves)
	}
	return result
}

// keepRemains copies a bundle that is about to be replaced, if it should hold entries that are given up. One wrong
// length hides all the entries after it, and a person may yet get them out.
func (m *mender) keepRemains(name tile) error {
	if !(subtree{tileHeight, name.index}).meets(m.givenUp) {
		return nil
	}
	return m.held.keepDamaged(name)
}

func (t *tiles) keepDamaged(name tile) error {
	content, _, err := t.read(name, maxBundleSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return setAside(t.dir, name, content)
}

func setAside(dir string, name tile, content []byte) error {
	return files.Replace(filepath.Join(dir, fmt.Sprintf("damaged-bundle-%d-%.4x", name.index, sha256.Sum256(content))), content, 0o644)
}

// fetchAround is fetchRun, but keeps what the folder has of lost entries.
func (m *mender) fetchAround(ctx context.Context, first, end uint64, own [][]byte) batch {
	all := batch{entries: make([][]byte, end-first)}
	copy(all.entries, own)
	for _, held := range copies.Without([]copies.Span{{First: first, End: end}}, m.lost) {
		run := fetchRun(ctx, m.node, held.First, held.End)
		if run.err != nil {
			return run
		}
		copy(all.entries[held.First-first:], run.entries)
	}
	return all
}

// compare stages a tile of hashes unless its file holds just those.
func (m *mender) compare(name tile, hashes []merkle.Hash, staged *[]string) error {
	if held, err := m.held.readHashes(name); name.width == 0 || m.gaps.swallowsTile(name) || err == nil && slices.Equal(held, hashes) {
		return nil
	}
	var content []byte
	for _, hash := range hashes {
		content = append(content, hash[:]...)
	}
	return m.stage(name, content, staged)
}

func (m *mender) stage(name tile, content []byte, staged *[]string) error {
	path := filepath.Join(m.held.dir, name.path())
	*staged = append(*staged, path)
	return stage(path, content)
}
