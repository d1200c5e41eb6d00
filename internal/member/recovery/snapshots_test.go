package recovery_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"

	"github.com/klauspost/compress/s2"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/trade"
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
		var plain, rows bytes.Buffer
		compressor := s2.NewWriter(&rows, s2.WriterSnappyCompat())
		keys = state.KeyRange{Start: keys.End, End: end}
		check(h.t, snapshot.Export(&plain, keys), "")
		for chunk := range slices.Chunk(plain.Bytes(), 512) { // so that a small state has many
			must(compressor.Write(chunk))
			check(h.t, compressor.Flush(), "")
		}
		check(h.t, compressor.Close(), "")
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
	plan, base := h.mustKeep(55, export, one, other)
	h.checkInstalls(t, plan, base)
	if plan, _ := h.mustKeep(2, export, one); !doubts(plan, one) {
		t.Error("the plan drops writes, and does not say so")
	}
}

func TestSnapshotsThatAreDamagedInOneRangePastALoss(t *testing.T) {
	h := newHistory(t, 200, cargo)
	export, one, other := h.export(newPath(t), 195), h.bucket(190), h.bucket(190)
	h.damage(export, 3, flipBit)
	flip := func(bucket, pattern string, tenths ...int) {
		path := must(filepath.Glob(filepath.Join(bucket, pattern)))[0]
		file := must(os.ReadFile(path))
		for _, at := range tenths {
			flipBit(file, max(len(file)*at/10, min(11, len(file)-1))) // Byte 11 is in the length of the first chunk.
		}
		check(t, os.WriteFile(path, file, 0o600), "")
	}
	flip(one, "snapshots/*", 0)
	h.mustKeep(195, export, one)
	flip(one, "rows/*/*", 0, 5, 9)
	flip(other, "rows/*/*", 7)
	h.mustKeep(195, export, one, other)

	disk := h.disk(newPath(t), 190, 190)
	h.damageBundle(filepath.Join(disk, "ledger", "archive"), 0)
	table := must(filepath.Glob(filepath.Join(disk, "state/store/*.table")))[0]
	check(t, os.WriteFile(table, flipByte(must(os.ReadFile(table)), 11), 0o600), "")
	h.mustKeep(2, export, disk)
	h.mustKeep(195, export, disk, other)
}

func TestDamagedSnapshotsOfDifferentAgesPastALoss(t *testing.T) {
	h := newHistory(t, 200, cargo)
	export, older, newer := h.export(newPath(t), 195), h.bucket(150), h.bucket(190)
	h.damage(export, 3, flipBit)
	for i, bucket := range []string{older, newer} {
		path := must(filepath.Glob(filepath.Join(bucket, "rows", "*", "*")))[0]
		file := must(os.ReadFile(path))
		check(t, os.WriteFile(path, flipBit(file, len(file)*(i+1)/2-1), 0o600), "") // The newer one loses rows that the older never had.
	}
	plan, base := h.mustKeep(195, export, older, newer)
	h.checkInstalls(t, plan, base)
}

// The older snapshot lacks the records, one of which then changes. The newer one lacks the references, which follow from the entries.
func TestSnapshotsThatEachLackRowsWhichChangedBetweenThem(t *testing.T) {
	h := newHistory(t, 50, cargo)
	h.write("bank1", trade.AppendRecord(h.names[0], "again", nil, false))
	h.certificates = append(h.certificates, h.seal())
	export, older, newer := h.export(newPath(t), 50), h.bucket(49, []byte("j"), []byte("m")), h.bucket(50, []byte("m"))
	h.damage(export, 3, flipBit)
	h.remove(older, "rows", "*", "00001")
	h.remove(newer, "rows", "*", "00001")
	plan, base := h.mustKeep(50, export, older, newer)
	h.checkInstalls(t, plan, base)
}

// changedTwice returns a history with the records a and z, each of which changes after write 49. Its first write is lost.
func changedTwice(t *testing.T) (h *history, export string) {
	h = newHistory(t, 50, func(write int) string { return []string{"a", "z"}[write%2] })
	for _, record := range h.names[:2] {
		h.write("bank1", trade.AppendRecord(record, record+"-again", []byte("changed"), false))
		h.certificates = append(h.certificates, h.seal())
	}
	export = h.export(newPath(t), 51)
	h.damage(export, 0, flipBit)
	return h, export
}

// bucketWithout is bucket with one record missing.
func (h *history) bucketWithout(write int, record string) string {
	key := trade.RecordKey(record)
	bucket := h.bucket(write, key, append(slices.Clone(key), 0))
	h.remove(bucket, "rows", "*", "00001")
	return bucket
}

func TestSnapshotsThatEachLackAnotherRecordWhichChangedBetweenThem(t *testing.T) {
	h, export := changedTwice(t)
	plan, base := h.mustKeep(51, export, h.bucketWithout(49, h.names[0]), h.bucketWithout(51, h.names[1]))
	h.checkInstalls(t, plan, base)
}

// Only the lost entry has made the record's first version, and no source has that or any later one.
func TestAPlanSaysThatNoSnapshotHasARowPastALoss(t *testing.T) {
	h, export := changedTwice(t)
	older, newer := h.bucketWithout(49, h.names[0]), h.bucketWithout(51, h.names[0])
	plan, _, err := h.planFrom(t, export, older, newer)
	if check(t, err, ""); plan.Base.Size > h.sizeAfter(0) || !doubts(plan, older) || !doubts(plan, newer) {
		t.Errorf("the base has %d entries, with the objections %v", plan.Base.Size, plan.Objections())
	}
	check(t, errors.New(fmt.Sprint(plan.Sources)), "it is damaged, and the pool's other states do not make up for that")
	check(t, recovery.CheckGivenUp(plan.Objections(), []string{export, older}), "--give-up")
	known.Bug(t, "row-in-no-copy-past-a-loss", func() error { return known.Symptom("the base ends at %d, before the lost entry", plan.Base.Size) })
}

func TestSnapshotsThatAreDamagedInAdjoiningChunks(t *testing.T) {
	h := newHistory(t, 60, cargo)
	export, one, other := h.export(newPath(t), 55), h.bucket(50), h.bucket(50)
	h.damage(export, 3, flipBit)
	for i, bucket := range []string{one, other} {
		path := must(filepath.Glob(filepath.Join(bucket, "rows", "*", "*")))[0]
		file, at := must(os.ReadFile(path)), 0
		for range 2 + i {
			at += 4 + int(binary.LittleEndian.Uint32(file[at:])>>8)
		}
		check(t, os.WriteFile(path, flipBit(file, at+4), 0o600), "")
	}
	h.mustKeep(55, export, one, other)
}
