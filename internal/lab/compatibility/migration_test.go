package compatibility

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/internal/version"
	"tidewater.example/tidewater/rules"
)

const joined = "testdata/networks/0.1.0-joined.tar.gz"

func (n revived) folder(node string, fs vfs.FS) datadir.Config {
	genesis := must(governance.ReadGenesis(filepath.Join(n.dir, "net", "genesis.json")))
	return datadir.Config{FS: fs, Dir: n.DataDir(node), Genesis: genesis, CacheBytes: 1 << 20}
}

// checkStartsOnItsOwnStores starts every node, and expects each to count and to keep its state.
func (n revived) checkStartsOnItsOwnStores() {
	n.startAll(n.binary)
	for _, node := range n.Nodes() {
		if strings.Contains(n.log(node), "set aside") {
			n.t.Errorf("%s has lost its state", node)
		}
	}
	n.run("bill show shipper1/OLD-1 --as net/members/bank1")
	n.run("record put started again --as net/members/bank1")
}

func TestNodesThatAllDieWhileTheyMigrateResume(t *testing.T) {
	n, died := revive(t, joined, "0.2.0"), errors.New("died")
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
	theirs := filepath.Join(unpack(t, joined), "net/nodes/n1/data/state")
	ours := datadir.Config{FS: vfs.Default, Dir: t.TempDir(), Genesis: governancetest.New(1, 12, 4).Genesis}
	check(t, os.Symlink(theirs, filepath.Join(ours.Dir, "state")))
	before := must(filepath.Glob(theirs + "/*"))
	_, err := datadir.Open(ours)
	if after := must(filepath.Glob(theirs + "/*")); err == nil || !strings.Contains(err.Error(), "right volumes") || !reflect.DeepEqual(before, after) {
		t.Errorf("the error is %v, and the volume holds %v", err, after)
	}
}

func TestANodeThatJoinedUnder010HasTheOthersRows(t *testing.T) {
	n := revive(t, joined, "0.2.0")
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

// Each stored network has accepted the release after its own, which this build passes for.
func TestANetworkThatWasKilledUnderLoadStartsOnItsOwnStores(t *testing.T) {
	effort.Long(t)
	for release, next := range map[string]string{"0.1.0": "0.2.0", "0.2.0": "0.3.0", "0.3.0": "0.4.0", "0.4.0": "0.5.0", "0.5.0": "0.6.0"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			if next == version.Code {
				next = ""
			}
			n := revive(t, "testdata/networks/"+release+".tar.gz", next)
			n.checkStartsOnItsOwnStores()
			for _, node := range n.Nodes() {
				if release != "0.1.0" && !strings.Contains(n.log(node), "disk_current=true") { // The stamps of 0.1.0 do not say whose they are.
					t.Errorf("%s distrusts its disk", node)
				}
			}
			n.checkOldReceipts()
		})
	}
}
