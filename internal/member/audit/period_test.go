package audit

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/bucket/snapshot"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
)

// shelf is a folder that takes snapshots.
type shelf struct {
	bucket.Folder
	dir string
}

func (s shelf) Write(_ context.Context, key string, from io.Reader, _ int64) error {
	path := filepath.Join(s.dir, key)
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, must(io.ReadAll(from)), 0o600))
}

// storeSnapshot ends the ledger with a snapshot point, and puts its rows in a folder.
func (l *ledger) storeSnapshot(t *testing.T, dir string) {
	l.apply(l.rootEntry(func(root *entry.Root) { root.Snapshot = true }))
	onDisk, tree := must(state.Open(state.Config{FS: vfs.NewMem(), Dir: "state", Genesis: l.Genesis, CacheBytes: 1 << 20})), new(merkle.Tree)
	defer onDisk.Close()
	for _, unit := range must(onDisk.PrepareEntries(l.entries, false)) {
		must(0, onDisk.Apply(unit, tree))
		for _, leaf := range unit.Leaves {
			tree.Append(leaf)
		}
	}
	for must(0, onDisk.Advance()); !slices.Contains(onDisk.Snapshots(), l.size()); {
		time.Sleep(time.Millisecond)
	}
	rows := must(onDisk.OpenSnapshot(l.size()))
	defer rows.Close()
	must(0, snapshot.NewUpload(rows, l.size(), l.machine.Time()).Continue(t.Context(), shelf{bucket.OpenFolder(dir, l.id()), dir}, func(int) {}))
}

// During a hold the root entries are dated before the writes between them, so a search by date can pass such a write by.
func TestAnAuditOfAPeriodBeginsBeforeTheWritesOfAHold(t *testing.T) {
	p, dir, later := &packed{found(), map[uint64]*entry.Certificate{}}, t.TempDir(), now.Add(time.Hour)
	p.grow("A", 20).storeSnapshot(t, dir)
	before := p.size()
	p.apply(p.ReadClocks(1, p.size(), true, later, later).Entry())
	unit, _ := p.machine.Build(p.machine.PrepareRequest(p.Request("shipper1", later, issue("HELD"))), later)
	p.record(unit.Entries...)
	for p.size() < 50 {
		p.commit()
	}
	p.storeSnapshot(t, dir)
	for p.size() < 64 {
		p.apply(p.rootEntry(func(root *entry.Root) { root.Time = later }))
	}
	p.certify()
	p.waypoints[32] = p.newest
	p.writePacks(dir, 0, 64)
	if report, err := p.auditPacks(t, dir, Options{Since: later, SnapshotProgress: quietly}); err != nil || report.Since.Snapshot != before {
		t.Errorf("the audit should begin at %d, and reports %+v (%v)", before, report, err)
	}
}
