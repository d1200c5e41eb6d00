package outbox

import (
	"testing"
	"time"
)

func TestNewWritesShareARequestWhileABacklogDrains(t *testing.T) {
	const left, most = time.Minute, 200
	for _, test := range []struct {
		oldest time.Duration
		writes int
		due    time.Duration
	}{
		{slowAfter, enoughWrites, 0},
		{400 * time.Millisecond, enoughWrites, left + 50*time.Millisecond},
		{10 * time.Second, 1, left + drainGap},
		{10 * time.Second, most, 0},
	} {
		p := pace{lastLeft: left, oldest: test.oldest}
		if due := p.due(test.writes, most, left); due != test.due {
			t.Errorf("%d writes beside one of %v are due at %v, not %v", test.writes, test.oldest, due, test.due)
		}
	}
}
