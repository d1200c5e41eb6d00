package peer

import (
	"encoding/binary"
	"testing"
	"time"
)

func TestAStarvedProcessTakesNoLinkForLong(t *testing.T) {
	const trip = 3 * longTrip
	var d distance
	now := time.Minute
	answer := func(times int) {
		for range times {
			now += time.Second
			ping := make([]byte, pingSize)
			binary.BigEndian.PutUint64(ping[8:], uint64(now-trip))
			if err := d.takePing(ping, now, 0); err != nil {
				t.Fatal(err)
			}
		}
	}
	for range 3 { // a calm moment proves nothing
		d.allowFor(trip)
		answer(keptSamples)
		d.allowFor(0)
		if answer(firstSamples - 1); d.long() {
			t.Fatal("the link passes for long")
		}
	}
	if answer(1); !d.long() {
		t.Error("the link stays short, though the process has long had time")
	}
}
