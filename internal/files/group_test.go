package files

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func replaceIn(g *Group, path, content string) error {
	return g.Replace(func() (*Name, []byte, error) {
		for {
			if name, err := LockName(path, 0o600); !errors.Is(err, ErrLocked) {
				return name, []byte(content), err
			}
			time.Sleep(time.Millisecond)
		}
	})
}

// A power cut may keep a new name at any time, so its content must be synced first. It may lose any name whose folder is not synced.
func TestAGroupNamesOnlyWhatIsSyncedAndReturnsOnlyWhatIsDurable(t *testing.T) {
	dir, other, g := t.TempDir(), t.TempDir(), NewGroup()
	if err := errors.Join(os.WriteFile(filepath.Join(other, "7"), nil, 0o600), os.Symlink(filepath.Join(other, "7"), filepath.Join(dir, "7"))); err != nil {
		t.Fatal(err)
	}
	var synced, durable sync.Map // by content, which is also the file's name
	g.syncFile = func(f *os.File) error {
		content, err := os.ReadFile(f.Name()) // which fails if it has been renamed
		synced.Store(string(content), true)
		return err
	}
	g.syncFolder = func(folder string) error {
		entries, err := os.ReadDir(folder)
		for _, e := range entries {
			if _, ok := synced.Load(e.Name()); ok && e.Type().IsRegular() {
				durable.Store(e.Name(), true)
			}
		}
		return err
	}
	var callers sync.WaitGroup
	for i := range 200 {
		callers.Go(func() {
			name := fmt.Sprint(i % 150) // so some wait for another's lock
			err := replaceIn(g, filepath.Join(dir, name), name)
			content, _ := os.ReadFile(filepath.Join(dir, name))
			if _, ok := durable.Load(name); err != nil || !ok || string(content) != name {
				t.Errorf("file %s holds %q, and is durable: %v; %v", name, content, ok, err)
			}
		})
	}
	callers.Wait()
	if left, _ := os.ReadDir(dir); len(left) != 150 {
		t.Errorf("the folder has %d files", len(left))
	}
}

func TestAFileThatCannotBeSyncedKeepsItsOldContentAndFailsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, g, full, disk := t.TempDir(), NewGroup(), errors.New("no space"), make(chan struct{})
		if err := Replace(filepath.Join(dir, "7"), []byte("old"), 0o600); err != nil {
			t.Fatal(err)
		}
		g.syncFile = func(f *os.File) error {
			<-disk
			if content, _ := os.ReadFile(f.Name()); string(content) == "7" {
				return full
			}
			return nil
		}
		folderSyncs := make(chan string, 40)
		g.syncFolder = func(folder string) error { folderSyncs <- folder; return nil }
		for i := range 40 {
			go func() {
				name := fmt.Sprint(i)
				err := replaceIn(g, filepath.Join(dir, name), name)
				content, _ := os.ReadFile(filepath.Join(dir, name))
				if i == 7 && (!errors.Is(err, full) || string(content) != "old") || i != 7 && (err != nil || string(content) != name) {
					t.Errorf("file %s holds %q: %v", name, content, err)
				}
			}()
		}
		synctest.Wait()
		close(disk)
		synctest.Wait()
		if left, _ := os.ReadDir(dir); len(left) != 40 || len(folderSyncs) > 2 {
			t.Errorf("the folder has %d files, and was synced %d times for two rounds", len(left), len(folderSyncs))
		}
		g.syncFolder = func(string) error { return full }
		if err := replaceIn(g, filepath.Join(dir, "8"), "8"); !errors.Is(err, full) {
			t.Errorf("a folder that cannot be synced gave %v", err)
		}
	})
}
