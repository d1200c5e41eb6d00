package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/ordered"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

const (
	fetchLength     = 2048 // entries in one call
	concurrentCalls = 4
	saveInterval    = 1 << 20 // entries that a crash may cost
)

// Progress is told now and then how many of a total of entries are done.
type Progress func(done, total uint64)

// Update brings the export in dir up to a node's newest checkpoint, or starts one. It checks all that
// the folder holds, and fetches only what is new, missing or damaged, also after an interruption. It
// returns the export, and how many entries it fetched.
func Update(ctx context.Context, dir string, id entry.ID, node Node, progress Progress) (export *Export, fetched uint64, err error) {
	return update(ctx, dir, id, node, progress, true)
}

// Extend is Update without the check, so it takes time only for what is new.
func Extend(ctx context.Context, dir string, id entry.ID, node Node, progress Progress) (export *Export, fetched uint64, err error) {
	return update(ctx, dir, id, node, progress, false)
}

func update(ctx context.Context, dir string, id entry.ID, node Node, progress Progress, check bool) (export *Export, fetched uint64, err error) {
	target, err := node.Newest(ctx)
	if err != nil {
		return nil, 0, err
	}
	trust, err := target.Verify(id)
	if err != nil {
		return nil, 0, err
	}
	unlock, err := lock(dir)
	if err != nil {
		return nil, 0, err
	}
	defer unlock()
	lost, err := node.Lost(ctx)
	if err != nil {
		return nil, 0, err
	}

	from := openTiles(dir, 0, merkle.RootOf(nil))
	var older *receipt.Anchor         // the node's, if it is not ahead of the folder
	recovered := trust.Order() != nil // since the folder's anchor
	if old, err := openToMend(dir, trust); err == nil {
		recovered = trust.Fingerprint() != old.Trust.Fingerprint()
		if from = old.tiles; target.Certificate.Size > from.size {
			if _, err = Join(ctx, id, node, old.Anchor, target); err != nil {
				err = errors.Join(err, endsInLoss(from.size, lost))
			}
		} else if err = Compatible(id, old.Anchor, target); err == nil {
			older = target
			target, trust = old.Anchor, old.Trust // publishing again finishes a run that crashed at its very end
		}
		if errors.Is(err, receipt.ErrVoid) {
			return nil, 0, fmt.Errorf("keep %s as evidence, and export into a new folder, since it ends past the base of a recovery: %w", dir, err)
		} else if err != nil {
			return nil, 0, err
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, 0, err
	} else if err := claim(dir); err != nil {
		return nil, 0, err
	}

	held, err := furthest(ctx, node, from, target.Certificate.Checkpoint, lost)
	if err != nil {
		return nil, 0, err
	}
	if !check && held.broken != nil {
		return nil, 0, needsCheck(dir, held.broken)
	}
	lacking, err := findGaps(ctx, node, lost, held, target.Certificate.Size, check)
	if err != nil {
		return nil, 0, err
	}
	givenUp := copies.Without(lacking.spans(), copies.Union(held.gaps.spans(), []copies.Span{{First: held.size, End: math.MaxUint64}}))
	if !check {
		err = lacking.write(dir)
	} else if held, fetched, err = mend(ctx, mender{held: held, lost: lost, gaps: lacking, givenUp: givenUp, node: node}, progress); err != nil {
		err = fmt.Errorf("mending the export in %s: %w", dir, err)
	}
	if err == nil && older != nil {
		err = (&Export{Anchor: target, Trust: trust, tiles: held}).Admits(older)
	}
	if err != nil {
		return nil, 0, err
	}
	w, err := resume(held)
	if err != nil {
		return nil, 0, needsCheck(dir, err)
	}
	w.flushed, w.gaps, w.lost = append(w.flushed, from.size), lacking, lost
	node = supplemented{node, held, slices.DeleteFunc(slices.Clone(lost), func(s copies.Span) bool { return s.End >= target.Certificate.Size })}
	first := w.tree.Size()
	for _, g := range lacking {
		if g.First < w.tree.Size() {
			continue
		}
		if err := fetch(ctx, w, node, g.First, progress); err != nil {
			return nil, 0, errors.Join(err, w.save())
		}
		w.skip(g)
		first += g.End - g.First
	}
	if err := fetch(ctx, w, node, target.Certificate.Size, progress); err != nil {
		return nil, 0, errors.Join(err, w.save())
	}
	if w.tree.Root() != target.Certificate.Root {
		err := fmt.Errorf("the entries from position %d on do not lead to the certified root: compare the nodes with 'tidewater monitor'", from.size)
		return nil, 0, errors.Join(err, w.writes.Wait(), files.WriteJSON(filepath.Join(dir, unfinishedFile), unfinished{}))
	}
	if err := w.publish(target, trust); err != nil {
		return nil, 0, err
	}
	if export, err = OpenUnder(dir, trust); err != nil {
		return nil, 0, err
	}
	if check || recovered {
		if err := export.setVoidBundlesAside(); err != nil {
			return nil, 0, fmt.Errorf("setting aside the void bundles of an earlier run: %w", err)
		}
	}
	export.GivenUp = givenUp
	return export, fetched + w.tree.Size() - first, nil
}

// openToMend is Open, and also takes a folder whose anchor is missing or damaged, if its checkpoint file is sound.
func openToMend(dir string, trust *receipt.Trust) (*Export, error) {
	export, err := OpenUnder(dir, trust)
	if err != nil {
		if anchor, noteErr := anchorFromNote(dir, trust); noteErr == nil {
			return openAt(dir, anchor, trust), nil
		}
	}
	return export, err
}

func needsCheck(dir string, damage error) error {
	return fmt.Errorf("the export in %s is damaged, and needs an export that checks it: %w", dir, damage)
}

// endsInLoss explains why an export cannot go on from a size that no node can prove to be of its history.
func endsInLoss(size uint64, lost []copies.Span) error {
	for _, span := range lost {
		if span.First < size && size < span.End {
			return fmt.Errorf("this export ends inside the lost %v, so nothing ties it to later entries: keep it, and export into a new folder", span)
		}
	}
	return nil
}

// lock makes a folder, and keeps other updates out of it. Of two at once, the one with the older checkpoint could
// publish last. The lock on a name reaches the other machines that use a share.
func lock(dir string) (unlock func(), err error) {
	if err := files.MakeSharedDir(dir); err != nil {
		return nil, err
	}
	name, err := files.LockName(filepath.Join(dir, unfinishedFile), 0o666)
	if err == nil {
		return name.Unlock, nil
	}
	if errors.Is(err, files.ErrLocked) {
		return nil, fmt.Errorf("another export into %s is running, so wait for it to end: %w", dir, err)
	}
	return nil, fmt.Errorf("an export needs a folder in which it can write and lock files: %w", err)
}

// claim marks a folder as an export's, unless it holds something else.
func claim(dir string) error {
	marker := filepath.Join(dir, unfinishedFile)
	if _, err := os.Stat(marker); err == nil {
		return nil
	}
	if others, err := os.ReadDir(dir); err != nil {
		return err
	} else if slices.ContainsFunc(others, func(e os.DirEntry) bool { return e.Name() != "lost+found" && !files.IsTemporary(e.Name()) }) {
		return fmt.Errorf("%s is neither empty nor an export: name a new folder", dir)
	}
	return files.WriteJSON(marker, unfinished{})
}

// fetch appends a node's entries until the writer has size of them.
func fetch(ctx context.Context, w *writer, node Node, size uint64, progress Progress) error {
	pages := ordered.Map(steps(w.tree.Size(), size, fetchLength), concurrentCalls, func(first uint64) batch {
		return fetchRun(ctx, node, first, min(first+fetchLength, size))
	})
	for page := range pages {
		for _, e := range page.entries {
			if w.append(e); w.tree.Size()%saveInterval == 0 {
				if err := w.save(); err != nil {
					return err
				}
			}
		}
		if page.err != nil {
			return page.err
		}
		progress(w.tree.Size(), size)
	}
	return nil
}

// fetchRun gets a node's entries from one position up to end.
func fetchRun(ctx context.Context, node Node, next, end uint64) (page batch) {
	for next < end && page.err == nil {
		var more [][]byte
		if more, page.err = node.Entries(ctx, next, int(end-next)); page.err == nil && len(more) == 0 {
			page.err = fmt.Errorf("no entry came for position %d: export again to continue", next)
		}
		page.entries, next = append(page.entries, more...), next+uint64(len(more))
	}
	return page
}
