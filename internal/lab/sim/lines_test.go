package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/lab/lines"
	"tidewater.example/tidewater/trade"
)

// A taking is a load that the leader takes as far as its links have room, as admission does.
type taking struct {
	taken []takenWrite
	// longestWait is that of a write that was taken, and longestStall the longest time in which none was saved.
	longestWait, longestStall, savedAt time.Duration
}

type takenWrite struct {
	at   time.Duration
	size uint64
}

func (s *stage) newLargeRequest() *entry.Request {
	var writes []entry.Write
	for range 6 {
		writes = append(writes, trade.AppendRecord("k", s.newReference(), make([]byte, 1000), true))
	}
	s.sent = append(s.sent, s.consortium.Request(s.consortium.Members[0].Name, forever, writes...))
	return s.sent[len(s.sent)-1]
}

// takeWhatFits offers the leader about 2.5 Mbit/s of entries.
func (s *stage) takeWhatFits() *taking {
	k := &taking{savedAt: s.now}
	s.repeat(20*ms, func() bool {
		for len(k.taken) > 0 && s.held.size >= k.taken[0].size {
			k.taken, k.savedAt = k.taken[1:], s.now
		}
		if k.longestStall = max(k.longestStall, s.now-k.savedAt); len(k.taken) > 0 {
			k.longestWait = max(k.longestWait, s.now-k.taken[0].at)
		}
		if n := s.leader(); n != 0 && s.node(n).status.Room > 0 {
			s.offer(s.node(n), s.newLargeRequest())
			k.taken = append(k.taken, takenWrite{s.now, s.node(n).status.Size})
		} else {
			s.count("turned away")
		}
		return true
	})
	return k
}

// drawLine returns what a pipe may turn into while a majority can still do its work.
func drawLine(r *rand.Rand) lines.Quality {
	if r.IntN(3) == 0 {
		return lines.Quality{Loss: oneOf(r, 0.001, 0.01, 0.05, 0.15), Delay: oneOf(r, 0, 40*ms), Jitter: oneOf(r, 0, 15*ms)}
	}
	return lines.Quality{Width: oneOf(r, 1, 1, 2.0) * lines.Mbit, Queue: oneOf(r, 50*ms, 50*ms, 200*ms), Policed: r.IntN(3) == 0, Loss: oneOf(r, 0, 0, 0.01)}
}

// leadOnLines starts the network with n1 leading, under a load.
func (s *stage) leadOnLines() *taking {
	s.layLines()
	s.found()
	s.elect(1)
	s.runFor(2 * time.Second)
	s.free = true
	return s.takeWhatFits()
}

// runOnLines lets the pipes die for a moment, and later strains them. No node fails.
func runOnLines(seed uint64, trace io.Writer) Result {
	r := rand.New(rand.NewPCG(seed, 2))
	s := newStage(oneOf(r, 5, 7), r, trace, func(w *weather) { w.machines = w.plan[0].size() })
	return s.result(catch(func() {
		load := s.leadOnLines()
		s.runFor(500 * ms)
		s.setPipes(lines.Quality{Loss: 1})
		s.runFor(s.upTo(250 * ms))
		s.setPipes(lines.Quality{})
		s.runFor(3 * time.Second)
		q := drawLine(r)
		s.logf("the pipes are now %+v", q)
		s.setPipes(q)
		s.runFor(4 * time.Second)
		s.setPipes(lines.Quality{})
		s.runFor(1500 * ms)
		s.expect(s.counts["elections"] == 1, "%+v cost an election", q)
		s.expect(max(load.longestWait, load.longestStall) < promisedWait, "on %+v a write waited %v, and none was saved for %v", q, load.longestWait, load.longestStall)
		s.recovery = load.longestWait
	}))
}

func TestNarrowLossyAndPolicedLinesCostNoElectionAndNoLateWrite(t *testing.T) {
	playFewSeeds(t, runOnLines)
}

func TestALeaderKeepsANarrowLineBusy(t *testing.T) {
	s := newStage(5, rand.New(rand.NewPCG(1, 2)), nil, func(w *weather) { w.machines = 5 })
	s.leadOnLines()
	s.runFor(3 * time.Second)
	s.setPipes(lines.Quality{Width: 2 * lines.Mbit, Queue: 50 * ms})
	s.runFor(2 * time.Second)
	before := len(s.sent)
	s.runFor(4 * time.Second)
	if taken := len(s.sent) - before; taken < 100 {
		t.Errorf("the leader has taken %d requests, and the line carries about 160", taken)
	}
}

// Another voter's line passes its trial while the pipes are wide, and the leader's is late again by the time that is known.
func TestPipesThatAreWideForAMomentCostNoElection(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	narrow := lines.Quality{Width: lines.Mbit, Queue: 200 * ms}
	known.Bug(t, "trial-in-a-wide-moment", func() error {
		var needless int
		for wide := 600 * ms; wide < 1500*ms; wide += 100 * ms {
			s := newStage(7, rand.New(rand.NewPCG(1, 2)), nil, func(w *weather) { w.machines = 7 })
			s.leadOnLines()
			for _, q := range []lines.Quality{{}, {}, narrow, {}, narrow, narrow, narrow} {
				s.setPipes(q)
				s.runFor(wide)
			}
			needless = max(needless, s.counts["elections"]-1)
		}
		return known.Excess("the count of needless elections", needless, 0, 1)
	})
}

// Every fault of the other seeds strikes, while pipes between regions come and go. They mend with the rest.
func TestSeedsOnLines(t *testing.T) {
	playFewSeeds(t, func(seed uint64, trace io.Writer) Result {
		return run(seed, trace, (*world).spread, (*world).layLines, func(w *world) {
			w.repeat(200*ms, func() bool {
				from, q := w.random.IntN(regionCount), oneOf(w.random, drawLine(w.random), drawLine(w.random), lines.Quality{}, lines.Quality{Loss: 1})
				if w.now < w.weather.length {
					w.setPipe(from, (from+1+w.random.IntN(2))%regionCount, q)
				}
				return w.now < w.weather.length
			})
			w.after(w.weather.length, func() { w.setPipes(lines.Quality{}) })
		})
	})
}

// playFewSeeds plays a tenth of the usual number.
func playFewSeeds(t *testing.T, run func(uint64, io.Writer) Result) {
	var story io.Writer
	count := max(1, effort.Seeds(*seeds)/10)
	if *trace {
		story, count = os.Stdout, 1
	}
	for seed := *from; seed < *from+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := run(seed, story)
			if t.Logf("the longest wait is %v, and %d requests were turned away", result.Recovery, result.Counts["turned away"]); result.Violation != nil {
				t.Errorf("%v (add -story -from %d for the story)", result.Violation, seed)
			}
		})
	}
}
