package audit

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/receipt"
)

// A recovery takes any bundle past an export's anchor for a sign that its last run was interrupted. So a run that has ended well
// moves those that are of another history. It cannot move them all, since its node may be behind that of an interrupted run.

// voidFolder has those bundles. They are kept as evidence.
const voidFolder = "void"

// setVoidBundlesAside moves the last bundles past the anchor, if one of them is shown to be void and none seems to stand.
func (e *Export) setVoidBundlesAside() error {
	bundles, err := listBundles(e.tiles.dir)
	if bundles = slices.DeleteFunc(bundles, func(b bundleFile) bool { return b.end() <= e.Size() }); err != nil || len(bundles) == 0 {
		return err
	}
	last, err := e.Entries(e.Size()-1, e.Size())
	if err != nil {
		return err
	}
	// The nearest may be the only evidence, so it goes last.
	slices.SortFunc(bundles, func(a, b bundleFile) int { return cmp.Compare(b.end(), a.end()) })
	var names []string
	void := false
	for _, b := range bundles {
		content, err := readFile(filepath.Join(e.tiles.dir, b.file), maxBundleSize)
		if mayBeSound(err) {
			return nil // What cannot be read stays, and a plan says so.
		}
		standing := e.judgeLeftover(b, content, last[0])
		if standing == receipt.Stands {
			break
		}
		void = void || standing == receipt.IsVoid
		names = append(names, fmt.Sprintf("bundle-%d-%.4x", b.index, sha256.Sum256(content)))
	}
	if !void {
		return nil
	}
	aside := filepath.Join(e.tiles.dir, voidFolder)
	if err := files.MakeSharedDir(aside); err != nil {
		return err
	}
	for i, name := range names {
		if err := os.Rename(filepath.Join(e.tiles.dir, bundles[i].file), filepath.Join(aside, name)); err != nil {
			return err
		}
	}
	return files.SyncDir(aside)
}

// judgeLeftover compares a bundle with the export's last entry. That is a root entry, so it stands for the whole history.
// A bundle that lies further on shows only its dates, and ledger time never goes back.
func (e *Export) judgeLeftover(b bundleFile, content, last []byte) receipt.Standing {
	entries, _ := splitBundle(content, b.width)
	if place := (e.Size() - 1) % tileWidth; b.index == (e.Size()-1)/tileWidth && place < uint64(len(entries)) {
		if bytes.Equal(entries[place], last) {
			return receipt.Stands
		}
		return receipt.IsVoid
	}
	standing := receipt.CannotTell
	end, err := entry.ParseRoot(last)
	for i := 0; err == nil && i < len(entries); i++ {
		if root, err := entry.ParseRoot(entries[i]); err == nil && root.Time > end.Time {
			return receipt.Stands
		} else if err == nil && root.Time < end.Time {
			standing = receipt.IsVoid
		}
	}
	return standing
}
