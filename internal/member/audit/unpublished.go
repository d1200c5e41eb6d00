package audit

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/merkle"
)

// This file deals with what an interrupted run has left past the export's end. No certificate vouches for those bundles,
// and a recovery may have made them void. But they may also be the only copy of what the nodes have lost since.

// furthest returns the tiles that an interrupted run saved if they are proved to lead to the target, and otherwise those published.
func furthest(ctx context.Context, node Node, published *tiles, target entry.Checkpoint, lost []copies.Span) (*tiles, error) {
	var saved unfinished
	err := files.ReadJSON(filepath.Join(published.dir, unfinishedFile), &saved)
	if useful := err == nil && published.size < saved.Size && saved.Size <= target.Size && endsInLoss(saved.Size, lost) == nil; !useful {
		return published, nil
	}
	var proof []merkle.Hash
	if saved.Size < target.Size {
		if proof, err = node.Consistency(ctx, saved.Size, target.Size); err != nil {
			return nil, err
		}
	}
	further := openTiles(published.dir, saved.Size, saved.Root)
	if further.broken == nil && merkle.CheckConsistency(saved.Size, saved.Root, target.Size, target.Root, proof) == nil {
		return further, nil
	}
	return published, nil
}

// salvageUnpublished is salvage for a range past the end of the export, which is about to reach size.
func (t *tiles) salvageUnpublished(lost gap, size uint64) (gaps, error) {
	ahead := &tiles{dir: t.dir, size: size}
	ahead.gaps, _ = readGaps(t.dir, size) // The tiles have their hashes too.
	s := ahead.search(lost, ahead.longestVersion)
	return s.lacking(), s.unread
}

// longestVersion returns the entries of the file that has most of a bundle, unchecked.
func (t *tiles) longestVersion(index uint64) ([][]byte, error) {
	versions, err := t.versions(tile{bundleLevel, index, tileWidth})
	if err != nil {
		return nil, err
	}
	return slices.MaxFunc(versions, func(a, b [][]byte) int { return len(a) - len(b) }), nil
}

// supplemented is a node whose lost entries come from a folder. It serves for those that salvageUnpublished has proved.
type supplemented struct {
	Node
	folder *tiles
	lost   []copies.Span
}

func (s supplemented) Entries(ctx context.Context, from uint64, limit int) ([][]byte, error) {
	i := slices.IndexFunc(s.lost, func(span copies.Span) bool { return from < span.End })
	if i < 0 {
		return s.Node.Entries(ctx, from, limit)
	} else if first := s.lost[i].First; from < first {
		return s.Node.Entries(ctx, from, int(min(uint64(limit), first-from)))
	}
	entries, err := s.folder.longestVersion(from / tileWidth)
	entries = entries[min(int(from%tileWidth), len(entries)):]
	return entries[:min(uint64(min(limit, len(entries))), s.lost[i].End-from)], err
}

// replaceOnlyCopy writes a bundle that has lost positions. It first sets aside each file in its way that has an entry which it lacks.
func replaceOnlyCopy(dir string, name tile, content []byte) error {
	path := filepath.Join(dir, name.path())
	staged := path + stagedSuffix
	next, _ := splitBundle(content, name.width)
	for _, path := range []string{path, staged} {
		old, err := readFile(path, maxBundleSize)
		if mayBeSound(err) {
			return err
		}
		entries, damage := splitBundle(old, len(next))
		if damage != nil || !slices.EqualFunc(entries, next[:len(entries)], func(was, is []byte) bool { return len(was) == 0 || bytes.Equal(was, is) }) {
			if err := setAside(dir, name, old); err != nil {
				return err
			}
		}
	}
	if err := stage(staged, content); err != nil { // and not over it
		return err
	}
	if err := os.Rename(staged+stagedSuffix, staged); err != nil {
		return err
	}
	return os.Rename(staged, path)
}
