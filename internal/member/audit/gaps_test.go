package audit

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

func lose(bounds ...uint64) (lost []governance.Span) {
	for pair := range slices.Chunk(bounds, 2) {
		lost = append(lost, governance.Span{First: pair[0], End: pair[1]})
	}
	return copies.Union(lost)
}

// checkGaps wants an export that lacks just what is lost, proves the entries beside that, and passes an audit.
func (l *ledger) checkGaps(t *testing.T, dir string) {
	t.Helper()
	export := l.export(t, dir)
	if !slices.Equal(export.Gaps(), l.lost) {
		t.Fatalf("the export lacks %v, and %v are lost", export.Gaps(), l.lost)
	}
	for _, gap := range l.lost {
		must(export.Receipt(gap.End))
		if gap.First > 0 {
			must(export.Receipt(gap.First - 1))
		}
		if _, err := export.Receipt(gap.First); err == nil || !strings.Contains(err.Error(), "lacks "+gap.String()) {
			t.Fatalf("a receipt in the gap: %v", err)
		}
	}
	report, err := l.audit(t, dir, l.anchor())
	if err != nil || report.Size != l.size() || (report.Remainder != nil) != (len(l.lost) > 0) {
		t.Fatalf("the audit gives %+v, %v", report, err)
	}
	// No request here has more than 19 writes, and no more than 41 entries lie between root entries.
	if r := report.Remainder; r != nil && (r.From > l.lost[0].First || r.From+42 < l.lost[0].First || r.Unverified > uint64(36*len(l.lost))) {
		t.Fatalf("the audit checks too little, or too much: %+v", r)
	}
}

func TestAnExportGoesOnPastLostRangesAndFillsThemLater(t *testing.T) {
	effort.Long(t)
	cases := [][]uint64{{0, 1}, {0, 512}, {1, 1024}, {256, 512}, {255, 257}, {700, 1499}, {32, 64, 96, 1100}}
	random := rand.New(rand.NewPCG(1, 2))
	for range 6 {
		bounds := []uint64{random.Uint64N(1500), random.Uint64N(1500), random.Uint64N(1500), random.Uint64N(1500)}
		slices.Sort(bounds)
		cases = append(cases, bounds)
	}
	for _, bounds := range cases {
		t.Run(fmt.Sprint(bounds), func(t *testing.T) {
			t.Parallel()
			l, dir := found().grow("A", 600).replace("n4").grow("B", 1500), t.TempDir()
			l.lost = lose(bounds...)
			l.checkGaps(t, dir)
			l.grow("C", 1900)
			must(Open(dir, l.id()))
			if _, fetched, err := Update(t.Context(), dir, l.id(), l, quietly); err != nil || fetched != 400 {
				t.Fatalf("400 new entries cost %d: %v", fetched, err)
			}
			if err := errors.Join(os.Remove(filepath.Join(dir, gapsFile)), os.RemoveAll(filepath.Join(dir, "tile/0"))); err != nil {
				t.Fatal(err)
			}
			l.checkGaps(t, dir)
			l.lost = copies.Without(l.lost, lose(0, 300))
			l.checkGaps(t, dir)
			l.lost = nil
			l.checkGaps(t, dir)
		})
	}
}

func TestAGapMaySwallowATileOfHashesOfHashes(t *testing.T) {
	effort.Medium(t)
	l, dir := found().grow("A", 1<<16+600), t.TempDir()
	l.lost = lose(0, 1<<16+300)
	l.checkGaps(t, dir)
	l.checkGaps(t, dir)
}

func TestAnExportKeepsWhatTheNodesHaveLostAndAnAuditResumesAtAGap(t *testing.T) {
	l, dir, kept := found().grow("A", 600), t.TempDir(), t.TempDir()
	l.export(t, dir)
	l.grow("B", 1500).lost = lose(100, 400, 800, 1100)
	audit := func(export *Export) *Report {
		return must(export.Audit(t.Context(), l.Genesis, Options{Resume: kept, CacheBytes: 8 << 20, Progress: quietly, Lost: l.lost}))
	}
	export := l.export(t, dir)
	first, again := audit(export), audit(export)
	if !slices.Equal(first.Remainder.Gaps, lose(800, 1100)) || again.ResumedAt != first.Remainder.From || again.Writes != first.Writes {
		t.Fatalf("the audits give %+v and %+v", first, again)
	}
	l.lost = nil
	if whole, fresh := audit(l.export(t, dir)), must(l.audit(t, dir, nil)); whole.Remainder != nil || whole.Writes != fresh.Writes {
		t.Fatalf("once the gap is filled, the resumed audit gives %+v and a fresh one %+v", whole, fresh)
	}
}

func TestAnAuditFindsFaultsAfterAGap(t *testing.T) {
	for want, forge := range map[string]func(*ledger) []byte{
		"is not signed by key": func(l *ledger) []byte {
			header := entry.Header{Time: now, Member: "shipper1", Sealed: true, Seal: entry.Seal{Entries: 1, Key: 1, Expiry: now}}
			return append(header.Append(nil), l.Request("shipper1", now, issue("FORGED")).Bodies[0]...)
		},
		"Merkle root is not": func(l *ledger) []byte { return l.rootEntry(func(r *entry.Root) { r.Tree[0]++ }) },
		"signed by a voter": func(l *ledger) []byte {
			return bytes.Replace(l.rootEntry(func(*entry.Root) {}), []byte("n1"), []byte("n2"), 1)
		},
		"term or time": func(l *ledger) []byte { return l.rootEntry(func(r *entry.Root) { r.Time-- }) },
	} {
		l, dir := found().grow("A", 900), t.TempDir()
		l.record(forge(l))
		l.record(l.rootEntry(func(*entry.Root) {}))
		l.certify()
		l.lost = lose(100, 600)
		l.export(t, dir)
		_, err := l.audit(t, dir, nil)
		if fault, ok := errors.AsType[*Fault](err); !ok || fault.Position != 900 || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: the audit gives %v", want, err)
		}
	}
}

func TestAGapsHashesAreHeldToTheRoot(t *testing.T) {
	l, dir := found().grow("A", 1500), t.TempDir()
	l.lost = lose(100, 1100)
	sound := l.export(t, dir).tiles.gaps[0]
	for i := range sound.Hashes {
		forged := gap{sound.Span, slices.Clone(sound.Hashes)}
		forged.Hashes[i][0]++
		if err := (gaps{forged}).write(dir); err != nil {
			t.Fatal(err)
		}
		if _, err := l.audit(t, dir, nil); err == nil {
			t.Errorf("the audit passes with a wrong hash %d", i)
		}
	}
	l.checkGaps(t, dir)
}

// A gap can cut a request, whose first entry names the key.
func TestAReceiptBesideAGapIsValid(t *testing.T) {
	l, dir, receipts := found().grow("A", 200), t.TempDir(), t.TempDir()
	l.lost = lose(0, 32)
	export := l.export(t, dir)
	if _, err := export.Key(32); err == nil {
		t.Fatal("the gap cuts no request")
	}
	for position := uint64(32); position < 100; position++ {
		must(0, os.WriteFile(filepath.Join(receipts, fmt.Sprint(position, ".json")), must(export.Receipt(position)).Marshal(), 0o600))
	}
	genesis := filepath.Join(t.TempDir(), "genesis.json")
	must(0, os.WriteFile(genesis, l.Genesis.Marshal(), 0o600))
	if said, err := exec.Command(localnettest.Binary(t), "verify", receipts, "--ledger", dir, "--genesis", genesis).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
}
