package budget

import (
	"testing"
	"time"
)

// sum adds up the steps of a chain, and logs them.
func sum(t *testing.T, steps ...time.Duration) (total time.Duration) {
	t.Helper()
	for _, step := range steps {
		total += step
	}
	t.Logf("%v = %v", steps, total)
	return total
}

func fits(t *testing.T, steps ...time.Duration) {
	t.Helper()
	if total := sum(t, steps...); total > Bound {
		t.Errorf("the chain takes %v, and the bound is %v", total, Bound)
	}
}

func TestTheSharesFitTheBound(t *testing.T) { fits(t, Notice, Replace, Commit) }
