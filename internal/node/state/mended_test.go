package state

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	rowstore "tidewater.example/tidewater/internal/node/store"
	"tidewater.example/tidewater/rules"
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
			file[0] ^= 0xff // One wrong bit would be mended.
			must(0, os.WriteFile(path, file, 0o600))
		}
	}
	config.ReadOnly = true
	s = must(rowstore.Open(config))
	view := must(s.View())
	t.Cleanup(func() { view.Close(); _ = s.Close() })
	return &Snapshot{stored: view, scan: func(r KeyRange, visit func(key, value []byte) bool) error { return view.Scan(r.Start, r.End, visit) }}
}

// joinedRows joins two copies, given only the digest of the rows that are wanted.
func joinedRows(want string, copies ...Copy) string {
	hasher := newRowHasher(0)
	for row := range strings.FieldsSeq(want) {
		key, value, _ := strings.Cut(row, "=")
		hasher.add([]byte(key), []byte(value))
	}
	digest := new(hasher.finish()).digest()
	var chosen map[string][]byte
	for {
		var rows []string
		j, hasher := &joiner{copies: slices.Values(copies), chosen: chosen}, newRowHasher(0)
		must(0, j.rows(KeyRange{Start: []byte("A")}, func(key, value []byte) error {
			rows = append(rows, fmt.Sprintf("%s=%s", key, value))
			hasher.add(key, value)
			return nil
		}))
		sum := hasher.finish()
		if sum.digest() == digest || chosen != nil {
			return strings.Join(rows, " ")
		} else if chosen = settle(j.doubts, sum, digest); chosen == nil {
			return strings.Join(rows, " ")
		}
	}
}

func TestCopiesThatAreBadAtTheSameKeysAreJoinedRowByRow(t *testing.T) {
	for _, c := range []struct{ one, other, want string }{
		{"!a=1 b=1 c=1 | a=2 b= d=2", "a=1 b=1 c=1 | !a=2 b= d=2", "a=2 c=1 d=2"},
		{"!a=1 | b=2 c=3 a=3", "a=1 b=2 | !c=3 a=3", "a=3 b=2 c=3"},
	} {
		one, other := damagedCopy(t, c.one), damagedCopy(t, c.other)
		if got, reversed := joinedRows(c.want, one, other), joinedRows(c.want, other, one); got != c.want || reversed != c.want {
			t.Errorf("%q and %q give %q and %q", c.one, c.other, got, reversed)
		}
	}
	behind := damagedCopy(t, "a=1 b=1 d=1 | !c=2")
	behind.replayed = func(KeyRange) []correction {
		return []correction{{Row: Row{Key: []byte("a")}}, {Row: Row{Key: []byte("b"), Value: []byte("3")}}}
	}
	if got := joinedRows("b=3 c=2 d=1", behind, damagedCopy(t, "!a=1 b=1 d=1 | c=2 | !a= b=3")); got != "b=3 c=2 d=1" {
		t.Errorf("with a copy that was brought up to date, the rows are %q", got)
	}
}

func TestCopiesThatEachHaveANewerRowUnderABadPage(t *testing.T) {
	for _, c := range []struct{ one, other, want string }{
		{"a=1 b=1 | a=2 | !b=2 c=1 c=", "!a=1 b=1 a=2 | b=2 c=1 | !c=", "a=2 b=2"},
		{"a=9 b=9 c=1 e=1 | a=2 e=2 | !b=2 c=", "a=9 b=9 c=1 e=1 | b=2 | !a=2 e=2 c=", "a=2 b=2 e=2"},
	} {
		one, other := damagedCopy(t, c.one), damagedCopy(t, c.other)
		if got, reversed := joinedRows(c.want, one, other), joinedRows(c.want, other, one); got != c.want || reversed != c.want {
			t.Errorf("every row is left, and the copies give %q and %q", got, reversed)
		}
	}
}

func TestARowThatRecordsAPositionLeavesNoDoubt(t *testing.T) {
	older, newer := entry.AppendUint(nil, 255), entry.AppendUint(nil, 256)
	d := weigh([]byte{rules.FilingPrefix, 1}, []remain{{value: older}, {value: newer}, {value: older}})
	if len(d.versions) != 1 || !bytes.Equal(d.versions[0], newer) || d.mayBeDeleted {
		t.Errorf("the doubt is %+v", d)
	}
}

// sentRemains is a copy that gives only what a peer has sent.
type sentRemains Remains

func (sentRemains) Rows(KeyRange, []byte, func(key, value []byte) error) error { return errEndsEarly }

func (s sentRemains) Remains(KeyRange) (Remains, error) { return Remains(s), nil }

// Whatever a peer sends, a join ends, and its keys ascend within the range.
func FuzzRemains(f *testing.F) {
	f.Add(Remains{End: []byte("d"), rows: map[string]remain{"": {}, "b": {value: []byte{1}}, "h": {value: []byte{0}}, "n": {}, "z": {[]byte{2}, true}}}.Append(nil))
	f.Fuzz(func(t *testing.T, sent []byte) {
		r, span, last := entry.NewReader(sent), KeyRange{End: []byte("y")}, []byte(nil)
		j := &joiner{copies: slices.Values([]Copy{sentRemains(ReadRemains(&r))})}
		check(t, j.rows(span, func(key, value []byte) error {
			if !span.contains(key) || bytes.Compare(key, last) <= 0 || len(value) == 0 {
				t.Errorf("%q=%q follows %q", key, value, last)
			}
			last = bytes.Clone(key)
			return nil
		}))
	})
}
