package server

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/bubble"
)

// keepBusy has callers take turns of one length for a party until ctx ends, and adds up their time.
func keepBusy(ctx context.Context, running *sync.WaitGroup, lane *turns, party string, callers int, length time.Duration) *atomic.Int64 {
	used := new(atomic.Int64)
	for range callers {
		running.Go(func() {
			for ctx.Err() == nil {
				if turn, err := lane.take(ctx, party, time.Now().Add(turnWait)); err == nil {
					time.Sleep(length)
					used.Add(int64(length))
					turn.end()
				}
			}
		})
	}
	return used
}

func TestPartiesGetEqualTimeWhateverTheirCallsCost(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var running sync.WaitGroup
		ctx, stop := context.WithCancel(t.Context())
		lane := newTurns(1, 1)
		costly := keepBusy(ctx, &running, lane, "costly", 500, 50*time.Millisecond)
		time.Sleep(10 * time.Second) // Time that a party had to itself is not held against it, nor saved up by others.
		costly.Store(0)
		cheap := keepBusy(ctx, &running, lane, "cheap", 2, time.Millisecond)
		time.Sleep(5 * time.Second)
		if a, b := time.Duration(costly.Load()), time.Duration(cheap.Load()); (a - b).Abs() > 150*time.Millisecond {
			t.Errorf("500 costly callers got %v, and 2 cheap ones %v", a, b)
		}
		stop()
		running.Wait()
	})
}

func TestAQuietPartyGoesBeforeEveryFlood(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var running sync.WaitGroup
		ctx, stop := context.WithCancel(t.Context())
		lane := newTurns(1, 2)
		for _, party := range []string{"a", "b", "c"} {
			keepBusy(ctx, &running, lane, party, 100, 10*time.Millisecond)
		}
		for range 20 {
			time.Sleep(33 * time.Millisecond)
			must(lane.take(ctx, "quiet", time.Now().Add(21*time.Millisecond))).end()
		}
		stop()
		running.Wait()
	})
}

func TestAPartyWhoseTurnsNeverEndStopsOnlyItself(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		lane, began := newLanes(1).bulk, time.Now()
		must(lane.take(t.Context(), "stuck", began))
		if _, err := lane.take(t.Context(), "stuck", began.Add(turnWait)); !errors.Is(err, errNoTurn) || time.Since(began) != turnWait {
			t.Errorf("its next call got %v after %v", err, time.Since(began))
		}
		must(lane.take(t.Context(), "other", began))
	})
}

func TestNoSlotIsLostOrSharedAsCallersGiveUp(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var running sync.WaitGroup
		var holders atomic.Int32
		lane, random := newTurns(2, 3), rand.New(rand.NewPCG(1, 1))
		span := func() time.Duration { return time.Duration(random.IntN(8)) * time.Millisecond } // coarse, so that events meet
		for i := range 2000 {
			party, start, patience, life, length := string(rune('a'+i%3)), 20*span(), span(), span(), span()/4
			running.Go(func() {
				time.Sleep(start)
				ctx, cancel := context.WithTimeout(t.Context(), life)
				defer cancel()
				if turn, err := lane.take(ctx, party, time.Now().Add(patience)); err == nil {
					if holders.Add(1) > 3 {
						t.Error("too many hold a turn")
					}
					time.Sleep(length)
					holders.Add(-1)
					turn.end()
				}
			})
		}
		running.Wait()
		for party, a := range lane.accounts {
			if lane.taken != 0 || a.taken != 0 || a.waiting.Len() != 0 {
				t.Errorf("%d slots stay taken, %d by %s, and %d of its calls wait", lane.taken, a.taken, party, a.waiting.Len())
			}
		}
	})
}
