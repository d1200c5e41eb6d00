package ledger

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/merkle"
)

func (d *driver) checkProves(span Span) {
	d.t.Helper()
	for position := span.First; position < span.End; position++ {
		data, path, err := d.Prove(position, d.Size())
		must(d.t, errors.Join(err, merkle.CheckInclusion(merkle.LeafHash(data), position, d.Size(), path, d.Root())))
	}
}

func TestACopyOfARemotePackServesWhileTheBucketIsDown(t *testing.T) {
	d, b, objects := offloaded(t, 100)
	b.down = true
	path := d.fs.PathJoin(d.archive.dir, objects[1].Name.String())
	must(t, errors.Join(disk.ReplaceFile(d.fs, path, b.packs[objects[1].Name]), d.Inspect()))
	d.checkProves(Span{32, 64})
	d.reopenWith(b)
	d.checkProves(Span{32, 64})

	b.down = false
	must(t, disk.ReplaceFile(d.fs, path, bytes.Repeat([]byte{1}, int(objects[1].Size))))
	must(t, d.Inspect())
	if d.checkProves(Span{32, 64}); !d.Whole() {
		t.Errorf("damage to the copy leaves the holes %v", d.Missing())
	}
}

func TestAPackThatMayNotBeOpenedStopsNoStartThatCanDoWithoutIt(t *testing.T) {
	for _, forAHole := range []bool{false, true} {
		var denied string
		d := newDriver(t, 1, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && op.Path == denied {
				return &os.PathError{Op: "open", Path: op.Path, Err: syscall.EACCES}
			}
			return nil
		})), Tiny())
		d.grow(20)
		d.reopen()
		path := d.packAt(0).path
		backup, err := disk.ReadFile(d.fs, path)
		must(t, err)
		d.grow(200)
		d.reopen()
		if must(t, d.Inspect()); forAHole {
			must(t, errors.Join(d.fs.Remove(d.packAt(0).path), d.Inspect()))
		}
		holes := d.Missing()
		must(t, disk.ReplaceFile(d.fs, path, backup))
		denied = path
		must(t, d.Inspect())
		if d.reopen(); !slices.Equal(d.Missing(), holes) {
			t.Errorf("the holes were %v, and are %v", holes, d.Missing())
		}
		denied = ""
		must(t, d.Inspect())
		_, err = d.Reclaim(Span{End: 32})
		must(t, err)
		if _, err := d.fs.Stat(path); (err == nil) != forAHole {
			t.Errorf("for a hole: %t; once it may be opened, the file gives %v", forAHole, err)
		}
	}
}

func TestARemotePackIsFilledInPieceByPieceAndDroppedAgain(t *testing.T) {
	d, b, objects := offloaded(t, 100)
	for _, piece := range (Span{32, 64}).cut(4) {
		if b.down = false; !slices.Equal(d.OnlyRemote(), d.Remote()) {
			t.Fatalf("before %v is filled in, only %v are said to need the bucket", piece, d.OnlyRemote())
		}
		s, err := d.Extract(piece, 1<<20)
		must(t, err)
		proof, err := merkle.ProveConsistency(d, s.End(), d.Committed())
		b.down = true
		must(t, errors.Join(err, d.FillRemote(s, d.Committed(), proof)))
	}
	d.reopenWith(b)
	if d.checkProves(Span{32, 64}); !slices.Equal(d.OnlyRemote(), without(d.Remote(), []Span{{32, 64}})) {
		t.Errorf("%v are said to need the bucket", d.OnlyRemote())
	}
	b.down = false
	if must(t, d.Rely(objects[1], always, unpaced)); !slices.Equal(d.OnlyRemote(), d.Remote()) || d.Segment(1).DiskBytes > 0 {
		t.Errorf("after the drop the segment is %+v", d.Segment(1))
	}
}
