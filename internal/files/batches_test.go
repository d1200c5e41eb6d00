package files

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

// batchOf returns files that hold their own names.
func batchOf(names ...string) (batch []File) {
	for _, name := range names {
		batch = append(batch, File{name, []byte(name)})
	}
	return batch
}

func contentsOf(dir string) string {
	entries, _ := os.ReadDir(dir)
	var all []string
	for _, e := range entries {
		content, _ := os.ReadFile(filepath.Join(dir, e.Name()))
		all = append(all, e.Name()+"="+string(content))
	}
	return fmt.Sprint(all)
}

// A power cut may keep a new name at any time, so its content must be synced first. It may lose any name until its folder is synced.
func TestABatchNamesOnlyWhatIsSyncedAndThenSyncsTheFolder(t *testing.T) {
	dir := t.TempDir()
	b := NewBatches(dir)
	var synced sync.Map
	b.syncFile = func(f *os.File) error {
		content, err := os.ReadFile(f.Name())
		if _, err := os.Lstat(filepath.Join(dir, string(content))); err == nil {
			t.Errorf("%q has its name before its sync", content)
		}
		synced.Store(string(content), true)
		return err
	}
	var durable []string
	b.syncFolder = func(folder string) error { durable = append(durable, contentsOf(folder)); return nil }
	created := b.Create(batchOf("a", "b", "c"))
	if slices.Contains(created, false) || !slices.Equal(durable, []string{"[.new-batches= a=a b=b c=c]"}) {
		t.Errorf("it created %v, and synced the folder with %v", created, durable)
	}
	for _, name := range []string{"a", "b", "c"} {
		info, err := os.Stat(filepath.Join(dir, name))
		if _, ok := synced.Load(name); !ok || err != nil || info.Mode() != 0o600 {
			t.Errorf("%s is synced: %v; %v, %v", name, ok, info, err)
		}
	}
	b.syncFolder = func(string) error { return errors.New("the disk has failed") }
	if b.Create(batchOf("d"))[0] {
		t.Error("a name that may be lost counts as created")
	}
}

func TestALargeBatchSyncsItsFileSystemOrElseEachFile(t *testing.T) {
	var names []string
	for i := range manyFiles {
		names = append(names, fmt.Sprint(i))
	}
	for failure, want := range map[error]int32{nil: 0, errors.ErrUnsupported: manyFiles} {
		dir := t.TempDir()
		b := NewBatches(dir)
		var each atomic.Int32
		var written, named []os.DirEntry
		b.syncFile = func(*os.File) error { each.Add(1); return nil }
		b.syncFileSystem = func(own string) error {
			written, _ = os.ReadDir(own)
			named, _ = os.ReadDir(dir)
			return failure
		}
		if created := b.Create(batchOf(names...)); slices.Contains(created, false) || each.Load() != want || len(written) != manyFiles || len(named) != 1 {
			t.Errorf("%v: %d files were written and %d named at the sync, and %d were synced alone", failure, len(written), len(named)-1, each.Load())
		}
	}
}

func TestABatchReplacesNothingAndLeavesNothingElse(t *testing.T) {
	dir := t.TempDir()
	killed := filepath.Join(dir, ".new-batches", "of a killed program")
	err := errors.Join(os.MkdirAll(killed, 0o700), os.WriteFile(filepath.Join(killed, "0"), nil, 0o600),
		os.WriteFile(filepath.Join(dir, "taken"), []byte("old"), 0o600), os.Symlink("nowhere", filepath.Join(dir, "link")))
	holder, lockErr := LockName(filepath.Join(dir, "locked"), 0o600)
	if err := errors.Join(err, lockErr); err != nil {
		t.Fatal(err)
	}
	b := NewBatches(dir)
	b.syncFile = func(f *os.File) error {
		if content, _ := os.ReadFile(f.Name()); string(content) == "unsynced" {
			return errors.New("no space")
		}
		return nil
	}
	created := b.Create(batchOf("taken", "link", "locked", "unsynced", "new", "new"))
	if err := holder.Replace([]byte("the holder's")); err != nil {
		t.Fatal(err)
	}
	b.Close()
	if left := contentsOf(dir); fmt.Sprint(created) != "[false false false false true false]" || left != "[link= locked=the holder's new=new taken=old]" {
		t.Errorf("it created %v, and left %s", created, left)
	}
}

func TestAFileThatALocksHolderHasReplacedUnseenIsContested(t *testing.T) {
	s := &staged{path: filepath.Join(t.TempDir(), "name"), temp: filepath.Join(t.TempDir(), "0")}
	holder, err := LockName(s.path, 0o600)
	s.write([]byte("mine"))
	if err := errors.Join(err, s.err, s.file.Close(), os.Link(s.temp, s.path), holder.Replace([]byte("the holder's"))); err != nil {
		t.Fatal(err)
	}
	if s.isUncontested() {
		t.Error("a file that is lost counts as created")
	}
}
