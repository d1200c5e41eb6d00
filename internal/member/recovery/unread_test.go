package recovery_test

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/internal/member/recovery/pool"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/receipt"
)

// doubts tells whether nobody can sign a plan without giving a source up by name.
func doubts(plan *recovery.Plan, source string) bool {
	return slices.ContainsFunc(plan.Objections(), func(o recovery.Objection) bool { return o.Risk == recovery.RiskUnread && o.Source == source })
}

// mustKeep plans from some paths, and wants a base that ends with a write and can be installed.
func (h *history) mustKeep(last int, paths ...string) (*recovery.Plan, []byte) {
	h.t.Helper()
	plan, base, err := h.planFrom(h.t, paths...)
	if check(h.t, err, ""); plan.Base.Size != h.sizeAfter(last) {
		h.t.Fatalf("the base has %d entries, and not %d; the sources are %v", plan.Base.Size, h.sizeAfter(last), plan.Sources)
	}
	h.checkInstalls(h.t, plan, base)
	return plan, base
}

// node makes bank1's old node, with no data as yet.
func (h *history) node() *nodedir.Node {
	settings := nodedir.Settings{Name: "n1", Owner: "bank1", Listen: "127.0.0.1:7401", Platform: h.t.TempDir()}
	return must(nodedir.Create(filepath.Join(h.t.TempDir(), "n1"), settings))
}

// countedNode is node with a platform counter that has counted up to a write. Disks that are made afterwards bear its stamps.
func (h *history) countedNode(last int) *nodedir.Node {
	n := h.node()
	counter := must(platform.OpenCounter(vfs.Default, n.Settings.Platform, platform.Owner{Ledger: h.Genesis.ID(), Node: "n1"}))
	h.start = must(counter.Begin())
	mark := platform.Extent{MarkSize: h.sizeAfter(last), MarkRoot: h.certificates[last].Root}
	check(h.t, errors.Join(counter.Advance(platform.Stamp{Start: h.start, Sync: uint64(last + 1)}, mark), counter.Close()), "")
	return n
}

// restart opens and closes a data folder, as a start of its node does.
func (h *history) restart(dir string) {
	check(h.t, must(datadir.Open(datadir.Config{FS: vfs.Default, Dir: dir, Genesis: h.Genesis, Node: "n1"})).Close(), "")
}

// giveVolume moves a part of a data folder elsewhere, and links to it.
func (h *history) giveVolume(data, part string) (volume string) {
	volume = filepath.Join(h.t.TempDir(), "volume")
	check(h.t, errors.Join(os.Rename(filepath.Join(data, part), volume), os.Symlink(volume, filepath.Join(data, part))), "")
	h.restart(data)
	return volume
}

func newPath(t *testing.T) string { return filepath.Join(t.TempDir(), "copy") }

func TestTwoDamagedLogsMakeUpForEachOther(t *testing.T) {
	h := newHistory(t, 40, cargo)
	counter := h.countedNode(39).Dir
	one, other := h.disk(newPath(t), 20, 39), h.disk(newPath(t), 20, 30)
	h.damage(one, 30, flipBit) // The other has no certificate for this write.
	h.damage(other, 25, flipBit)
	if plan, _ := h.mustKeep(39, one, other, counter); len(plan.Objections()) > 0 {
		t.Error(plan.Objections())
	}
}

func TestWritesPastAHoleMustBeGivenUpByName(t *testing.T) {
	h := newHistory(t, 40, cargo)
	for _, source := range []string{h.disk(newPath(t), 20, 39), h.export(newPath(t), 39)} {
		h.damage(source, 30, flipBit)
		plan, _ := h.mustKeep(29, source)
		check(t, recovery.CheckGivenUp(plan.Objections(), []string{"another"}), "--give-up")
		check(t, recovery.CheckGivenUp(plan.Objections(), []string{source + "/"}), "")
	}
}

func TestADamagedLastWriteMustBeGivenUpByName(t *testing.T) {
	h := newHistory(t, 40, cargo)
	export := h.export(newPath(t), 39)
	h.damage(export, 39, flipBit)
	if plan, _ := h.mustKeep(38, export); !doubts(plan, export) || len(plan.Losses) != 1 || !plan.Losses[0].Saved {
		t.Error(plan.Objections())
	}
	plan, _ := h.mustKeep(39, export, h.export(newPath(t), 39)) // So a better plan can exist.
	check(t, recovery.CheckGivenUp(plan.Objections(), nil), "")
}

