package audit

import (
	"testing"

	"tidewater.example/tidewater/internal/lab/known"
)

// A recovery takes any bundle past an export's anchor for a sign that its last run was interrupted.
func TestAFinishedRunAfterOneWhoseEntriesWereGivenUp(t *testing.T) {
	l, dir := found().grow("A", 300), t.TempDir()
	l.export(t, dir)
	l.grow("A", 1300).interrupt(t, dir)
	recovered := found().grow("A", 300).grow("B", 400)
	recovered.export(t, dir)
	known.Bug(t, "void-bundles-stay-in-export", func() error {
		u, err := OpenUnanchored(dir)
		if err == nil && u.Size() > uint64(len(recovered.entries)) {
			return known.Symptom("the export ends at %d, and seems to have been interrupted at %d", len(recovered.entries), u.Size())
		}
		return err
	})
}
