package founding

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
)

// unfinishedFile is made before any key, and its rename to the card ends the making of a folder. So while it is there,
// no card names the folder's keys, and the next try may replace them. Keys without it are never touched.
const unfinishedFile = "card.unfinished"

// identity is the files that make a new folder a member's, an auditor's or a node's.
var identity = []string{"profile.json", "node.json", "governance-0.key", "writer-0.key", "writer-1.key", "signing.key", "tls.key"}

// makeFolder has fill write new keys and settings into a folder, and adds their card. If it fails or is killed at any
// point, it has either finished or can be called again. what is "profile" or "node".
func makeFolder(dir, what string, fill func() (Card, error)) (Card, error) {
	path := filepath.Join(dir, unfinishedFile)
	if err := errors.Join(files.MakeDir(dir), checkUnused(dir, what)); err != nil {
		return Card{}, err
	}
	mark, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644) //nolint:gosec // It becomes the card, which is public.
	if err != nil {
		return Card{}, err
	}
	defer mark.Close() // Its sync has reported any error.
	unlock, err := files.Lock(mark)
	if err != nil {
		return Card{}, fmt.Errorf("is another program making that folder? %w", err)
	}
	defer unlock()
	if err := checkUnused(dir, what); err != nil { // Another program has finished meanwhile.
		_ = os.Remove(path)
		return Card{}, err
	}
	if err := errors.Join(mark.Truncate(0), clearUnfinished(dir)); err != nil {
		return Card{}, err
	}
	card, err := fill()
	if err != nil {
		return Card{}, err
	}
	_, err = mark.Write(governance.MarshalFile(card))
	_ = mark.Chmod(0o644) // This only undoes the umask, and some shares have no modes.
	if err := errors.Join(err, mark.Sync()); err != nil {
		return Card{}, err
	}
	if err := os.Rename(path, filepath.Join(dir, CardFile)); err != nil {
		return Card{}, err
	}
	return card, files.SyncDir(dir)
}

// checkUnused returns an error if a folder has a card, or keys or settings that are not those of an unfinished try.
func checkUnused(dir, what string) error {
	entries, err := os.ReadDir(dir)
	unfinished := slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == unfinishedFile })
	for _, e := range entries {
		name := e.Name()
		used, _ := filepath.Match("writer-*.key", name) // 'key add' makes a profile that has no card.
		if slices.Contains(identity, name) {
			used = !unfinished
		}
		if used || name == CardFile {
			return fmt.Errorf("%s holds a %s already, or some other keys: it has %s", dir, what, name)
		}
	}
	return err
}

// clearUnfinished removes what an earlier try has left. Its sync makes the mark durable too.
func clearUnfinished(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if slices.Contains(identity, e.Name()) || files.IsTemporary(e.Name()) {
			err = errors.Join(err, os.Remove(filepath.Join(dir, e.Name())))
		}
	}
	return errors.Join(err, files.SyncDir(dir))
}
