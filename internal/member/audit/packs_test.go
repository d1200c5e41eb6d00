package audit

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/receipt"
)

// packed is a ledger with waypoints, of which the last is at size 700.
type packed struct {
	*ledger
	waypoints map[uint64]*entry.Certificate // by their bundles' first positions
}

// newPacked returns a ledger whose nodes change once. Ledgers with other tags share only their first entries.
func newPacked(tag string) *packed {
	p := &packed{found(), map[uint64]*entry.Certificate{}}
	for size := uint64(100); size <= 700; size += 100 {
		if size == 300 {
			p.replace("n4")
		}
		p.waypoints[(size-1)/32*32] = p.grow(fmt.Sprint(tag, size, "-"), size).newest
	}
	p.grow(tag, 740)
	return p
}

// writePacks cuts a ledger into packs at some positions, and returns their paths.
func (p *packed) writePacks(dir string, bounds ...uint64) (paths []string) {
	for ; len(bounds) > 1; bounds = bounds[1:] {
		var file bytes.Buffer
		w := must(pack.NewWriter(pack.Standard, &file, bounds[0], &p.tree))
		for at := w.End(); at < bounds[1]; at = w.End() {
			w.Add(&pack.Bundle{First: at, Root: pack.RootOf(p.entries[at:][:32]), Waypoint: p.waypoints[at], Entries: p.entries[at:][:32]})
		}
		name, _, err := w.Finish()
		paths = append(paths, filepath.Join(dir, name.String()))
		must(0, errors.Join(err, os.WriteFile(paths[len(paths)-1], file.Bytes(), 0o600)))
	}
	return paths
}

func (p *packed) auditPacks(t *testing.T, dir string, options Options) (*Report, error) {
	trust := must(receipt.NewTrust(p.id(), receipt.Lineage{Genesis: p.Genesis.Hash(), First: p.Genesis.FirstSet()}))
	export, err := OpenPacks(t.Context(), bucket.OpenFolder(dir, p.id()), trust)
	if err != nil {
		return nil, err
	}
	options.Scratch, options.CacheBytes, options.Progress = t.TempDir(), 8<<20, quietly
	return export.Audit(t.Context(), p.Genesis, options)
}

func TestPacksAreAuditedWithNothingButTheGenesis(t *testing.T) {
	p, dir, resume := newPacked("A"), t.TempDir(), t.TempDir()
	p.writePacks(dir, 0, 128, 448)
	if report, err := p.auditPacks(t, dir, Options{Resume: resume}); err != nil || report.Size != 400 || report.Transitions != 1 {
		t.Fatalf("it reports %+v (%v)", report, err)
	}
	p.writePacks(dir, 384, 736) // They overlap.
	p.writePacks(dir, 672, 704)
	if report, err := p.auditPacks(t, dir, Options{Resume: resume}); err != nil || report.Root != p.waypoints[672].Root || report.ResumedAt != 400 {
		t.Fatalf("it reports %+v (%v)", report, err)
	}
	if _, err := p.auditPacks(t, dir, Options{Anchor: p.anchor()}); !errors.Is(err, ErrUnfinished) {
		t.Errorf("a later anchor gives %v", err)
	}
	other := found().grow("B", 100)
	if _, err := p.auditPacks(t, dir, Options{Anchor: other.anchor()}); !errors.Is(err, receipt.ErrFork) {
		t.Errorf("the anchor of a fork gives %v", err)
	}
}

func TestNoDamageToAPackPassesAnAudit(t *testing.T) {
	p, dir := newPacked("A"), t.TempDir()
	path := p.writePacks(dir, 0, 128, 448, 736)[1]
	sound := must(os.ReadFile(path))
	for at := len(sound) - 1; at >= 0; at -= len(sound) / 12 {
		harmed := bytes.Clone(sound)
		harmed[at]++
		must(0, os.WriteFile(path, harmed, 0o600))
		_, err := p.auditPacks(t, dir, Options{})
		if fault, ok := errors.AsType[*Fault](err); !ok || fault.Position < 128 || fault.Position >= 448 {
			t.Errorf("byte %d gives %v", at, err)
		}
	}
	p.writePacks(dir, 96, 256, 480)
	if _, err := p.auditPacks(t, dir, Options{}); err != nil {
		t.Errorf("with sound packs beside it, it gives %v", err)
	}
}

