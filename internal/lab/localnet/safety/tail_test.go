package safety

import (
	"os/exec"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

// pileUp gives some voters root entries of the largest kind, up to so many bytes or until they take no more. It certifies none.
func (l *liar) pileUp(bytes int, voters ...string) (piled int) {
	const batch = 400 // about the most in one append
	for piled < bytes {
		from, each := l.size(), 0
		for range batch {
			each = l.addRoot(entry.MaxNonces)
		}
		taken := l.tell(from, voters...)
		if piled += each * int(taken-from); taken < l.size() {
			l.truncate(taken)
			break
		}
	}
	return piled
}

// The liar's heir needs n4, which has none of the tail. The nodes have their real bounds.
func TestWritesGoOnAfterALiarsLongTail(t *testing.T) {
	effort.Long(t)
	for name, test := range map[string]struct {
		bytes int
		rival bool
	}{
		"more than n4 can hold aside for its rival root entry": {70 << 20, true},
		"more changes than n4 lets wait for its store":         {164 << 20, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, localnet.Options{Nodes: 4})
			l := r.startLiar()
			r.check(r.Start(r.others("n1")...), r.AwaitConfirmed(r.within(time.Minute), r.Nodes()...))
			c := r.client("bank3", r.others("n1")...)
			r.save(c, "before", "saved")

			// So that no election ends the lie early, however slow the machine is. The liar falls silent as it turns.
			heals := []func(){r.cut("n2", "n3"), r.cut("n2", "n4"), r.cut("n3", "n4")}
			l.turn(c)
			l.beginTerm("n2", "n3", "n4")
			if shared := l.size(); test.rival {
				if l.addRoot(0); l.tell(shared, "n4") == shared {
					t.Fatal("n4 does not take the rival")
				}
				l.truncate(shared)
			}
			if piled := l.pileUp(test.bytes, "n2", "n3"); piled < 32<<20 {
				t.Fatalf("the voters have taken only %d bytes", piled)
			}
			l.beginTerm("n2", "n3")
			for _, name := range r.others("n1") {
				r.check(exec.Command(localnettest.Binary(t), "node", "shun", "n1", "--node", r.NodeDir(name)).Run())
			}
			l.stop()
			for _, heal := range heals {
				heal()
			}

			r.check(put(r.within(30*time.Second), c, "after", "saved"))
			r.expectSaved("before", "saved")
		})
	}
}
