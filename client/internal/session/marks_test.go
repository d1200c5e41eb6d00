package session

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
)

func inDoubt(s *Session) bool {
	_, sure := s.Floor()
	return !sure
}

func TestASessionIsInDoubtAfterAProgramThatDidNotCloseIt(t *testing.T) {
	dir := t.TempDir()
	wantDoubt := func(want bool, marks int, when string) {
		t.Helper()
		var programs sync.WaitGroup
		for range 8 { // One that is looking at a mark must not pass for its holder.
			programs.Go(func() {
				if got := inDoubt(sessionIn(t, dir)); got != want {
					t.Errorf("%s, a program is in doubt: %t", when, got)
				}
			})
		}
		programs.Wait()
		if left, _ := filepath.Glob(filepath.Join(dir, "session", markPrefix+"*")); len(left) != marks {
			t.Errorf("%s, the marks are %v", when, left)
		}
	}
	tidy := sessionIn(t, dir)
	observe(t, tidy, 1)
	observe(t, tidy, 2)
	wantDoubt(false, 1, "beside a running program")
	if err := tidy.Close(); err != nil {
		t.Fatal(err)
	}
	wantDoubt(false, 0, "after one that has closed")

	for size := range uint64(50) {
		killed := sessionIn(t, dir)
		observe(t, killed, 3+size)
		killed.folder.Load().marks.release()
		wantDoubt(true, 1, "after a kill")
	}
	next := sessionIn(t, dir)
	if observe(t, next, 60); !inDoubt(next) {
		t.Error("the answer to a stale read has ended the doubt")
	}
	observe(t, next, 61)
	if next.Regained(61); inDoubt(next) || next.Close() != nil {
		t.Error("the answer to a linearizable read has not ended the doubt")
	}
	wantDoubt(false, 0, "after a linearizable read")
}

func TestASessionThatNoProgramCanStoreStaysInDoubt(t *testing.T) {
	dir := "/proc/sys" // Not even root may write there.
	if os.Geteuid() != 0 {
		dir = "/"
	}
	s := sessionIn(t, dir)
	if !inDoubt(s) {
		t.Error("a read-only profile passes for one that has all that was shown")
	}
	observe(t, s, 7)
	if s.Regained(7); !inDoubt(s) {
		t.Error("one linearizable read has ended the doubt")
	}
}

func TestASessionThatCannotBeReadNowIsInDoubt(t *testing.T) {
	dir := t.TempDir()
	s := sessionIn(t, dir)
	if err := os.WriteFile(filepath.Join(dir, "session"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if !inDoubt(s) {
		t.Error("it goes by its own size, though another program may have stored more")
	}
}

// A full disk still allows a rename. Without the mark, a power cut could take that back unnoticed.
func TestASizeIsNotStoredUntilTheMarkIsMade(t *testing.T) {
	dir := t.TempDir()
	s := sessionIn(t, dir)
	marks := &s.folder.Load().marks
	marks.dir = filepath.Join(dir, "missing")
	for range 2 {
		if s.Observe(7) == nil || s.MinSize() != 7 {
			t.Fatal("the size passes for stored, or the folder lacks it")
		}
	}
	if s.Close() == nil {
		t.Error("Close reports no failure")
	}
	marks.dir = s.folder.Load().path
	observe(t, s, 7)
	if made, _ := filepath.Glob(filepath.Join(marks.dir, Marks)); len(made) != 1 {
		t.Errorf("the marks are %v", made)
	}
}
