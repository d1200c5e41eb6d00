package compatibility

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// stored is one release's unpacked folder.
type stored struct {
	dir     string
	genesis *governance.Genesis
	export  *audit.Export
}

func (s stored) path(name string) string { return filepath.Join(s.dir, name) }

func TestEveryStoredLedgerOpensWhole(t *testing.T) {
	effort.Medium(t)
	paths := must(filepath.Glob("testdata/*.tar.gz"))
	for version := 1; version <= governancetest.NewestFrozenVersion; version++ {
		if path := fmt.Sprintf("testdata/0.%d.0.tar.gz", version); !slices.Contains(paths, path) {
			t.Errorf("version %d of apply has no stored ledger, %s", version, path)
		}
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			s := stored{dir: unpack(t, path)}
			s.genesis = must(governance.ReadGenesis(s.path("genesis.json")))
			s.export = must(audit.Open(s.path("export"), s.genesis.ID()))
			t.Run("export", s.auditExport)
			if filepath.Base(path) != "0.1.0.tar.gz" {
				t.Run("export with a gap", s.auditExportWithGap)
			}
			t.Run("receipts", s.verifyReceipts)
			t.Run("data", s.openData)
		})
	}
}

func (s stored) auditExport(t *testing.T) {
	var then audit.Report
	check(t, json.Unmarshal(must(os.ReadFile(s.path("audit.json"))), &then))
	anchor := must(audit.ReadFile(s.path("anchor.json"), receipt.ParseAnchor))
	now, err := s.export.Audit(t.Context(), s.genesis, audit.Options{Anchor: anchor, Scratch: t.TempDir(), Progress: func(_, _ uint64) {}})
	check(t, err)
	if !reflect.DeepEqual(*now, then) || now.Transitions == 0 {
		t.Errorf("the audit reports %+v, and once reported %+v", *now, then)
	}
}

func (s stored) auditExportWithGap(t *testing.T) {
	export := must(audit.Open(s.path("export-with-gap"), s.genesis.ID()))
	report := must(export.Audit(t.Context(), s.genesis, audit.Options{Anchor: s.export.Anchor, Scratch: t.TempDir(), Progress: func(_, _ uint64) {}}))
	if r := report.Remainder; r == nil || len(r.Gaps) != 1 || r.Gaps[0] != (governance.Span{End: 32}) {
		t.Errorf("the audit reports %+v", r)
	}
}

func (s stored) verifyReceipts(t *testing.T) {
	sets := map[uint64]bool{}
	for _, path := range must(filepath.Glob(s.path("receipts/*"))) {
		r, err := audit.ReadFile(path, receipt.Parse)
		if err == nil {
			_, err = receipt.Verify(r, s.genesis.ID())
		}
		if err != nil {
			t.Fatalf("%s: %v", filepath.Base(path), err)
		}
		sets[r.Certificate.Set] = true
	}
	if !sets[0] || !sets[1] {
		t.Errorf("the receipts come from sets %v only", sets)
	}
	for _, line := range []string{
		"verify receipts --genesis genesis.json --anchor anchor.json --ledger export",
		"verify receipts/issue.json --genesis genesis.json --file bill.json",
	} {
		command := exec.Command(localnettest.Binary(t), strings.Fields(line)...)
		command.Dir = s.dir
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", line, err, output)
		}
	}
}

// A node sets aside what it cannot read, and fetches it again. After an upgrade of every node there would
// be nobody to fetch it from, so here any repair is a failure.
func (s stored) openData(t *testing.T) {
	var complaints bytes.Buffer
	log := slog.New(slog.NewTextHandler(&complaints, &slog.HandlerOptions{Level: slog.LevelWarn}))
	data, err := datadir.Open(datadir.Config{FS: vfs.Default, Dir: s.path("data"), Genesis: s.genesis, Log: log})
	check(t, err)
	defer func() {
		if err := data.Close(); err != nil || complaints.Len() > 0 {
			t.Errorf("closing gave %v, and the log has:\n%s", err, &complaints)
		}
	}()
	entries := s.readLedger(t, data.Ledger)
	if transition := s.export.Anchor.Lineage.Links[0].Position; data.State.Size() <= transition {
		t.Fatalf("the state is at %d, and was past %d", data.State.Size(), transition)
	}
	replayed := state.NewInMemory(s.genesis, state.NewMemoryStore())
	for _, machine := range []*state.Machine{data.State, replayed} {
		catchUp(t, machine, must(merkle.EdgeAt(data.Ledger, machine.Size())), entries[machine.Size():])
	}
	compareStates(t, data.State, replayed)
}

func catchUp(t *testing.T, machine *state.Machine, tree *merkle.Edge, entries [][]byte) {
	for _, unit := range must(machine.PrepareEntries(entries, true)) {
		check(t, machine.Apply(unit, tree))
		for _, leaf := range unit.Leaves {
			tree.Append(leaf)
		}
	}
	check(t, machine.Advance())
}

// readLedger returns the committed entries, after proving each from the stored tree.
func (s stored) readLedger(t *testing.T, l *ledger.Ledger) (entries [][]byte) {
	if term, _ := l.Vote(); l.Damaged() || !l.Whole() || l.Archived() == 0 || term == 0 || l.Stamp().Start == 0 {
		t.Fatalf("damaged: %v, holes: %v, archived: %d, term: %d, stamp: %v", l.Damaged(), l.Missing(), l.Archived(), term, l.Stamp())
	}
	newest, exported := l.Certificate(), s.export.Anchor.Certificate
	check(t, s.export.Trust.CheckCertificate(newest))
	check(t, s.export.Trust.CheckCertificate(l.Waypoint(0)))
	if root, err := l.RootAt(exported.Size); err != nil || root != exported.Root || newest.Size < exported.Size {
		t.Fatalf("a ledger certified up to %d does not hold its export of %d: %v", newest.Size, exported.Size, err)
	}
	for position := range newest.Size {
		e, path := must(l.Entry(position)), must(merkle.ProveInclusion(l, position, newest.Size))
		check(t, merkle.CheckInclusion(merkle.LeafHash(e), position, newest.Size, path, newest.Root))
		entries = append(entries, e)
	}
	return entries
}

// compareStates wants the very rows that this release would have made, the local indexes too.
func compareStates(t *testing.T, opened, replayed *state.Machine) {
	if opened.Digest() != replayed.Digest() || opened.Time() != replayed.Time() || opened.Term() != replayed.Term() {
		t.Error("the state's digest, time or term is not that of a replay")
	}
	got, want := opened.View(), replayed.View()
	defer got.Release()
	defer want.Release()
	for first := 1; first < 256; first++ { // 0 is the store's own record of its position
		prefix := []byte{byte(first)}
		if !reflect.DeepEqual(must(got.Scan(prefix, nil, 1<<20)), must(want.Scan(prefix, nil, 1<<20))) {
			t.Errorf("the rows under %q are not those of a replay", prefix)
		}
	}
	const id = "shipper1/TWL-2027-000117"
	if bill := must(trade.DecodeBill(id, must(got.Get(trade.BillKey(id))))); bill.State != trade.Accomplished {
		t.Errorf("the bill is %v", bill.State)
	}
	if held := must(got.Scan(append(trade.ListPrefix(trade.Held, "bank3"), byte(trade.KindBill)), nil, 10)); len(held) != 3 {
		t.Errorf("bank3 holds %d bills", len(held))
	}
}
