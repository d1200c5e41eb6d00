package audit

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Unanchored is the entries of an export that has lost its anchor. Nothing in it is checked, so it serves only a caller that replays them.
type Unanchored struct{ tiles *tiles }

// OpenUnanchored takes the export to end with the last bundle in its folder, even if a run had yet to name that.
func OpenUnanchored(dir string) (*Unanchored, error) {
	bundles, err := listBundles(dir)
	u := &Unanchored{&tiles{dir: dir}}
	for _, b := range bundles {
		u.tiles.size = max(u.tiles.size, b.end())
	}
	if err == nil && u.Size() == 0 {
		err = errors.New("it has no entries")
	}
	return u, err
}

// bundleFile is a bundle in an export's folder, named or only staged.
type bundleFile struct {
	tile
	file string // within that folder
}

func (b bundleFile) end() uint64 { return b.index*tileWidth + uint64(b.width) }

func listBundles(dir string) (bundles []bundleFile, err error) {
	const folder = "tile/entries"
	err = fs.WalkDir(os.DirFS(dir), folder, func(file string, found fs.DirEntry, err error) error {
		if err != nil || found.IsDir() {
			return err
		}
		path := strings.TrimSuffix(file, stagedSuffix)
		digits, width, partial := strings.Cut(strings.TrimPrefix(path, folder), ".p/")
		name := tile{level: bundleLevel, width: tileWidth}
		if name.index, _ = strconv.ParseUint(strings.NewReplacer("/", "", "x", "").Replace(digits), 10, 45); partial {
			name.width, _ = strconv.Atoi(width)
		}
		if name.width > 0 && name.path() == path {
			bundles = append(bundles, bundleFile{name, file})
		}
		return nil
	})
	return bundles, err
}

// Size returns the position after the last entry.
func (u *Unanchored) Size() uint64 { return u.tiles.size }

// From returns the entries from a position below Size to the end of its bundle, or as far as an interrupted run had written that.
func (u *Unanchored) From(position uint64) ([][]byte, error) {
	entries, err := u.tiles.bundle(position / tileWidth)
	if errors.Is(err, fs.ErrNotExist) {
		name := tileAt(bundleLevel, position/tileWidth, u.Size())
		staged, unread := readFile(filepath.Join(u.tiles.dir, name.path()+stagedSuffix), maxBundleSize)
		if entries, _ = splitBundle(staged, name.width); uint64(len(entries)) > position%tileWidth {
			err = nil
		} else if !errors.Is(unread, fs.ErrNotExist) {
			err = errors.Join(err, unread)
		}
	}
	if err != nil {
		return nil, err
	}
	return entries[position%tileWidth:], nil
}
