package memberclock

import (
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
)

func TestNoOneMemberHoldsAnothersNodeBack(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var table Table
		right := func() entry.Time { return entry.TimeOf(time.Now()) }
		slow := func() entry.Time { return right().Add(-time.Hour) }
		want := func(when string, median entry.Time) {
			t.Helper()
			if got, _ := table.Median(time.Now()); got != median {
				t.Errorf("%s the median is %v, not %v", when, got, median)
			}
		}
		table.Note("bank2", slow(), "bank1")
		want("with one stranger", 0)
		table.Note("bank3", right(), "bank1")
		time.Sleep(time.Minute)
		want("with one of two slow", right())
		table.Note("bank4", slow(), "bank1")
		want("with two of three slow", slow())
		time.Sleep(keptFor + time.Second)
		want("after a silence", 0)
		table.Note("bank1", right(), "bank1")
		want("with the owner alone", right())
	})
}

func TestEachMembersOwnClockIsKnownBesideTheMedian(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var table Table
		right, fast := entry.TimeOf(time.Now()), entry.TimeOf(time.Now().AddDate(1000, 0, 0))
		table.Note("bank1", right, "bank1")
		table.Note("bank2", fast, "bank1")
		if median, leads := table.Median(time.Now()); median+leads["bank1"] != right || median+leads["bank2"] != fast {
			t.Errorf("the median is %v, and the leads are %#v", median, leads)
		}
	})
}
