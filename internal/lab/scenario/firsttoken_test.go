package scenario

import (
	"testing"
	"time"
)

// A gateway relies for a second on having seen no named token, and keeps no log of writes meanwhile.
func TestAFirstTokenIsInForceOnceItsCommandEnds(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	began := time.Now()
	if d.script("bank1 0 gateway token add alice --writes all"); time.Since(began) < time.Second {
		t.Error("the command has ended before a running gateway must know of the token")
	}
}