func TestAPackOfAForkIsAFaultAndAMissingOneIsNoVerdict(t *testing.T) {
	p, dir := newPacked("A"), t.TempDir()
	must(0, os.Remove(p.writePacks(dir, 0, 128, 736)[0]))
	if _, err := p.auditPacks(t, dir, Options{}); !errors.Is(err, ErrUnfinished) {
		t.Errorf("with a pack missing it gives %v", err)
	}
	newPacked("B").writePacks(dir, 0, 128)
	_, err := p.auditPacks(t, dir, Options{})
	if fault, ok := errors.AsType[*Fault](err); !ok || fault.Position != 0 { // So a resumed audit's state takes none of it.
		t.Errorf("with a fork's pack it gives %v", err)
	}
}

func TestPacksWithAFalseCertificateAreRefused(t *testing.T) {
	unsigned, forked := newPacked("A"), newPacked("A")
	unsigned.waypoints[672].Signers[0].Signature[0]++
	forked.waypoints[672] = forked.Certify(entry.Checkpoint{Size: 700, Set: 1}, forked.signers...)
	for _, p := range []*packed{unsigned, forked} {
		dir := t.TempDir()
		p.writePacks(dir, 0, 736)
		if _, err := p.auditPacks(t, dir, Options{}); err == nil || errors.Is(err, ErrUnfinished) {
			t.Errorf("it gives %v", err)
		}
	}
}

func TestPacksThatStopWithinThePeriodGiveNoVerdict(t *testing.T) {
	p, dir := newPacked("A"), t.TempDir()
	p.writePacks(dir, 0, 448)
	reached := must(p.auditPacks(t, dir, Options{})).Time
	if report, err := p.auditPacks(t, dir, Options{Until: reached}); !errors.Is(err, ErrUnfinished) {
		t.Errorf("it reports %+v (%v)", report, err)
	}
	if _, err := p.auditPacks(t, dir, Options{Until: reached - 1}); err != nil {
		t.Errorf("a period that ends before the packs do gives %v", err)
	}
}

// A set that a recovery order has brought is unknown in the same way.
func TestAHandoverFromASetThatTheAuditorLacksIsNoFault(t *testing.T) {
	p, dir := newPacked("A"), t.TempDir()
	p.NewNode("n5", "bank3")
	p.handOver(p.ChangeNodes([]string{"n5"}, []string{"n4"}))
	p.waypoints[768] = p.grow("B", 800).newest
	p.writePacks(dir, 704, 800)
	if _, err := p.auditPacks(t, dir, Options{}); !errors.Is(err, ErrUnfinished) || !strings.Contains(err.Error(), "--order") {
		t.Errorf("it gives %v", err)
	}
}

// An audit with --since begins with a state too, which it takes from a snapshot.
func TestAnAuditThatBeginsLateNeedsNoPackOfAnEarlierChangeOfNodes(t *testing.T) {
	p, early, late, resume := newPacked("A"), t.TempDir(), t.TempDir(), t.TempDir()
	p.writePacks(early, 0, 448)
	must(p.auditPacks(t, early, Options{Resume: resume}))
	p.writePacks(late, 384, 736)
	export := must(OpenPacks(t.Context(), bucket.OpenFolder(late, p.id()), must(p.anchor().Verify(p.id()))))
	if report, err := export.Audit(t.Context(), p.Genesis, Options{Resume: resume, CacheBytes: 8 << 20, Progress: quietly}); err != nil || report.Size != 700 {
		t.Errorf("it reports %+v (%v)", report, err)
	}
}

func TestPacksBesideAnAnchorAreStillPacks(t *testing.T) {
	p, dir := newPacked("A"), t.TempDir()
	p.writePacks(dir, 0, 736)
	genesis := filepath.Join(dir, "genesis.json")
	must(0, errors.Join(os.WriteFile(genesis, p.Genesis.Marshal(), 0o600), os.WriteFile(filepath.Join(dir, AnchorFile), p.anchor().Marshal(), 0o600)))
	if said, err := exec.Command(localnettest.Binary(t), "audit", dir, "--genesis", genesis).CombinedOutput(); err != nil || !bytes.Contains(said, []byte("first 700")) {
		t.Errorf("%v: %s", err, said)
	}
}
