package node

import "testing"

func TestTheHeapIsCollectedAtOneSizeUntilMostOfItIsLive(t *testing.T) {
	for live := uint64(8 << 20); live < 4*heapBytes; live += 1 << 20 {
		goal, want := live*uint64(100+gcPercentFor(heapBytes, live))/100, max(heapBytes, live*3/2)
		if goal > want || goal < want*98/100 {
			t.Fatalf("with %d bytes live it is collected at %d, not %d", live, goal, want)
		}
	}
}
