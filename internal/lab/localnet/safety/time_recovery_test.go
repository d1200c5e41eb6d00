package safety

import (
	"os"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/drill"
)

// The voters' clocks are fast for a moment, and are set right with no harm done. Every clock is right during the recovery.
func TestARecoveryAfterTheVotersClocksWereFast(t *testing.T) {
	r := newRig(t, localnet.Options{})
	machines := r.runMachines()
	bill := r.offerForAnHour()
	machines = r.restartAhead(machines, gap)
	holder := r.clientAhead("shipper1", 0)
	r.save(holder, "key", "dated by fast clocks")
	r.check(holder.Close())
	machines = r.restartAhead(machines, 0)
	holder = r.clientAhead("shipper1", 0)
	r.save(holder, "other", "dated by right clocks")
	r.expectBill(holder, bill, false, false)
	r.check(holder.Close())
	for _, m := range machines {
		m.stop()
	}
	_, err := drill.Recover(r.within(time.Minute), r.Network)
	r.check(err)
	for name := range machines {
		r.check(os.RemoveAll(r.NodeDir(name)))
	}
	r.runMachines()
	buyer := r.clientAhead("bank2", 0)
	if shown, err := buyer.Bill(r.within(time.Minute), linearizable, bill); err != nil || shown.Lapsed { // before any write has moved ledger time
		t.Fatalf("the offer has an hour to run, and is read as %+v (%v)", shown, err)
	}
	r.save(buyer, "after", "dated by right clocks")
	r.expectBill(buyer, bill, false, false)
}
