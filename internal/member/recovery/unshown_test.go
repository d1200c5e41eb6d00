package recovery_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
)

func TestAPlanDropsNoOrderUnasked(t *testing.T) {
	h := newHistory(t, 10, cargo)
	_, in, _ := h.recoverAt(5)
	d := h.inputs(otherVoters)
	d.Trust = in.Trust
	check(t, d.OpenPool(t.Context(), h.disk(newPath(t), 7, 9)), "")
	defer d.Pool.Close()
	_, err := d.Save(t.Context(), newPath(t))
	check(t, err, "--replaces")
}

func TestAHalfFilledVoterIsNotCalledInstalledWithoutTheBase(t *testing.T) {
	h := newHistory(t, 5, cargo)
	_, in, n := h.recoverAt(4)
	h.remove(n.DataDir)
	check(t, must(datadir.Open(datadir.Config{FS: vfs.Default, Dir: n.DataDir, Genesis: h.Genesis, Node: "n5"})).Close(), "")
	in.Base = ""
	_, err := in.Run(t.Context())
	check(t, err, "--base")
}

// hasSeen gives a signer a checkpoint from before any recovery.
func (h *history) hasSeen(signer *recovery.Signer, c *entry.Certificate) {
	check(h.t, os.WriteFile(filepath.Join(signer.Profile.Dir, "checkpoint"), protocol.JSON(merkle.Prefix{Size: c.Size, Root: c.Root}), 0o600), "")
}

func namesSession(objections []recovery.Objection) bool {
	return slices.ContainsFunc(objections, func(o recovery.Objection) bool { return strings.HasPrefix(o.Reason, "the session in") })
}

func TestASignerIsToldThatItsSessionCouldNotBeCompared(t *testing.T) {
	h := newHistory(t, 140, cargo)
	disk, signer := h.disk(newPath(t), 135, 139), h.signer()
	h.damageBundle(filepath.Join(disk, "ledger", "archive"), 0)
	plan, base := h.mustKeep(139, disk)
	for write, told := range map[int]bool{1: true, 137: false} {
		h.hasSeen(signer, h.certificates[write])
		if objections := must(h.review(signer, plan, base)); namesSession(objections) != told {
			t.Errorf("a signer that has seen write %d is told %v", write, objections)
		}
	}
}

func TestASignerComparesWhatItSawBeforeAReplacedOrder(t *testing.T) {
	h := newHistory(t, 10, cargo)
	signer := h.signer()
	first, _, _ := h.recoverAt(5, signer.Profile.Dir)
	d := h.inputs(otherVoters)
	d.Earlier = []*recovery.Plan{first}
	plan, base := h.plan(d)
	for _, side := range []*history{h, newHistory(t, 2, func(int) string { return "other" })} {
		h.hasSeen(signer, side.certificates[1])
		if objections := must(h.review(signer, plan, base)); namesSession(objections) == (side == h) {
			t.Errorf("the session is on the base's side: %v; the objections are %v", side == h, objections)
		}
	}
}
