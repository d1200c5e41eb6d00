package outbox

import (
	"math/rand/v2"
	"testing"
)

func TestTheEndsOfLinesAreAsInAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table, twin := ends{places: make([]end, fewestPlaces)}, map[uint64]*touch{}
	for step := range 50_000 {
		// Subjects crowd at both ends of the table, so that runs are long and wrap around.
		at := &touch{subject: uint64(random.Int64N(int64(20+step/100))-10) << 55}
		if twin[at.subject] != nil && random.IntN(2) == 0 {
			table.remove(at.subject)
			delete(twin, at.subject)
		} else if was := table.swap(at); was != twin[at.subject] {
			t.Fatalf("step %d: subject %x ended with %v, and not %v", step, at.subject, was, twin[at.subject])
		} else {
			twin[at.subject] = at
		}
		if table.used != len(twin) {
			t.Fatalf("step %d: %d places are used for %d subjects", step, table.used, len(twin))
		}
	}
}
