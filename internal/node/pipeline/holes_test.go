package pipeline

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/internal/node/platform"
)

// Once the log has let go of an entry, its pack is the only copy on the disk, and damage to that may go unnoticed until a start.
func TestTheStateIsSavedAsSoonAsItsEntriesAreInAPack(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		check := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		people, fs := governancetest.New(1, 4, 4), vfs.NewCrashableMem()
		folder := datadir.Config{FS: fs, Dir: "data", Genesis: people.Genesis, Ledger: ledger.Tiny()}
		data, err := datadir.Open(folder)
		check(err)
		defer data.Close()
		l, p := data.Ledger, &Pipeline{Config: Config{Ledger: data.Ledger, State: data.State}}
		apply := func(unit ...[]byte) {
			units, err := p.State.PrepareEntries(unit, true)
			check(err)
			check(p.State.Apply(units[0], l))
			l.Append(units[0].Entries, units[0].Leaves)
		}
		for apply(people.Genesis.Entry()); l.Archived() == 0; {
			before, root, err := p.State.StageRoot(1, "n1", 1_800_000_000_000, l, people.NodeKey)
			check(err)
			apply(people.SignRoot(l.Size(), before, root)...)
			l.Commit(people.Certify(entry.Checkpoint{Size: l.Size(), Root: l.Root()}, "n1", "n2", "n3"))
			check(errors.Join(l.Write(l.Cut(platform.Stamp{Start: 1, Sync: l.Size()})), p.State.Advance()))
			p.saveBeyondHoles()
		}
		synctest.Wait()

		folder.FS = fs.CrashClone(vfs.CrashCloneCfg{})
		names, err := folder.FS.List(folder.ArchiveDir())
		check(err)
		for _, name := range names {
			if _, is := pack.ParseName(name); is {
				check(folder.FS.Remove(folder.FS.PathJoin(folder.ArchiveDir(), name)))
			}
		}
		after, err := datadir.Open(folder)
		check(err)
		defer after.Close()
		if len(after.Ledger.Missing()) == 0 || !after.Replayable() {
			t.Errorf("after a power cut the state is at %d, and the holes are %v", after.State.Size(), after.Ledger.Missing())
		}
	})
}
