package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/known"
)

// senders are the members' clients in a run with outboxes.
type senders struct {
	*world
	list []*sender
}

// runWithOutboxes plays a seed in which clients write through the SDK's outbox, writes cost processor time, and all nodes can be
// down at once. When the faults are over, an outage leaves a backlog that takes seconds to drain.
func runWithOutboxes(seed uint64, trace io.Writer) Result { return playOutboxes(seed, trace, 0) }

// playOutboxes has the leader say "busy" past so many uncommitted bytes, if that is not 0.
func playOutboxes(seed uint64, trace io.Writer, uncommittedBytes uint64) Result {
	random := rand.New(rand.NewPCG(seed, 1))
	s := &senders{world: newWorld(drawWeather(seed, random), random, trace)}
	if seed/10%2 == 1 {
		s.spread()
	}
	cost := oneOf(random, 0, ms, 8*ms)
	s.costs, s.weather.length = costs{heft: 64, judging: cost, syncing: cost / 8}, min(s.weather.length, 5*time.Second)
	s.weather.limits.UncommittedBytes = uncommittedBytes
	for _, member := range s.consortium.Members[1:4] {
		s.list = append(s.list, s.newSender(member.Name))
	}
	s.repeat(oneOf(random, 100*ms, 300*ms), func() bool {
		for range oneOf(random, 1, 1, 3, 12) {
			if !s.calm {
				s.submit(s.list[0], s.chance(0.3), oneOf(random, 1, 1, 3), 0.7)
			}
		}
		return !s.calm
	})
	s.after(s.upTo(2*s.weather.length), func() {
		if length := s.upTo(3 * time.Second); !s.calm {
			s.count("outages")
			for _, m := range s.machines {
				s.crashFor(m, length)
			}
		}
	})
	return s.play(func(*world) { s.demand() })
}

// submit makes a call of so many writes, of which a share go to busy keys.
func (s *senders) submit(by *sender, timed bool, writes int, busy float64) {
	keys := make([]string, writes)
	for i := range keys {
		if keys[i] = s.newReference(); s.chance(busy) {
			keys[i] = fmt.Sprint("busy", s.random.IntN(3))
		}
	}
	by.submit(timed, keys...)
}

func (s *senders) drained() bool {
	return !slices.ContainsFunc(s.list, func(one *sender) bool { return one.box.Pending() > 0 })
}

func (s *senders) up() set {
	return s.where(func(m *machine) bool { return m.process != nil })
}

// noticesDeath is how long a leader may take a dead node for a live one.
const noticesDeath = time.Second / 2

const joinersBroughtBack = "joiners brought back"

// awaitDrained demands that every call ends. A leader that has yet to notice its joiners' death may begin a transition that needs
// them. Then they start again, and the demand stands. It returns false only if too many of them have lost their disks.
func (s *senders) awaitDrained() bool {
	s.await("live-outbox", func() bool { return s.drained() || !s.hasMajorities(s.up()) })
	if s.hasMajorities(s.up()) {
		return true
	}
	if since := s.lastTransition - s.calmSince; since > noticesDeath {
		fail("live-outbox", "a transition counts on nodes that had been dead for %v", since)
	}
	s.count(joinersBroughtBack)
	for _, m := range s.machines {
		s.start(m)
	}
	if _, ok := s.pickCore(s.up()); !ok {
		return false
	}
	s.await("live-outbox", s.drained)
	return true
}

func (s *senders) demand() {
	s.demandProgress()
	if _, ok := s.pickCore(s.up()); ok && s.counts["progress demanded"] > 0 && s.awaitDrained() && s.chance(0.3) {
		s.demandDrain(s.up())
	}
	for _, one := range s.list {
		one.checkOrder()
	}
}

// demandDrain has a backlog pile up while all nodes are down. From the first commit on, no new write may wait for it,
// and it must be gone about as soon as the leader's processors allow.
func (s *senders) demandDrain(up set) {
	const backlog, newWrites = 450, 20
	s.count("drains")
	for id := range up.ids() {
		s.crash(s.machines[id], true)
	}
	s.runFor(100 * ms)
	for i := range backlog / 3 {
		s.submit(s.list[i%len(s.list)], false, 3, 0.02)
	}
	s.runFor(3 * time.Second)
	for id := range up.ids() {
		s.start(s.machines[id])
	}
	term := s.top.term
	s.await("live-write", func() bool { return s.held.term > term })
	back := s.now
	for range newWrites {
		s.submit(oneOf(s.random, s.list...), false, 1, 0.3)
		s.runFor(100 * ms)
	}
	if limit := promisedWait + backlog*s.costs.judging*3/2; !s.runUntil(max(back+limit-s.now, promisedWait), s.drained) {
		if s.weather.limits.UncommittedBytes == 0 || !s.runUntil(back+slowestDrain-s.now, s.drained) {
			fail("live-outbox", "a backlog has taken over %v", s.now-back)
		}
		s.count(slowDrains)
	}
	for _, one := range s.list {
		for _, write := range one.writes {
			if wait := write.ended - write.began; write.began >= back && (wait > promisedWait || !write.saved) {
				fail("two-seconds", "behind a backlog, %s on %s ended after %v; saved: %v", write.Ref, write.Document, wait, write.saved)
			}
		}
	}
}

// slowDrains counts the backlogs that a full log has held up past their limit. The slowest of 450 seeds takes 13.7 s.
const slowDrains, slowestDrain = "slow drains", 20 * time.Second

func TestOutboxesBesideAFullLog(t *testing.T) {
	var slow atomic.Int64
	playSeeds(t, func(seed uint64, trace io.Writer) Result {
		result := playOutboxes(seed, trace, 2000)
		slow.Add(int64(result.Counts[slowDrains]))
		return result
	}, "drains")
	known.Bug(t, "peak-backlog", func() error { return known.Excess("the number of slow drains", slow.Load(), 0, int64(*seeds/25+2)) })
}

func TestWithOutboxes(t *testing.T) {
	playSeeds(t, runWithOutboxes, "outages", "drains", "calls given up", "writes sent again", "batches that admission turned away",
		"old batches hurried", "requests settled, old true, following false", "requests settled, old true, following true",
		"requests settled, old false, following true")
}
