package compatibility

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/rules"
)

// reviveInPlace gives the unpacked files the times of disks that were in use until their counters last moved.
func reviveInPlace(t *testing.T) revived {
	n := revive(t, "testdata/networks/0.1.0-joined.tar.gz", "0.2.0")
	for _, pattern := range []string{"nodes/*/data/ledger-id", "nodes/*/data/ledger/*.log", "platform/*.counter"} {
		time.Sleep(20 * time.Millisecond) // A file system's clock is coarse.
		for _, path := range must(filepath.Glob(filepath.Join(n.dir, "net", pattern))) {
			check(t, os.Chtimes(path, time.Now(), time.Now()))
		}
	}
	return n
}

func (n revived) folder(node string, fs vfs.FS) datadir.Config {
	genesis := must(governance.ReadGenesis(filepath.Join(n.dir, "net", "genesis.json")))
	return datadir.Config{FS: fs, Dir: n.DataDir(node), Genesis: genesis, CacheBytes: 1 << 20}
}

// checkStartsOnItsOwnStores starts every node, and expects each to count and to keep its state.
func (n revived) checkStartsOnItsOwnStores() {
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
	defer cancel()
	check(n.t, n.Up(ctx))
	check(n.t, n.AwaitConfirmed(ctx, n.Nodes()...))
	for _, node := range n.Nodes() {
		if log := string(must(os.ReadFile(n.LogPath(node)))); strings.Contains(log, "set aside") {
			n.t.Errorf("%s has lost its state", node)
		}
	}
	n.run("bill show shipper1/OLD-1 --as net/members/bank1")
	n.run("record put started again --as net/members/bank1")
}

// A disk of the last release is trusted by its files' times, so a migration that is cut short must leave those alone.
func TestNodesThatAllDieWhileTheyMigrateStillTrustTheirDisks(t *testing.T) {
	n, died := reviveInPlace(t), errors.New("died")
	for _, node := range n.Nodes() {
		dying := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRename && strings.HasSuffix(op.Path, "/rows") {
				return died
			}
			return nil
		}))
		if _, err := datadir.Open(n.folder(node, dying)); !errors.Is(err, died) {
			t.Fatalf("opening %s gives %v", node, err)
		}
	}
	n.checkStartsOnItsOwnStores()
}

func TestAnotherLedgersStateOf010IsRefusedAndStaysWhereThatReleaseLooksForIt(t *testing.T) {
	theirs := filepath.Join(unpack(t, "testdata/networks/0.1.0-joined.tar.gz"), "net/nodes/n1/data/state")
	ours := datadir.Config{FS: vfs.Default, Dir: t.TempDir(), Genesis: governancetest.New(1, 12, 4).Genesis}
	check(t, os.Symlink(theirs, filepath.Join(ours.Dir, "state")))
	before := must(filepath.Glob(theirs + "/*"))
	_, err := datadir.Open(ours)
	if after := must(filepath.Glob(theirs + "/*")); err == nil || !strings.Contains(err.Error(), "right volumes") || !reflect.DeepEqual(before, after) {
		t.Errorf("the error is %v, and the volume holds %v", err, after)
	}
}

func TestANodeThatJoinedUnderTheLastReleaseHasTheOthersRows(t *testing.T) {
	n := reviveInPlace(t)
	rowsOf := func(node string) (size uint64, rows []state.Row) {
		machine := must(state.Open(n.folder(node, vfs.Default).State()))
		defer machine.Close()
		view := machine.View()
		defer view.Release()
		for prefix := byte('a'); prefix <= rules.IndexPrefix; prefix++ {
			rows = append(rows, must(view.Scan([]byte{prefix}, nil, 1<<20))...)
		}
		return view.Size(), rows
	}
	_, want := rowsOf("n1")
	if size, got := rowsOf("n3"); size < 500 || got[len(got)-1].Key[0] != rules.IndexPrefix || !reflect.DeepEqual(got, want) {
		t.Fatalf("at size %d it has %d rows, and a founder %d", size, len(got), len(want))
	}
	n.checkStartsOnItsOwnStores()
}
