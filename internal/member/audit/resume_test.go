package audit

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"tidewater.example/tidewater/receipt"
)

func (l *ledger) auditOn(ctx context.Context, dir, kept string, progress Progress) (*Report, error) {
	return must(Open(dir, l.id())).Audit(ctx, l.Genesis, Options{Resume: kept, CacheBytes: 1 << 20, Progress: progress})
}

// expectResumed checks that an audit goes on from a size in a range, and reports what a whole one does.
func (l *ledger) expectResumed(t *testing.T, dir, kept string, least, most uint64) {
	t.Helper()
	got, err := l.auditOn(t.Context(), dir, kept, quietly)
	if err != nil || got.ResumedAt < least || got.ResumedAt > most {
		t.Fatalf("%+v, %v; want it resumed at %d to %d", got, err, least, most)
	}
	got.ResumedAt = 0
	if want := must(l.audit(t, dir, nil)); !reflect.DeepEqual(got, want) {
		t.Fatalf("it reports %+v, and a whole audit %+v", got, want)
	}
}

func TestAuditResumesFromItsLastRun(t *testing.T) {
	l, dir, kept := found().grow("A", 700), t.TempDir(), t.TempDir()
	l.export(t, dir)
	l.expectResumed(t, dir, kept, 0, 0)
	first := l.size()
	l.expectResumed(t, dir, kept, first, first)
	l.replace("n4").grow("A", 1500).export(t, dir)
	l.expectResumed(t, dir, kept, first, first)

	second := l.size()
	l.grow("A", 2000).export(t, dir)
	must(0, os.Remove(filepath.Join(dir, tileAt(bundleLevel, 1, second).path())))
	if got, err := l.auditOn(t.Context(), dir, kept, quietly); err != nil || got.ResumedAt != second {
		t.Fatalf("it needs an old bundle: %+v, %v", got, err)
	}
}

func TestInterruptedAuditGoesOnWhereItStopped(t *testing.T) {
	l, dir, kept := found().grow("A", 3*batchEntries), t.TempDir(), t.TempDir()
	l.export(t, dir)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if _, err := l.auditOn(ctx, dir, kept, func(uint64, uint64) { cancel() }); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	l.expectResumed(t, dir, kept, 2, l.size()-1)
}

func TestResumedAuditRefusesAnotherHistoryAndFindsNewFaults(t *testing.T) {
	l, dir, kept := found().grow("A", 300), t.TempDir(), t.TempDir()
	l.export(t, dir)
	l.expectResumed(t, dir, kept, 0, 0)
	first := l.size()

	other, otherDir := found().grow("B", 900), t.TempDir()
	other.export(t, otherDir)
	if _, err := other.auditOn(t.Context(), otherDir, kept, quietly); !errors.Is(err, receipt.ErrFork) {
		t.Errorf("another history gives %v", err)
	}
	l.grow("A", 900).export(t, dir)
	rewrite(dir, l.size(), tamperings["changed"](must(must(Open(dir, l.id())).Entries(0, l.size())), 600), false)
	for range 2 {
		if _, err := l.auditOn(t.Context(), dir, kept, quietly); !isFaultAt(err, 600) {
			t.Fatalf("a changed entry gives %v", err)
		}
	}
	dir = t.TempDir()
	l.export(t, dir)
	l.expectResumed(t, dir, kept, first, 600)
}

func isFaultAt(err error, position uint64) bool {
	fault, ok := errors.AsType[*Fault](err)
	return ok && fault.Position == position
}

// The entries of a forged export are valid, but no checkpoint vouches for them.
func TestStateFromUnvouchedEntriesIsNotKept(t *testing.T) {
	l, dir, kept := found().grow("A", 900), t.TempDir(), t.TempDir()
	l.export(t, dir)
	other, otherDir := found().grow("B", 2000), t.TempDir()
	rewrite(dir, l.size(), must(other.export(t, otherDir).Entries(0, l.size())), true)
	if _, err := l.auditOn(t.Context(), dir, kept, quietly); err == nil {
		t.Fatal("a forged export passes")
	}
	dir = t.TempDir()
	l.export(t, dir)
	l.expectResumed(t, dir, kept, 0, 0)
}

func TestAuditLeavesOtherFoldersAlone(t *testing.T) {
	l, dir := found().grow("A", 10), t.TempDir()
	l.export(t, dir)
	if _, err := l.auditOn(t.Context(), dir, dir, quietly); !errors.Is(err, ErrUnfinished) {
		t.Fatalf("keeping the state in the export gives %v", err)
	}
}
