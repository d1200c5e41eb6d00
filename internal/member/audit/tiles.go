// Package audit lets an auditor check a ledger with no trust in any node. It copies the ledger into
// a folder of C2SP tlog-tiles, replays such an export through the nodes' own rules, and compares
// checkpoints for signs of a fork.
package audit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"sync"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// A tile holds up to 256 hashes of every eighth level of the tree, and a bundle up to 256 entries.
const (
	tileHeight  = 8
	tileWidth   = 1 << tileHeight
	tileLevels  = 64 / tileHeight
	bundleLevel = -1
	hashSize    = len(merkle.Hash{})
)

// tile names a file of hashes or, at bundleLevel, of entries.
type tile struct {
	level int
	index uint64
	width int
}

// tileAt returns a tile as a tree of the given size has it.
func tileAt(level int, index, size uint64) tile {
	count := size >> (max(level, 0) * tileHeight)
	return tile{level, index, int(min(count-index*tileWidth, tileWidth))}
}

// lastTile returns the tile at the right edge of a level. It is never full, and may be empty.
func lastTile(level int, size uint64) tile {
	return tileAt(level, size>>(max(level, 0)*tileHeight)/tileWidth, size)
}

func (t tile) full() tile { return tile{t.level, t.index, tileWidth} }

func (t tile) path() string {
	level, name := strconv.Itoa(t.level), fmt.Sprintf("%03d", t.index%1000)
	if t.level == bundleLevel {
		level = "entries"
	}
	for rest := t.index / 1000; rest > 0; rest /= 1000 {
		name = fmt.Sprintf("x%03d/%s", rest%1000, name)
	}
	if t.width < tileWidth {
		name += ".p/" + strconv.Itoa(t.width)
	}
	return "tile/" + level + "/" + name
}

// tiles reads a tree from a folder. All hashes that it gives out have been checked against the
// root. It is safe for concurrent use.
type tiles struct {
	dir  string
	size uint64
	root merkle.Hash
	gaps gaps
	// edge holds each level's last tile. The root covers those directly, and a full tile through its parent.
	edge   [tileLevels][]merkle.Hash
	broken error // why edge cannot be used

	mutex  sync.Mutex
	recent map[tile][]merkle.Hash
}

const maxRecentTiles = 256

func openTiles(dir string, size uint64, root merkle.Hash) *tiles {
	t := &tiles{dir: dir, size: size, root: root}
	t.gaps, t.broken = readGaps(dir, size)
	for level := range t.edge {
		if last := lastTile(level, size); last.width > 0 && t.broken == nil {
			t.edge[level], t.broken = t.readHashes(last)
		}
	}
	if found, err := merkle.Root(t, size); err == nil && found != root {
		t.broken = errors.New("the tiles at the tree's right edge do not hash to the checkpoint's root")
	}
	return t
}

// read returns a tile's file. Once a later export has replaced a partial tile, it is the full one's.
func (t *tiles) read(name tile, limit int) (content []byte, width int, err error) {
	content, err = readFile(filepath.Join(t.dir, name.path()), limit)
	if errors.Is(err, fs.ErrNotExist) && name.width < tileWidth {
		if content, err := readFile(filepath.Join(t.dir, name.full().path()), limit); err == nil {
			return content, tileWidth, nil
		}
	}
	return content, name.width, err
}

func (t *tiles) readHashes(name tile) ([]merkle.Hash, error) {
	content, width, err := t.read(name, tileWidth*hashSize)
	if err != nil {
		return nil, err
	}
	if len(content) != width*hashSize {
		return nil, fmt.Errorf("%s has %d bytes, not %d", name.path(), len(content), width*hashSize)
	}
	hashes := make([]merkle.Hash, name.width)
	for i := range hashes {
		hashes[i] = merkle.Hash(content[i*hashSize:])
	}
	return hashes, nil
}

// hashes returns a tile that has been checked.
func (t *tiles) hashes(level int, index uint64) ([]merkle.Hash, error) {
	name := tileAt(level, index, t.size)
	if t.broken != nil || name.width < tileWidth {
		return t.edge[level], t.broken
	}
	t.mutex.Lock()
	hashes := t.recent[name]
	t.mutex.Unlock()
	if hashes != nil {
		return hashes, nil
	}
	parent, err := t.hashes(level+1, index/tileWidth)
	if err != nil {
		return nil, err
	}
	if hashes, err = t.readHashes(name); err != nil {
		return nil, err
	}
	if t.gaps.fold(subtree{(level + 1) * tileHeight, index}, hashes) != parent[index%tileWidth] {
		return nil, fmt.Errorf("%s does not lead to the checkpoint's root", name.path())
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.recent == nil || len(t.recent) >= maxRecentTiles {
		t.recent = map[tile][]merkle.Hash{}
	}
	t.recent[name] = hashes
	return hashes, nil
}

// Node implements merkle.Nodes.
func (t *tiles) Node(level int, index uint64) (merkle.Hash, error) {
	if index >= t.size>>level {
		return merkle.Hash{}, fmt.Errorf("a tree of size %d has no complete node %d at level %d", t.size, index, level)
	}
	name := subtree{level, index}
	if t.gaps.swallows(subtree{level + 1, index / 2}) {
		return merkle.Hash{}, t.gaps.lacks(name.span().First, name.span().End)
	}
	first := index << (level % tileHeight)
	hashes, err := t.hashes(level/tileHeight, first/tileWidth)
	if err != nil {
		return merkle.Hash{}, err
	}
	return t.gaps.fold(name, hashes[first%tileWidth:][:1<<(level%tileHeight)]), nil
}

// maxBundleSize has room for an entry too many, so that an audit can say where it was added.
const maxBundleSize = (tileWidth + 1) * (2 + entry.MaxSize)

// bundle returns a bundle's entries, unchecked. With an error come those that could be read.
func (t *tiles) bundle(index uint64) ([][]byte, error) {
	name := tileAt(bundleLevel, index, t.size)
	content, width, err := t.read(name, maxBundleSize)
	if err != nil {
		return nil, err
	}
	entries, err := splitBundle(content, width+1)
	if err == nil && len(entries) != width {
		err = fmt.Errorf("it should hold %d entries", width)
	}
	if err != nil {
		return entries, fmt.Errorf("%s: %w", name.path(), err)
	}
	return entries[:name.width], nil
}

func appendToBundle(bundle, e []byte) []byte {
	return append(binary.BigEndian.AppendUint16(bundle, uint16(len(e))), e...)
}

func joinBundle(entries [][]byte) (bundle []byte) {
	for _, e := range entries {
		bundle = appendToBundle(bundle, e)
	}
	return bundle
}

// splitBundle returns up to limit entries.
func splitBundle(bundle []byte, limit int) ([][]byte, error) {
	entries := make([][]byte, 0, limit)
	for len(bundle) > 0 && len(entries) < limit {
		if len(bundle) < 2 || len(bundle) < 2+int(binary.BigEndian.Uint16(bundle)) {
			return entries, errors.New("it ends in the middle of an entry")
		}
		end := 2 + int(binary.BigEndian.Uint16(bundle))
		entries, bundle = append(entries, bundle[2:end:end]), bundle[end:]
	}
	return entries, nil
}
