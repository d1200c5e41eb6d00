package recovery_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/klauspost/compress/s2"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/node/state"
)

// bucket makes the copy of a bucket that has only the snapshot after a write. Each cut begins a further range.
func (h *history) bucket(write int, cuts ...[]byte) string {
	stored := must(state.OpenSalvage(state.Config{Genesis: h.Genesis, Dir: filepath.Join(h.disk(newPath(h.t), write, write), "state")}, nil, 0))
	defer stored.Close()
	snapshot := must(stored.OpenSnapshot(stored.Size()))
	defer snapshot.Close()
	dir, name := newPath(h.t), fmt.Sprintf("%015d-%d-%016x", stored.Size(), now, 1)
	list := &fstest.MapFile{Data: []byte{1, byte(len(cuts) + 1)}}
	files, keys := fstest.MapFS{"snapshots/" + name: list}, state.KeyRange{}
	for i, end := range append(cuts, nil) {
		var rows bytes.Buffer
		compressor := s2.NewWriter(&rows)
		keys = state.KeyRange{Start: keys.End, End: end}
		check(h.t, errors.Join(snapshot.Export(compressor, keys), compressor.Close()), "")
		list.Data = entry.AppendUint(entry.AppendBytes(list.Data, end), uint64(rows.Len()))
		files[fmt.Sprintf("rows/%s/%05d", name, i)] = &fstest.MapFile{Data: rows.Bytes()}
	}
	check(h.t, os.CopyFS(dir, files), "")
	return dir
}

func TestSnapshotsThatLackDifferentRangesPastALoss(t *testing.T) {
	h := newHistory(t, 60, cargo)
	export, one, other := h.export(newPath(t), 55), h.bucket(50, []byte("m")), h.bucket(50, []byte("m"))
	h.damage(export, 3, flipBit)
	h.mustKeep(55, export, one)
	h.remove(one, "rows", "*", "00000")
	h.remove(other, "rows", "*", "00001")
	plan, _, err := h.planFrom(t, export, one, other)
	check(t, err, "")
	known.Bug(t, "plan-uses-no-part-of-a-snapshot", func() error {
		if plan.Base.Size == h.sizeAfter(55) {
			return nil
		} else if !doubts(plan, one) || !doubts(plan, other) {
			return errors.New("the plan drops writes, and does not say so")
		}
		return known.Symptom("the base ends at %d, before the lost entry", plan.Base.Size)
	})
}
