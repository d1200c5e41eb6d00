package outbox

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// rig is an outbox with a clock that the test moves.
type rig struct {
	*Outbox
	now    time.Duration
	node   Node
	writes int // so far; each has its number as its Index
	landed int
}

func newRig(maxBatch int) *rig {
	r := &rig{now: time.Hour, node: Node{Time: 1 << 40}}
	r.Outbox = New(Config{MaxBatch: maxBatch, Random: rand.New(rand.NewPCG(1, 1)), Landed: func(*Flight) { r.landed++ }})
	r.SetPath(160 * time.Millisecond)
	r.Route(r.now, false, nil)
	return r
}

// submit makes one call, with a write on each key.
func (r *rig) submit(keys ...int) *Call {
	c := new(Call)
	c.Grow(len(keys))
	for _, key := range keys {
		write := trade.PutRecord(fmt.Sprint(key), uint64(r.writes), nil, false)
		c.Add(r.writes, &write, write.Body())
		r.writes++
	}
	r.Submit(r.now, c)
	return c
}

func (r *rig) takeOff() (flights []*Flight) {
	for r.Due() <= r.now {
		flights = r.TakeOff(r.now, r.node, flights)
	}
	return flights
}

func (r *rig) settle(step Step, setback Setback, flights ...*Flight) {
	for _, f := range flights {
		r.Settle(r.now, f, slices.Repeat([]Fate{{Step: step}}, len(f.Writes)), setback)
	}
}

// outage leaves a backlog of one write on each key below count.
func (r *rig) outage(count int) {
	r.Unroute()
	for key := range count {
		r.submit(key)
	}
	r.now += time.Minute
	r.Tick(r.now)
	r.Route(r.now, false, nil)
}

func TestALoneCallerNeverWaitsForCompany(t *testing.T) {
	r := newRig(200)
	for key := range 100 {
		r.submit(key)
		flights := r.takeOff()
		if len(flights) != 1 {
			t.Fatalf("write %d did not leave at once", key)
		}
		r.now += 100 * time.Microsecond << (key % 10)
		r.settle(Final, NoSetback, flights...)
	}
}

func TestCallersWhoWaitForTheirResultsLeaveOnceAllAreBack(t *testing.T) {
	r := newRig(200)
	var flights []*Flight
	for key := range 16 {
		r.submit(key)
		r.now += longestGap
		flights = append(flights, r.takeOff()...)
	}
	for range 100 {
		r.now += 100 * time.Microsecond
		r.settle(Final, NoSetback, flights[0])
		r.submit(r.writes)
		if flights = append(flights[1:], r.takeOff()...); len(flights) != 16 {
			t.Fatal("a write waits for company that cannot come")
		}
	}
}

func TestUnderLoadWritesShareRequestsAndWaitLittleForThat(t *testing.T) {
	const every, count = 100 * time.Microsecond, 50_000
	for _, wait := range []time.Duration{2 * time.Millisecond, 6 * time.Millisecond, 160 * time.Millisecond} {
		r, gap := newRig(200), min(wait/requestsPerWait, longestGap)
		var flights []*Flight
		for key := range count {
			for r.now += time.Duration(r.config.Random.ExpFloat64() * float64(every)); len(flights) > 0 && r.now-flights[0].Left >= wait; flights = flights[1:] {
				r.settle(Final, NoSetback, flights[0])
			}
			if r.submit(key); r.Due()-r.now > gap*11/10 {
				t.Fatalf("where a write takes %v, one is to wait %v for company", wait, r.Due()-r.now)
			}
			flights = append(flights, r.takeOff()...)
		}
		if most := int(count * every / gap * 3 / 2); r.landed > most {
			t.Errorf("where a write takes %v, there were %d requests, and %d would do", wait, r.landed, most)
		}
	}
}

func TestWritesThatAreSignedAloneLeaveTogetherOnlyInAThrong(t *testing.T) {
	r := newRig(1)
	for key := range throng {
		r.now += time.Microsecond
		if r.submit(key); len(r.takeOff()) != 1 {
			t.Fatalf("write %d did not leave at once", key)
		}
	}
	for key := range enoughWrites - 1 {
		r.now += time.Microsecond
		if r.submit(throng + key); r.Due() <= r.now || r.Due() > r.now+longestGap {
			t.Fatalf("in a throng, %d writes are due in %v", key+1, r.Due()-r.now)
		}
	}
	r.submit(-1)
	if r.now += time.Microsecond; len(r.takeOff()) != enoughWrites {
		t.Error("enough writes for a packet did not leave together")
	}
}

