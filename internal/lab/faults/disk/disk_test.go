package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestPowerLossKeepsExactlyWhatWasSynced(t *testing.T) {
	sectors := func(letter string, count int) []byte { return bytes.Repeat([]byte(letter), count*sectorSize) }
	var whole, torn, vanished int
	for seed := range uint64(40) {
		d, dir := New(), t.TempDir()
		log := must(d.Create(filepath.Join(dir, "new"), vfs.WriteCategoryUnspecified))
		must(log.Write(sectors("a", 4)))
		must(0, errors.Join(log.SyncData(), must(d.OpenDir(dir)).Sync()))
		must(log.WriteAt(sectors("b", 4), 2*sectorSize))
		must(0, d.Rename(filepath.Join(dir, "new"), filepath.Join(dir, "log")))
		must(0, must(d.Create(filepath.Join(dir, "unlisted"), vfs.WriteCategoryUnspecified)).Sync())
		must(0, d.PowerLoss(seed))

		left := must(os.ReadFile(filepath.Join(dir, "log")))
		if !bytes.HasPrefix(left, sectors("a", 2)) || len(bytes.Trim(left[:4*sectorSize], "ab")) > 0 {
			t.Fatalf("seed %d lost synced bytes", seed)
		}
		if bytes.Equal(left, sectors("a", 4)) {
			whole++
		} else if !bytes.HasSuffix(left, sectors("b", 4)) {
			torn++
		}
		if _, err := os.Stat(filepath.Join(dir, "unlisted")); err != nil {
			vanished++
		}
	}
	if whole == 0 || torn == 0 || vanished == 0 {
		t.Errorf("%d writes were lost whole, %d torn, and %d files vanished", whole, torn, vanished)
	}
}

func TestFullDiskRefusesOnlyNewSpace(t *testing.T) {
	d, dir := New(), t.TempDir()
	file := must(d.Create(filepath.Join(dir, "a"), vfs.WriteCategoryUnspecified))
	must(file.Write([]byte("abc")))
	d.SetFull(true)
	must(file.WriteAt([]byte("x"), 2))
	_, growing := file.Write([]byte("d"))
	_, creating := d.Create(filepath.Join(dir, "b"), vfs.WriteCategoryUnspecified)
	if !errors.Is(growing, syscall.ENOSPC) || !errors.Is(creating, syscall.ENOSPC) {
		t.Errorf("growing: %v; creating: %v", growing, creating)
	}
}
