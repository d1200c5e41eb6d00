package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/lab/lines"
	"tidewater.example/tidewater/internal/node/consensus"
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

// strained is what came of some strains on all pipes.
type strained struct {
	Result
	lines  []lines.Quality
	wait   time.Duration // the longest of a write, or with none saved
	trials bool          // some voter has tried its links
}

// runOnLines lets the pipes die for a moment, and later strains them so many times. No node fails.
func runOnLines(seed uint64, trace io.Writer, strains int) (out strained) {
	r := rand.New(rand.NewPCG(seed, 2))
	s := newStage(oneOf(r, 5, 7), r, trace, func(w *weather) { w.machines = w.plan[0].size() })
	s.tamper(func(letter) { out.trials = true }, kind(consensus.KindBallast))
	out.Result = s.result(catch(func() {
		load := s.leadOnLines()
		s.runFor(500 * ms)
		s.setPipes(lines.Quality{Loss: 1})
		s.runFor(s.upTo(250 * ms))
		s.setPipes(lines.Quality{})
		s.runFor(3 * time.Second)
		for range strains {
			q := drawLine(r)
			out.lines = append(out.lines, q)
			s.logf("the pipes are now %+v", q)
			s.setPipes(q)
			s.runFor(4 * time.Second)
			s.setPipes(lines.Quality{})
			s.runFor(1500 * ms)
		}
		out.wait = max(load.longestWait, load.longestStall)
	}))
	return out
}

// failure returns an error if the strains have cost an election, or made a write late.
func (s strained) failure() error {
	if s.Violation != nil {
		return s.Violation
	}
	if s.Counts["elections"] > 1 || s.wait >= promisedWait {
		return fmt.Errorf("%+v cost %d elections, and a write waited %v", s.lines, s.Counts["elections"]-1, s.wait)
	}
	return nil
}

func TestNarrowLossyAndPolicedLinesCostNoElectionAndNoLateWrite(t *testing.T) {
	eachSeed(t, effort.Seeds(*seeds)/10, func(t *testing.T, seed uint64, trace io.Writer) {
		if err := runOnLines(seed, trace, 1).failure(); err != nil {
			t.Error(err)
		}
	})
}

// A few seeds show a known bug. Which seeds do so changes with every change to the links, so it is told by its marks.
func TestTwoStrainsInARowCostNoElectionAndNoLateWrite(t *testing.T) {
	effort.Long(t)
	var moved atomic.Int64
	count := effort.Seeds(*seeds)
	t.Run("seeds", func(t *testing.T) {
		eachSeed(t, count, func(t *testing.T, seed uint64, trace io.Writer) {
			run := runOnLines(seed, trace, 2)
			err := run.failure()
			if run.Violation != nil {
				t.Fatal(err)
			}
			switch {
			case err == nil:
				return
			case run.Counts["elections"] > 1 && run.trials && run.wait < promisedWait:
				moved.Add(1)
			default:
				t.Fail()
			}
			t.Log(err)
		})
	})
	known.Bug(t, "trial-on-an-equal-line", func() error {
		return known.Excess("the count of seeds with an election", int(moved.Load()), 0, 1+int(count)/200)
	})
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
	eachSeed(t, effort.Seeds(*seeds)/10, func(t *testing.T, seed uint64, story io.Writer) {
		result := run(seed, story)
		if t.Logf("the longest wait is %v, and %d requests were turned away", result.Recovery, result.Counts["turned away"]); result.Violation != nil {
			t.Errorf("%v (add -story -from %d for the story)", result.Violation, seed)
		}
	})
}

// eachSeed plays seeds side by side, each as a test that is named by its number.
func eachSeed(t *testing.T, count uint64, play func(t *testing.T, seed uint64, story io.Writer)) {
	var story io.Writer
	if *trace {
		story, count = os.Stdout, 1
	}
	for seed := *from; seed < *from+max(1, count); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, seed, story)
		})
	}
}
