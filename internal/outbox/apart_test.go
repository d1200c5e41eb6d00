package outbox

import (
	"slices"
	"testing"
	"time"
)

// roundsUntilSaved has a leader deny the first odd write of each request, and cut the rest short. It returns the round
// trip in which the last even write is saved.
func (r *rig) roundsUntilSaved() (rounds int) {
	for saved := false; !saved; rounds++ {
		r.now += 100 * time.Millisecond
		for _, f := range r.takeOff() {
			fates := slices.Repeat([]Fate{{Step: Again, Harmless: true, CutShort: true}}, len(f.Writes))
			for i, w := range f.Writes {
				if fates[i].Step = Final; w.Index%2 == 1 {
					fates[i].Step = Denied
					break
				}
				saved = saved || w.Index == r.writes-1
			}
			r.Settle(r.now, f, fates, NoSetback)
		}
	}
	return rounds
}

func TestAWriteDoesNotWaitForTheDenialsOnOtherDocuments(t *testing.T) {
	oneCall, manyCalls := newRig(200), newRig(200)
	var keys []int
	for key := range 50 {
		keys = append(keys, key, key)
		manyCalls.submit(key)
		manyCalls.submit(key)
	}
	oneCall.submit(keys...)
	for most, r := range map[int]*rig{2: oneCall, 3: manyCalls} {
		r.submit(99)
		if rounds := r.roundsUntilSaved(); rounds > most {
			t.Errorf("it took %d round trips, want at most %d", rounds, most)
		}
	}
}

// Were each joined to one of the two parts that it waits for, those would wait for each other.
func TestAWriteThatWaitsForTwoPartsOfOneRequestJoinsNeither(t *testing.T) {
	r := newRig(200)
	part := func(key int) *batch {
		b := r.submit(key).Writes[0].batch
		b.rank, b.held = 1, true
		return b
	}
	parts := []*batch{part(1), part(2)}
	later := r.submit(1, 2).Writes[0].batch
	if hold(later, parts); !later.held {
		t.Error("it has joined one")
	}
}
