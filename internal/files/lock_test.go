package files

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"tidewater.example/tidewater/internal/lab/effort"
)

func TestALockKeepsOthersOutUntilItIsReleased(t *testing.T) {
	dir := t.TempDir()
	long := filepath.Join(dir, strings.Repeat("x", 255))
	for name, lock := range map[string]func() (func(), error){
		"folder": func() (func(), error) { return LockDir(dir) },
		"name": func() (func(), error) {
			name, err := LockName(long, 0o600)
			return name.Unlock, err
		},
	} {
		for range 2 {
			unlock, err := lock()
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			if _, err := lock(); !errors.Is(err, ErrLocked) {
				t.Errorf("%s: a second lock gave %v", name, err)
			}
			unlock()
		}
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("the locks left %v", left)
	}
}

func TestChangesUnderTheLockOfANameAllCount(t *testing.T) {
	effort.Medium(t)
	const programs, changes = 4, 25
	dir := t.TempDir()
	names := []string{filepath.Join(dir, "count"), filepath.Join(dir, "link")}
	if err := errors.Join(os.WriteFile(names[0], []byte("0"), 0o600), os.Symlink("count", names[1])); err != nil {
		t.Fatal(err)
	}
	increment := func(path string) error {
		name, err := LockName(path, 0o600)
		for errors.Is(err, ErrLocked) {
			name, err = LockName(path, 0o600)
		}
		if err != nil {
			return err
		}
		defer name.Unlock()
		text, err := os.ReadFile(path)
		count, _ := strconv.Atoi(string(text))
		return errors.Join(err, name.Replace([]byte(strconv.Itoa(count+1))))
	}
	var all sync.WaitGroup
	for i := range programs {
		all.Go(func() {
			for range changes {
				if err := increment(names[i%2]); err != nil {
					t.Error(err)
				}
			}
		})
	}
	all.Wait()
	if text, _ := os.ReadFile(names[0]); string(text) != strconv.Itoa(programs*changes) {
		t.Errorf("%s of %d changes count", text, programs*changes)
	}
}

func TestTheTemporaryFileOfAKilledProgramIsNotUsedAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "receipt")
	killed, err := LockName(path, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	_, _ = killed.temp.WriteString("the start of a long receipt")
	outsider, err := os.Open(killed.temp.Name())
	if killed.release(); err != nil {
		t.Fatal(err)
	}
	defer outsider.Close()
	name, err := LockName(path, 0o600)
	if err == nil {
		err = name.Replace([]byte("salt"))
	}
	stored, _ := os.ReadFile(path)
	seen, _ := io.ReadAll(outsider)
	if all, _ := os.ReadDir(filepath.Dir(path)); err != nil || string(stored) != "salt" || strings.Contains(string(seen), "salt") || len(all) != 1 {
		t.Errorf("got %v; %v hold %q, and the old temporary file %q", err, all, stored, seen)
	}
}
