package admission

import (
	"testing"
	"time"
)

func TestThePipelineHoldsOnlySoMuchHoweverFarTheMajorityIs(t *testing.T) {
	l := newLeader()
	l.Moved(1, 0, time.Minute)
	taken := 0
	for range 2 * maxTaken / maxWaiting {
		l.flood("flooder")
		taken += l.drain()["flooder"]
	}
	if taken != maxTaken {
		t.Fatalf("%d are uncommitted", taken)
	}
}

func TestOnlyWhatHasCommittedLeavesThePipeline(t *testing.T) {
	l := newLeader()
	l.flood("flooder")
	l.drain()
	if l.Moved(1, 63, 0); l.drain()["flooder"] != 0 {
		t.Fatal("a commit that ends within a batch makes room")
	}
}