func TestAVolumeThatIsAwayIsNotTakenForEmpty(t *testing.T) {
	h := newHistory(t, 40, cargo)
	export := h.export(newPath(t), 30)
	for _, mountPoint := range []bool{false, true} {
		n := h.node()
		h.remove(h.giveVolume(h.disk(n.DataDir, 20, 39), "."))
		if mountPoint {
			check(t, errors.Join(os.Remove(n.DataDir), os.Mkdir(n.DataDir, 0o700)), "")
		}
		if plan, _ := h.mustKeep(30, n.Dir, export); !doubts(plan, n.Dir) {
			t.Error("the planner is told", plan.Sources)
		}
		plan, base := h.mustKeep(30, export)
		signer := h.signer()
		signer.Nodes = []string{n.Dir}
		check(t, recovery.CheckGivenUp(must(h.review(signer, plan, base)), nil), "volume")
	}
}

// A log whose last frames have become zeros looks like a shorter one.
func TestThePlatformCounterShowsThatALogHasLostItsEnd(t *testing.T) {
	h := newHistory(t, 40, cargo)
	n := h.countedNode(39)
	h.damage(h.disk(n.DataDir, 20, 39), 35, zeroFromBlock)
	plan, base := h.mustKeep(34, n.DataDir)
	signer := h.signer()
	signer.Nodes = []string{n.Dir}
	if objections := must(h.review(signer, plan, base)); len(objections) != 1 || objections[0].Risk != recovery.RiskLoss {
		t.Error(objections)
	}
}

func TestALogThatItsNodeHasCutBackIsInDoubt(t *testing.T) {
	h := newHistory(t, 40, cargo)
	disk := h.disk(newPath(t), 20, 39)
	h.damage(disk, 30, flipBit)
	l := must(ledger.Open(vfs.Default, filepath.Join(disk, "ledger"), ledger.Options{Inline: true}))
	check(t, errors.Join(l.DropRift(), l.Close()), "")
	if plan, _ := h.mustKeep(29, disk); !doubts(plan, disk) {
		t.Error(plan.Sources)
	}
}

func TestDisksOfBothSidesOfAForkAreRefused(t *testing.T) {
	h := newHistory(t, 60, cargo)
	other := newHistory(t, 45, func(write int) string { return map[bool]string{true: "cargo", false: "other"}[write < 40] })
	counter := h.countedNode(59).Dir
	longer, shorter := h.disk(newPath(t), 55, 59), other.disk(newPath(t), 20, 44)
	for _, start := range []string{"the genesis", "a state past the shorter side"} {
		if _, _, err := h.planFrom(t, shorter, longer); !errors.Is(err, receipt.ErrFork) {
			t.Errorf("from %s: %v", start, err)
		}
		if start == "the genesis" {
			h.damageBundle(filepath.Join(longer, "ledger", "archive"), 0)
			h.damageBundle(filepath.Join(shorter, "ledger", "archive"), 0)
		}
	}
	plan, base := h.mustKeep(59, longer, counter)
	signer := h.signer()
	signer.Evidence = []string{shorter, h.export(newPath(t), 41)}
	if objections := must(h.review(signer, plan, base)); len(objections) != 3 || objections[2].Risk != recovery.RiskFork ||
		objections[1].Reason != (recovery.Loss{Source: shorter, Size: other.sizeAfter(43), Saved: true}).String() {
		t.Errorf("a signer of the shorter side is told %v", objections)
	}
}

func modTimes(dir string) map[string]time.Time {
	times := map[string]time.Time{}
	_ = filepath.WalkDir(dir, func(path string, file fs.DirEntry, _ error) error {
		times[path] = must(file.Info()).ModTime()
		return nil
	})
	return times
}

