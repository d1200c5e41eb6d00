package state

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/lab/known"
	rowstore "tidewater.example/tidewater/internal/node/store"
)

// damagedCopy makes a store from tables such as "a=1 b=1 | !a=2 b=", the oldest first. "!" marks a bad one, and "b=" deletes b.
func damagedCopy(t *testing.T, tables string) *Snapshot {
	config := rowstore.Config{Dir: t.TempDir()}
	s := must(rowstore.Open(config))
	for i, table := range strings.Split(tables, " | ") {
		var batch rowstore.Batch
		table, bad := strings.CutPrefix(table, "!")
		batch.Delete([]byte("A")) // Each table spans all keys.
		batch.Delete(fmt.Append(nil, "~bad:", bad))
		for change := range strings.FieldsSeq(table) {
			if key, value, _ := strings.Cut(change, "="); value == "" {
				batch.Delete([]byte(key))
			} else {
				batch.Set([]byte(key), []byte(value))
			}
		}
		must(0, s.Write(&batch, rowstore.Progress{Size: uint64(i + 1)}))
		must(0, s.Flush())
	}
	must(0, s.Close())
	for _, path := range must(filepath.Glob(filepath.Join(config.Dir, "*.table"))) {
		if file := must(os.ReadFile(path)); bytes.Contains(file, []byte("~bad:true")) {
			file[0]++
			must(0, os.WriteFile(path, file, 0o600))
		}
	}
	config.ReadOnly = true
	s = must(rowstore.Open(config))
	view := must(s.View())
	t.Cleanup(func() { view.Close(); _ = s.Close() })
	return &Snapshot{stored: view, scan: func(r KeyRange, visit func(key, value []byte) bool) error { return view.Scan(r.Start, r.End, visit) }}
}

func joinedRows(one, other *Snapshot) string {
	var rows []string
	must(0, one.MendedBy(func() []*Snapshot { return []*Snapshot{other} }).scan(KeyRange{Start: []byte("A")}, func(key, value []byte) bool {
		rows = append(rows, fmt.Sprintf("%s=%s", key, value))
		return true
	}))
	return strings.Join(rows, " ")
}

func TestCopiesThatAreBadAtTheSameKeysAreJoinedRowByRow(t *testing.T) {
	for _, c := range []struct{ one, other, want string }{
		{"!a=1 b=1 c=1 | a=2 b= d=2", "a=1 b=1 c=1 | !a=2 b= d=2", "a=2 c=1 d=2"},
		{"!a=1 | b=2 c=3 a=3", "a=1 b=2 | !c=3 a=3", "a=3 b=2 c=3"},
	} {
		one, other := damagedCopy(t, c.one), damagedCopy(t, c.other)
		if got, reversed := joinedRows(one, other), joinedRows(other, one); got != c.want || reversed != c.want {
			t.Errorf("%q and %q give %q and %q", c.one, c.other, got, reversed)
		}
	}
	behind := damagedCopy(t, "a=1 b=1 d=1 | !c=2")
	behind.replayed = func(KeyRange) []correction {
		return []correction{{Row: Row{Key: []byte("a")}}, {Row: Row{Key: []byte("b"), Value: []byte("3")}}}
	}
	if got := joinedRows(behind, damagedCopy(t, "!a=1 b=1 d=1 | c=2 | !a= b=3")); got != "b=3 c=2 d=1" {
		t.Errorf("with a copy that was brought up to date, the rows are %q", got)
	}
}

// A recovery tries each copy as the first.
func TestCopiesThatEachHaveANewerRowUnderABadPage(t *testing.T) {
	one, other := damagedCopy(t, "a=1 b=1 | a=2 | !b=2 c=1 c="), damagedCopy(t, "!a=1 b=1 a=2 | b=2 c=1 | !c=")
	known.Bug(t, "plan-joins-old-row-under-bad-pages", func() error {
		if got, reversed := joinedRows(one, other), joinedRows(other, one); got != "a=2 b=2" && reversed != "a=2 b=2" {
			return known.Symptom("every row is left, and the copies give %q and %q", got, reversed)
		}
		return nil
	})
}