func TestANewWriteLeavesAtOnceWhateverHoldsTheBacklog(t *testing.T) {
	r := newRig(200)
	r.outage(50_000)
	old := r.takeOff()
	if len(old) == 0 || len(old) > 10 || !old[0].Old || len(old[0].Writes) != 200 {
		t.Fatalf("the backlog opened with %d flights", len(old))
	}
	r.settle(Again, Busy, old[0])
	r.submit(-1)
	if flights := r.takeOff(); len(flights) != 1 || flights[0].Old || flights[0].Writes[0].Index != 50_000 {
		t.Errorf("beside a backlog that was told to pause, a new write gave %d flights", len(flights))
	}
}

func TestANewWriteTakesAlongOnlyTheOldOnesOnItsKey(t *testing.T) {
	for _, follows := range []bool{false, true} {
		r := newRig(200)
		r.node.Follows = follows
		r.outage(50_000)
		r.takeOff()
		r.submit(40_000)
		flights := r.takeOff()
		if len(flights) != 1 || flights[0].Old || len(flights[0].Writes) != 2 || flights[0].Writes[0].Index != 40_000 {
			t.Errorf("a new write on an old one's key gave %d flights", len(flights))
		}
	}
}

func TestANewWriteFollowsAnOldOneThatIsUnderWay(t *testing.T) {
	r := newRig(200)
	r.node.Follows = true
	r.outage(50_000)
	old := r.takeOff()[0]
	r.submit(7)
	if flights := r.takeOff(); len(flights) != 1 || flights[0].Old || !slices.Equal(flights[0].After, []*Flight{old}) {
		t.Errorf("%d flights have left", len(flights))
	}
}

func TestAChainThatIsCutShortGoesAgainInOneRequestHoweverItsAnswersCome(t *testing.T) {
	r := newRig(1)
	r.node.Follows = true
	for range 50 {
		r.submit(0)
	}
	chain := r.takeOff()
	for _, f := range slices.Backward(chain[1:]) {
		r.settle(Again, Pause, f)
		if len(r.takeOff()) > 0 {
			t.Fatal("a write has followed twice")
		}
	}
	r.settle(Final, NoSetback, chain[0])
	if again := r.takeOff(); len(chain) != 50 || len(again) != 1 || len(again[0].Writes) != 49 {
		t.Errorf("of a chain of %d, %d writes went again", len(chain), len(again[0].Writes))
	}
}

func TestAPileOnOneKeyTakesOneRoundTripAndOneMoreForAFailure(t *testing.T) {
	const pile = 3000
	for _, maxBatch := range []int{1, 200} {
		r := newRig(maxBatch)
		r.node.Follows = true
		for range pile {
			r.submit(0)
		}
		r.now += time.Second
		for failures := range mostFollowed + 1 {
			chain, want := r.takeOff(), pile/entry.MaxWrites
			if failures == mostFollowed {
				want = 1
			}
			if len(chain) != want || len(chain[0].Writes) != entry.MaxWrites {
				t.Fatalf("with a MaxBatch of %d, %d flights left after %d failures", maxBatch, len(chain), failures)
			}
			r.settle(Again, NoSetback, chain...)
		}
	}
}

func TestFlightsAtTheLastNodeTakeNoRoomAtTheNext(t *testing.T) {
	r := newRig(200)
	r.outage(50_000)
	r.takeOff()
	if r.Route(r.now, false, func(*Flight) bool { return false }); len(r.takeOff()) == 0 {
		t.Error("the backlog waits for a node that the client has left")
	}
}

// Otherwise each new write would be cut short in its turn, for as long as the key stays busy.
func TestNoWriteFollowsAChainThatIsKnownToHaveFailed(t *testing.T) {
	r := newRig(1)
	r.node.Follows = true
	for range 5 {
		r.submit(0)
	}
	r.settle(Again, NoSetback, r.takeOff()[0])
	r.submit(0)
	if flights := r.takeOff(); len(flights) != 1 || flights[0].Writes[0].Index != 0 {
		t.Errorf("%d flights have left, where only the chain's first write could", len(flights))
	}
}

func TestANewWritePassesTheOldOnesThatAnotherHasTakenAlong(t *testing.T) {
	r := newRig(200)
	r.node.Follows = true
	r.Unroute()
	for range 50_000 {
		r.submit(0)
	}
	r.outage(0)
	r.submit(0)
	flights := r.takeOff()
	other := r.submit(1)
	r.settle(Final, NoSetback, flights...)
	r.now += longestGap
	if flights = r.takeOff(); len(flights) == 0 || flights[0].Writes[0] != &other.Writes[0] {
		t.Error("a write waits for the backlog of another key")
	}
}

