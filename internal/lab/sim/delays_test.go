package sim

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
)

// Leaders and voters whose links suddenly turn slow.

// delay adds to each way between two groups.
func (s *stage) delay(a, b set, extra time.Duration) {
	for from := range a.ids() {
		for to := range b.ids() {
			s.distance[from][to] += extra
			s.distance[to][from] += extra
		}
	}
}

// Its neighbours have no ack under way, so their next comes after twice the delay.
func TestLeaderBehindSuddenlySlowLinksIsReplacedInTime(t *testing.T) {
	effort.Medium(t)
	for _, extra := range []time.Duration{340 * ms, 400 * ms, 440 * ms, 480 * ms} {
		t.Run(extra.String(), func(t *testing.T) {
			story(t, 7, func(s *stage) {
				threeRegions(s, 180*ms)
				s.load(60 * ms)
				s.runFor(time.Second)
				s.delay(nodes(1, 2, 3), nodes(4, 5, 6, 7), extra)
				s.timeWrites(7 * time.Second)
				s.expect(s.recovery <= 1850*ms && s.leader() > 3, "a write waited %v, and n%d leads", s.recovery, s.leader())
			}, sevenMachines)
		})
	}
}

// Without it the others are no quorum, so a resignation would be for good.
func TestLeaderDoesNotTakeSilentVotersForSlowOnes(t *testing.T) {
	story(t, 7, func(s *stage) {
		threeRegions(s, 180*ms)
		s.load(60 * ms)
		s.runFor(time.Second)
		s.isolate(4, 5, 6)
		s.delay(nodes(2), nodes(1, 3, 7), 300*ms)
		s.timeWrites(5 * time.Second)
		s.expect(s.node(1).status.Leads && s.counts["elections"] == 1, "n1 leads throughout")
	}, sevenMachines)
}

// n2 comes first in the order, and its answers are not so late that it is out of touch.
func TestVoterWhoseLinksHaveTurnedSlowDoesNotWin(t *testing.T) {
	story(t, 7, func(s *stage) {
		threeRegions(s, 180*ms)
		s.delay(nodes(2), nodes(3, 4, 5, 6, 7), 110*ms)
		s.isolate(1)
		s.expectNewLeader(90*ms + 500*ms + 3*180*ms + 60*ms)
		s.expect(s.leader() != 2, "n2 is elected")
	}, sevenMachines)
}

func TestRandomDelays(t *testing.T) { playSeeds(t, runWithDelays, "elections") }

// runWithDelays adds 100 to 600 ms each way to the links of the leader of seven voters, 180 ms apart. In two
// runs of three it does so for two others too: all by the same, or each by a delay of its own.
func runWithDelays(seed uint64, trace io.Writer) Result {
	s := newStage(7, rand.New(rand.NewPCG(seed, 1)), trace, sevenMachines)
	s.free = true
	place(s, []int{0, 1, 2, 0, 1, 2, 0}, func(int, int) time.Duration { return 90 * ms })
	violation := catch(func() {
		slow := nodes(s.leaderUnderLoad(2500 * ms))
		for seed%3 > 0 && slow.size() < 3 {
			slow |= setOf(s.pick(s.all &^ slow))
		}
		extra := 100*ms + s.upTo(500*ms)
		for id := range slow.ids() {
			s.logf("the links of %s gain %v", nameOf(id), extra)
			if s.delay(setOf(id), s.all&^slow, extra); seed%3 == 2 {
				extra = 100*ms + s.upTo(500*ms)
			}
		}
		s.timeWrites(7 * time.Second) // a leader that limps on resigns once its measurements have lapsed
	})
	return s.result(violation)
}

// In each of these a leader that was still committing resigned, and a write then waited over 2 s.
func TestLeaderThatLimpsOnDoesNotResign(t *testing.T) {
	for _, seed := range []uint64{200, 296, 9000680, 9000953} {
		if result := runWithDelays(seed, nil); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

// In each of these the leader's whole region turned slow. Its entries reached two voters between their pre-votes
// and the request for their votes, which they then refused, and a node of the slow region won.
func TestLateEntriesSpoilNoElection(t *testing.T) {
	for _, seed := range []uint64{21001154, 21001214} {
		if result := runWithDelays(seed, nil); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

// In each of these the gap that a slow link leaves was taken for the delay of every later entry, so a slow relay was kept.
func TestOneLateAckKeepsNoSlowRelay(t *testing.T) {
	for _, seed := range []uint64{30003932, 30105506, 30106877, 30218054} {
		if result := runWithDelays(seed, nil); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}
