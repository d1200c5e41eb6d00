package audit

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/merkle"
)

// adopt looks for unproved parts in their bundles' files of other sizes, which an earlier run or a backup has left.
// Those that it finds it writes into the present bundle, and takes out of the map.
func (t *tiles) adopt(unproved map[subtree]merkle.Hash) error {
	byBundle := map[uint64][]subtree{}
	for part := range unproved {
		if index := part.span().First / tileWidth; part.level <= tileHeight {
			byBundle[index] = append(byBundle[index], part)
		}
	}
	for index, parts := range byBundle {
		name := tileAt(bundleLevel, index, t.size)
		versions, err := t.versions(name)
		if err != nil {
			return err
		}
		own, damage := t.bundle(index)
		entries, adopted := make([][]byte, name.width), false
		copy(entries, own)
		for _, version := range versions {
			leaves := gaps(nil).leaves(0, version)
			for _, part := range parts {
				first, length := int(part.span().First%tileWidth), 1<<part.level
				if certain, lacking := unproved[part]; lacking && first+length <= min(len(version), name.width) && merkle.RootOf(leaves[first:][:length]) == certain {
					copy(entries[first:], version[first:][:length])
					delete(unproved, part)
					adopted = true
				}
			}
		}
		if adopted {
			if err := t.replaceBundle(name, entries, damage != nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// versions returns as many entries as can be read of each file that a bundle has.
func (t *tiles) versions(name tile) (all [][][]byte, err error) {
	full := filepath.Join(t.dir, name.full().path())
	paths := []string{full, full + stagedSuffix}
	partial, err := os.ReadDir(full + ".p")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range partial {
		paths = append(paths, filepath.Join(full+".p", file.Name()))
	}
	for _, path := range paths {
		content, err := readFile(path, maxBundleSize)
		if mayBeSound(err) {
			return nil, err
		}
		entries, _ := splitBundle(content, tileWidth)
		all = append(all, entries)
	}
	return all, nil
}

func (t *tiles) replaceBundle(name tile, entries [][]byte, damaged bool) error {
	if damaged {
		if err := t.keepDamaged(name); err != nil {
			return err
		}
	}
	path := filepath.Join(t.dir, name.path())
	if err := files.MakeSharedDir(filepath.Dir(path)); err != nil {
		return err
	}
	return files.Replace(path, joinBundle(entries), 0o644)
}
