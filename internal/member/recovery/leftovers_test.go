package recovery_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
)

// recoverAt installs an order whose base ends with a write, in a new voter and some profiles.
func (h *history) recoverAt(last int, profiles ...string) (*recovery.Plan, *recovery.Installation, *nodedir.Node) {
	plan, base := h.mustKeep(last, h.export(newPath(h.t), last))
	in, n := h.installation(plan, owners, profiles...), h.newVoter("n5")
	in.Base, in.Nodes = newPath(h.t), []string{n.Dir}
	check(h.t, os.WriteFile(in.Base, base, 0o600), "")
	must(in.Run(h.t.Context()))
	return plan, in, n
}

func TestAnOrderThatIsBeingReplacedMakesNothingVoid(t *testing.T) {
	h := newHistory(t, 10, cargo)
	signer, disk := h.signer(), h.disk(newPath(t), 7, 9)
	first, in, _ := h.recoverAt(5, signer.Profile.Dir)
	replace := func(source string) (*recovery.Plan, []byte) {
		d := h.inputs(otherVoters)
		d.Trust, d.Earlier = in.Trust, []*recovery.Plan{first}
		check(t, d.OpenPool(t.Context(), source), "")
		defer d.Pool.Close()
		return h.plan(d)
	}
	if better, _ := replace(disk); better.Base.Size != h.sizeAfter(9) {
		t.Errorf("the base has %d of the disk's %d entries", better.Base.Size, h.sizeAfter(9))
	}
	stale, base := replace(h.export(newPath(t), 5))
	for _, evidence := range []string{disk, h.save("later")} {
		if signer.Evidence = []string{evidence}; !hasRisk(must(h.review(signer, stale, base)), recovery.RiskLoss) {
			t.Errorf("a signer that checks %s has no objection", evidence)
		}
	}
}

func TestAPlanTakesWhatAnInterruptedExportHasFetched(t *testing.T) {
	h := newHistory(t, 140, cargo)
	export, bundles := h.export(newPath(t), 5), filepath.Join("tile", "entries")
	check(t, os.CopyFS(filepath.Join(export, bundles), os.DirFS(filepath.Join(h.export(newPath(t), 139), bundles))), "")
	if plan, _ := h.mustKeep(139, export); !doubts(plan, export) {
		t.Error("the plan is sure where the export ended")
	}
}

func TestASignerFindsItsSessionOnTheShortSideOfAFork(t *testing.T) {
	h := newHistory(t, 5, cargo)
	plan, base := h.mustKeep(4, h.export(newPath(t), 4))
	for _, side := range []*history{h, newHistory(t, 2, func(int) string { return "other" })} {
		signer, c := h.signer(), side.certificates[1]
		check(t, os.WriteFile(filepath.Join(signer.Profile.Dir, "checkpoint"), protocol.JSON(merkle.Prefix{Size: c.Size, Root: c.Root}), 0o600), "")
		if objections := must(h.review(signer, plan, base)); slices.Equal(objections, plan.Objections()) != (side == h) {
			t.Errorf("the session is on the base's side: %v; the objections are %v", side == h, objections)
		}
	}
}

func TestARepeatedInstallFinishesAHalfFilledVoter(t *testing.T) {
	h := newHistory(t, 5, cargo)
	plan, in, n := h.recoverAt(4)
	size := func() uint64 {
		data := must(datadir.Open(datadir.Config{FS: vfs.Default, Dir: n.DataDir, Genesis: h.Genesis, Node: "n5"}))
		defer data.Close()
		return data.Ledger.Size()
	}
	h.remove(n.DataDir)
	for range 2 {
		before := size()
		if must(in.Run(t.Context())); size() != plan.Base.Size+1 {
			t.Errorf("a disk with %d entries has %d after an install", before, size())
		}
	}
}

// Set 1 is the order's, and the lineage has no set 2. The damage stands for history that has gone to a bucket.
func TestNoBaseComesFromADiskWithAVoidChangeOfNodes(t *testing.T) {
	for set := uint64(1); set <= 2; set++ {
		h := newHistory(t, 60, cargo)
		first, in, n := h.recoverAt(20)
		for _, c := range h.certificates[30:] {
			c.Set = set
		}
		for _, damaged := range []bool{false, true} {
			disk := h.disk(newPath(t), 59, 59)
			if damaged {
				h.damageBundle(filepath.Join(disk, "ledger", "archive"), 1)
			}
			d := h.inputs(otherVoters)
			d.Trust = in.Trust
			check(t, d.OpenPool(t.Context(), disk, n.Dir), "")
			second, err := d.Save(t.Context(), newPath(t))
			check(t, errors.Join(err, d.Pool.Close()), "")
			if second.Base.Size != first.Base.Size+1 || doubts(second, disk) != (damaged && set == 2) {
				t.Errorf("set %d, damaged %v: the base has %d entries, with the objections %v", set, damaged, second.Base.Size, second.Objections())
			}
		}
	}
}

func TestAPlanReadsAPackWhoseFirstPageAloneIsDamaged(t *testing.T) {
	effort.Medium(t)
	h := newHistory(t, 2080, cargo)
	disk, backup := h.disk(newPath(t), 2030, 2079), t.TempDir()
	h.restart(disk) // for a second pack, which crosses position 4096
	var file []byte
	var path string
	for _, original := range must(filepath.Glob(filepath.Join(disk, "ledger", "archive", "*.pack"))) {
		file, path = must(os.ReadFile(original)), filepath.Join(backup, filepath.Base(original))
		check(t, os.WriteFile(path, file, 0o600), "")
	}
	keepsAll := func() { // The pack ends with a write.
		plan, base, err := h.planFrom(t, backup)
		if check(t, err, ""); plan.Base.Size != h.sizeAfter(2078)-1 {
			t.Fatalf("the base has %d entries, and the sources are %v", plan.Base.Size, plan.Sources)
		}
		h.checkInstalls(t, plan, base)
	}
	keepsAll()
	index := 0
	check(t, pack.Scan(bytes.NewReader(file), int64(len(file)), func(header pack.Header, offset int64, _ []byte) error {
		index = int(offset) + int(header.Length)
		return nil
	}), "")
	check(t, os.WriteFile(path, flipBit(file, index+40), 0o600), "")
	keepsAll()
}
