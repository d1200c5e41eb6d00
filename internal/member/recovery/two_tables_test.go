package recovery_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
)

const pageBytes = 4096

// twoTablesPastALoss makes a disk that lacks an early bundle. It returns the files of its state's older and newer table too.
func (h *history) twoTablesPastALoss(stopped, last int) (disk, older, newer string) {
	disk = h.disk(newPath(h.t), stopped, last)
	data := must(datadir.Open(datadir.Config{FS: vfs.Default, Dir: disk, Genesis: h.Genesis, Node: "n1", Ledger: ledger.Options{Inline: true}}))
	check(h.t, data.State.Replay(data.Ledger, h.sizeAfter(last-1), func(*state.Unit, *merkle.Edge) error { return nil }), "")
	check(h.t, data.State.Advance(), "")
	check(h.t, data.Close(), "")
	h.damageBundle(filepath.Join(disk, "ledger", "archive"), 1)
	tables := must(filepath.Glob(filepath.Join(disk, "state", "store", "*.table")))
	if len(tables) != 2 {
		h.t.Fatalf("the state has the tables %v", tables)
	} else if bytes.Contains(must(os.ReadFile(tables[0])), []byte(h.Members[5].Name)) { // The roster has not changed since the genesis.
		return disk, tables[0], tables[1]
	}
	return disk, tables[1], tables[0]
}

func TestStatesThatAreDamagedInDifferentTablesAreJoined(t *testing.T) {
	h := newHistory(t, 300, func(write int) string { return string(rune('a' + write%26)) }) // so that the tables' keys mingle
	one, older, _ := h.twoTablesPastALoss(150, 299)
	other, _, newer := h.twoTablesPastALoss(150, 299)
	pages := func(table string) int { return len(must(os.ReadFile(table))) / pageBytes } // The last is the index.
	flip := func(table string, page int) {
		check(t, os.WriteFile(table, flipByte(must(os.ReadFile(table)), page*pageBytes+10), 0o600), "")
	}
	for _, bad := range [][2]int{{0, 0}, {1, 0}, {1, 1}, {pages(older) - 2, pages(newer) - 2}, {pages(older) - 1, 0}, {pages(older) - 1, pages(newer) - 1}} {
		flip(older, bad[0])
		flip(newer, bad[1])
		if plan, _, err := h.planFrom(t, one, other); err != nil || plan.Base.Size != h.sizeAfter(299) {
			t.Errorf("with the pages %v bad, of %d and %d, the base lacks saved writes (%v)", bad, pages(older), pages(newer), err)
		}
		flip(older, bad[0])
		flip(newer, bad[1])
	}
	flip(older, 1)
	flip(older, pages(older)-1)
	flip(newer, 0)
	h.mustKeep(299, one, other)
}