func TestWritesThatAreGivenUpInAnOutageLeaveNothingBehind(t *testing.T) {
	r := newRig(200)
	r.Unroute()
	for key := range 10_000 {
		r.Abandon(r.submit(key%7), func(*Write) {})
	}
	if queued := len(r.fresh.queue); queued > 4 || r.Pending() != 0 || r.precedence.last.used != 0 {
		t.Errorf("%d batches are queued, at a cost of %d, in %d lines", queued, r.Pending(), r.precedence.last.used)
	}
}

func BenchmarkAWriteThroughTheOutbox(b *testing.B) {
	r := newRig(200)
	for key := 0; b.Loop(); key++ {
		if r.submit(key); key%8 == 0 {
			r.settle(Final, NoSetback, r.takeOff()...)
		}
	}
}

func TestRecalledRequestsGoAgainAsAFew(t *testing.T) {
	requestsGoAgainAsAFew(t, func(r *rig) { r.Route(r.now, true, func(*Flight) bool { return true }) })
}

func TestRequestsThatOneNodeAfterAnotherHasDroppedGoAgainAsAFew(t *testing.T) {
	requestsGoAgainAsAFew(t, func(r *rig) {
		for range mostFollowed + 1 {
			r.takeOff()
			r.Unroute()
			r.settle(Again, Pause, slices.Clone(r.flights)...)
			r.Route(r.now, true, nil)
		}
	})
}

func requestsGoAgainAsAFew(t *testing.T, lose func(*rig)) {
	r := newRig(1000)
	r.node.Follows = true
	for i := range 500 {
		r.now += 2 * time.Millisecond
		r.submit(i%7, 100+i%11)
		r.submit(1000 + i)
		r.takeOff()
	}
	lose(r)
	flights, writes := r.takeOff(), 0
	for _, f := range flights {
		writes += len(f.Writes)
	}
	if len(flights) > 10 || writes != r.writes {
		t.Errorf("%d of %d writes go again at once, in %d requests", writes, r.writes, len(flights))
	}
}

// A write whose refusal no second node has confirmed goes again out of turn.
func TestARecalledWriteKeepsItsTurnBesideOneThatWasRefused(t *testing.T) {
	r := newRig(200)
	r.node.Follows = true
	send := func(key int) *Flight {
		r.submit(key)
		r.now += 10 * time.Millisecond
		return r.takeOff()[0]
	}
	first, second, refused := send(0), send(0), send(1)
	r.settle(Again, NoSetback, r.Settle(r.now, refused, []Fate{{Step: Unchecked}}, NoSetback))
	r.now += 10 * time.Millisecond
	r.takeOff()
	r.Route(r.now, false, func(f *Flight) bool { return f != first })
	r.now += 10 * time.Millisecond
	for _, f := range r.takeOff() {
		if slices.Contains(f.Writes, second.Writes[0]) && !slices.Contains(f.After, first) {
			t.Error("the second write on a key has left by itself, while the first is under way")
		}
	}
}

func BenchmarkAWriteOfABacklogInBatches(b *testing.B) {
	const batch, backlog = 64, 100_000
	r, keys := newRig(batch), make([]int, batch)
	for b.Loop() {
		r.Unroute()
		for range backlog / batch {
			for i := range keys {
				keys[i] = r.writes + i
			}
			r.submit(keys...)
		}
		for r.Route(r.now, false, func(*Flight) bool { return false }); r.Pending() > 0; r.now += time.Millisecond {
			r.settle(Final, NoSetback, r.takeOff()...)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(r.writes), "ns/write")
}

func TestNewWritesShareRequestsOnlyWhileAnOutagesBacklogDrains(t *testing.T) {
	r := newRig(200)
	r.outage(100)
	r.takeOff()
	requestsInASecond := func() (requests int) {
		for range 200 {
			r.now += 5 * time.Millisecond
			if r.submit(r.writes); r.Due()-r.now > drainGap {
				t.Fatalf("a write is to wait %v for company", r.Due()-r.now)
			}
			requests += len(r.takeOff())
		}
		return requests
	}
	draining := requestsInASecond()
	requestsInASecond()
	if later := requestsInASecond(); draining > 51 || later < 199 {
		t.Errorf("200 writes took %d requests in the drain, and %d after it", draining, later)
	}
}
