package session

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"tidewater.example/tidewater/internal/lab/known"
)

func TestASessionIsInDoubtAfterAProgramThatDidNotCloseIt(t *testing.T) {
	dir := t.TempDir()
	wantDoubt := func(want bool, marks int, when string) {
		t.Helper()
		var programs sync.WaitGroup
		for range 8 { // One that is looking at a mark must not pass for its holder.
			programs.Go(func() {
				if got := sessionIn(t, dir).InDoubt(); got != want {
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
	tidy.Observe(1)
	tidy.Observe(2)
	wantDoubt(false, 1, "beside a running program")
	if err := tidy.Close(); err != nil {
		t.Fatal(err)
	}
	wantDoubt(false, 0, "after one that has closed")

	for size := range uint64(50) {
		killed := sessionIn(t, dir)
		killed.Observe(3 + size)
		killed.folder.Load().marks.release()
		wantDoubt(true, 1, "after a kill")
	}
	next := sessionIn(t, dir)
	if next.Observe(60); !next.InDoubt() {
		t.Error("the answer to a stale read has ended the doubt")
	}
	if next.ObserveNewest(61); next.InDoubt() || next.Close() != nil {
		t.Error("the answer to a linearizable read has not ended the doubt")
	}
	wantDoubt(false, 0, "after a linearizable read")
}

func TestASessionThatNoProgramCanStoreIsInDoubt(t *testing.T) {
	dir := "/proc/sys" // Not even root may write there.
	if os.Geteuid() != 0 {
		dir = "/"
	}
	if !sessionIn(t, dir).InDoubt() {
		t.Error("a read-only profile passes for one that has all that was shown")
	}
}

func TestASessionThatOneProgramCouldNotStore(t *testing.T) {
	dir := t.TempDir()
	first, folder := sessionIn(t, dir), filepath.Join(dir, "session")
	if err := os.WriteFile(folder, nil, 0o600); err != nil { // so that every write fails, as on a full disk
		t.Fatal(err)
	}
	if first.Observe(72); first.Close() == nil || os.Remove(folder) != nil {
		t.Fatal("the failure was not reported")
	}
	known.Bug(t, "unstored-session-goes-back", func() error {
		if next := sessionIn(t, dir); !next.InDoubt() && next.MinSize() < 72 {
			return known.Symptom("the next program takes an older answer")
		}
		return nil
	})
}
