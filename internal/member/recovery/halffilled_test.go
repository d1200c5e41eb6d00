package recovery_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/internal/node/datadir"
)

func TestANodeThatWasStartedOnAHalfFilledDiskIsNotCalledAVoter(t *testing.T) {
	h := newHistory(t, 5, cargo)
	_, in, n := h.recoverAt(4)
	check(t, n.EndNew(), "")
	for _, want := range []recovery.Role{recovery.RoleVoter, recovery.RoleEmptyVoter} {
		check(t, must(datadir.Open(datadir.Config{FS: vfs.Default, Dir: n.DataDir, Genesis: h.Genesis, Node: "n5"})).Close(), "")
		if got := must(in.Run(t.Context()))["n5"]; got != want {
			t.Errorf("its role is %q, and not %q", got, want)
		}
		h.remove(n.DataDir)
	}
}
