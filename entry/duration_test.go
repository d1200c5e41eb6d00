package entry

import (
	"testing"
	"time"
)

func TestADurationReadsAsWords(t *testing.T) {
	for d, want := range map[time.Duration]string{
		0: "no time", 2160 * time.Hour: "90 days", 36 * time.Hour: "1 day 12 hours", 61001 * time.Millisecond: "1 minute 1 second 1 millisecond",
	} {
		if got := DescribeDuration(d); got != want {
			t.Errorf("%v reads %q", d, got)
		}
	}
}
