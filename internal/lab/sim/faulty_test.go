package sim

import (
	"io"
	"math/bits"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/merkle"
)

// In these runs one voter of an even set lies, is restored with its counter, or is cloned, on top of all other faults.

func firstNodes(count int) set { return 1<<count - 1 }

var evenPlans = [][]set{
	{firstNodes(4)},
	{firstNodes(4)},
	{firstNodes(4), nodes(3, 4, 5, 6)},
	{firstNodes(4), nodes(3, 4, 5, 6), nodes(5, 6, 7, 8)},
	{firstNodes(4), firstNodes(8)},
	{firstNodes(8)},
	{firstNodes(8), nodes(5, 6, 7, 8)},
	{firstNodes(12)},
	{firstNodes(4)},
	{firstNodes(12), firstNodes(13) &^ nodes(1)},
	{firstNodes(4)},
}

// copyOf returns a machine as a snapshot of its disk and its platform would have it.
func copyOf(m *machine) *machine {
	return &machine{id: m.id, name: m.name, disk: m.disk.clone(), platform: m.platform.CrashClone(vfs.CrashCloneCfg{}), erased: m.erased}
}

// restoreNowAndThen takes snapshots of the faulty machine, and goes back to them.
func restoreNowAndThen(w *world) {
	var copies []*machine
	w.repeat(oneOf(w.random, 30*ms, 200*ms), func() bool {
		m := w.machines[w.pick(w.faulty)]
		if copies = append(copies, copyOf(m)); w.chance(0.2) && !w.calm {
			old := copyOf(copies[max(0, len(copies)-oneOf(w.random, 2, 3, 6, 20))])
			w.crashFor(m, w.upTo(30*ms))
			m.disk, m.platform, m.erased, m.votedUnstampedIn = old.disk, old.platform, old.erased, 0
			w.count("machines restored")
			w.logf("%s is restored with its counter", m.name)
		}
		return !w.calm
	})
}

// cloneNowAndThen runs a copy of the faulty machine beside it, and often splits the network between the two.
func cloneNowAndThen(w *world) {
	clones := 0
	w.repeat(oneOf(w.random, 200*ms, 800*ms), func() bool {
		if w.calm {
			return false
		}
		if w.twinSide = w.subset() &^ w.faulty; w.chance(0.5) {
			w.heal()
			for id := range (w.all &^ w.faulty).ids() {
				if w.severed[id] = w.twinSide; w.twinSide.has(id) {
					w.severed[id] = w.all &^ w.twinSide &^ w.faulty
				}
			}
		}
		if w.twin == nil || w.twin.process == nil || w.chance(0.3) {
			w.stopTwin()
			clones++
			w.twin = copyOf(w.machines[w.pick(w.faulty)])
			w.twin.starts = clones << 16
			w.start(w.twin)
			w.count("machines cloned")
		}
		w.logf("the clone of %s is reached by %v", w.twin.name, w.twinSide)
		w.connect(w.twin.process)
		for _, p := range []*process{w.twin.process, w.machines[w.twin.id].process} {
			if p != nil && w.chance(0.5) {
				w.provoke(p)
			}
		}
		return true
	})
	w.repeat(w.weather.writeGap, func() bool {
		if t := w.twin; t != nil && t.process != nil {
			w.offer(t.process, w.newRequest(1))
		}
		return !w.calm
	})
}

func (w *world) stopTwin() {
	if w.twin != nil {
		w.crash(w.twin, false)
		w.twin = nil
	}
}

// demandProgressWithoutTheFaulty stops that machine for good. Writes must go on once all the others are up, unless one of
// those has lost its disk too.
func (w *world) demandProgressWithoutTheFaulty() {
	w.logf("FAULTS STOP")
	w.becalm()
	w.stopTwin()
	for _, m := range w.machines {
		if m.pausedUntil = 0; w.faulty.has(m.id) || m.process != nil && m.process.stopping {
			w.crash(m, true)
		}
	}
	if w.where(func(m *machine) bool { return m.hurt })&^w.faulty != 0 {
		w.count("progress not promised")
		return
	}
	for id := range (w.all &^ w.faulty).ids() {
		w.start(w.machines[id])
	}
	began := w.now
	w.keepWriting()
	w.await("live-write", func() bool { return w.held.writtenAt > epoch.Add(began) })
	w.recovery = w.now - began
	w.await("live-transition", func() bool { return w.held.next == 0 })
	w.count("progress demanded")
	w.demandCompletion()
}

func runWithAFaultyVoter(seed uint64, trace io.Writer) Result {
	random := rand.New(rand.NewPCG(seed, 2))
	weather := drawWeather(seed, random)
	weather.plan, weather.machines = evenPlans[seed%uint64(len(evenPlans))], 0
	for _, voters := range weather.plan {
		weather.machines = max(weather.machines, bits.Len16(uint16(voters)))
	}
	weather.length, weather.spoil = min(weather.length, 5*time.Second), oneOf(random, 0, 0, 0, weather.spoil)
	w := newWorld(weather, random, trace)
	w.faulty = setOf(w.pick(oneOf(random, weather.plan...)))
	w.logf("%v is faulty", w.faulty)
	changes := []func(*world){[]func(*world){lie, lie, lie, restoreNowAndThen, cloneNowAndThen}[seed%5]}
	if w.chance(0.2) {
		changes = append(changes, (*world).spread)
	}
	return w.play((*world).demandProgressWithoutTheFaulty, changes...)
}

func TestOneFaultyVoterOfAnEvenSet(t *testing.T) {
	playSeeds(t, runWithAFaultyVoter, "elections that the liar won", "stories told", "two stories proved", "checkpoints disowned",
		"machines restored", "machines cloned", "handovers", "progress demanded")
}

// In this seed a liar leaves n11 a log that ends within one of the true leader's units. n1 shares its stream.
func TestEveryFollowerCatchesUpOnceAFalseLeaderHasGone(t *testing.T) {
	if violation := runWithAFaultyVoter(7075770, nil).Violation; violation != nil {
		t.Fatal(violation)
	}
}

// A follower that acknowledged such a point would be sent the second half of a request for ever.
func TestAnAppendThatBeginsWithinAUnitStrandsNoFollower(t *testing.T) {
	story(t, 6, func(s *stage) {
		unsigned := s.tamper(withoutSignatures)
		within := s.node(1).tip.size + 1
		request := s.newRequest(3)
		s.offer(s.node(1), request)
		s.settle()
		s.kill(1)
		unfed := s.block(sentTo(3), func(l letter) bool { return l.InStream() })
		s.elect(2)
		log := entriesOf(s.node(2).tip)
		tree, err := merkle.Root(s.node(2).ledger, within)
		must(err)
		s.forge(2, 3, consensus.Message{
			Kind: consensus.KindAppend, Term: s.node(2).status.Term, Epoch: 1,
			Size: within, Tree: tree, Entries: log[within:],
		})
		s.runFor(10 * ms)
		unsigned.lifted, unfed.lifted = true, true
		s.expect(s.runUntil(time.Second/2, func() bool { return s.committedAt(3, request) }), "n3 commits")
	})
}