// A disk that is mounted read-only serves only if nothing is written to it.
func TestAStateOnAVolumeIsUsedAndLeftAsItIs(t *testing.T) {
	h := newHistory(t, 40, cargo)
	disk := h.disk(newPath(t), 30, 39)
	volume := h.giveVolume(disk, "state")
	h.remove(disk, "ledger", "archive", "*.pack")
	h.remove(volume, "volume", "state", "*", "lock")
	before := modTimes(volume)
	if plan, _ := h.mustKeep(39, disk); plan.From != h.sizeAfter(30) || doubts(plan, disk) {
		t.Errorf("the base starts at %d: %v", plan.From, plan.Sources)
	}
	if !maps.Equal(before, modTimes(volume)) {
		t.Error("the plan has written to the state's folder")
	}
}

func TestABaseStartsAtTheSnapshotInABucket(t *testing.T) {
	h := newHistory(t, 60, cargo)
	bucket := h.bucket(50)
	export := h.export(newPath(t), 55)
	h.damage(export, 3, flipBit)
	if plan, _ := h.mustKeep(55, bucket, export); plan.From != h.sizeAfter(50) || recovery.CheckGivenUp(plan.Objections(), nil) != nil {
		t.Errorf("the base starts at %d: %v", plan.From, plan.Sources)
	}

	// Only a damaged log has the entries at the snapshot, and only an older export has the tree's edge.
	disk, older := h.disk(newPath(t), 20, 59), h.export(newPath(t), 30)
	h.remove(disk, "state")
	h.remove(disk, "ledger", "archive")
	h.damage(disk, 25, flipBit)
	h.damage(older, 3, flipBit)
	h.mustKeep(59, bucket, disk, older)
	if plan, _ := h.mustKeep(2, bucket, older); !doubts(plan, bucket) {
		t.Errorf("nothing is said of a snapshot that could not be used: %v", plan.Sources)
	}
}

func TestADiskThatAnEarlierRecoveryHasMadeVoidIsNoFork(t *testing.T) {
	h := newHistory(t, 40, cargo)
	first, base := h.mustKeep(30, h.export(newPath(t), 30))
	in, n := h.installation(first, owners), h.newVoter("n5")
	in.Base, in.Nodes = newPath(t), []string{n.Dir}
	check(t, os.WriteFile(in.Base, base, 0o600), "")
	must(in.Run(t.Context()))

	d := h.inputs(otherVoters)
	d.Trust, d.Pool = in.Trust, must(pool.Open(t.Context(), h.Genesis, in.Trust, h.disk(newPath(t), 35, 39), n.Dir))
	defer d.Pool.Close()
	if second := must(d.Save(t.Context(), newPath(t))); second.Base.Size != first.Base.Size+1 || len(second.Objections()) > 0 {
		t.Errorf("the second base has %d entries: %v", second.Base.Size, second.Objections())
	}
}

func TestSoundFramesThatANodeHasDroppedServeARecovery(t *testing.T) {
	h := newHistory(t, 40, cargo)
	options, export := ledger.Options{Inline: true}, h.export(newPath(t), 31)
	sound := must(ledger.Open(vfs.Default, filepath.Join(h.disk(newPath(t), 31, 31), "ledger"), options))
	defer sound.Close()
	for how, drop := range map[string]func(dir string) error{
		"for a peer's entries": func(dir string) error {
			l := must(ledger.Open(vfs.Default, dir, options))
			return errors.Join(l.DropRift(), l.Close())
		},
		"for a snapshot": func(dir string) error {
			return ledger.Rebase(vfs.Default, dir, options, must(sound.Base(sound.Size())))
		},
	} {
		disk := h.disk(newPath(t), 20, 39)
		h.damage(disk, 30, flipBit)
		h.damage(disk, 38, flipBit)
		dir := filepath.Join(disk, "ledger")
		check(t, drop(dir), "")
		h.mustKeep(37, disk, export)

		l := must(ledger.Open(vfs.Default, dir, options))
		check(t, errors.Join(l.Write(l.Cut(platform.Stamp{Start: 2, Sync: 1})), l.Close()), "")
		h.restart(disk)
		if left := must(filepath.Glob(filepath.Join(dir, "*.dropped"))); len(left) > 0 {
			t.Errorf("what was dropped %s is still kept once the node has caught up: %v", how, left)
		}
	}
}
