package join

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/bubble"
)

func TestBulkWorkWaitsOnlyWhileTheBacklogOfAStallCommits(t *testing.T) {
	now, committed := time.Unix(1, 0), uint64(0)
	var p pacer
	// held commits at a rate for a while, and returns for how much of that time bulk work waits.
	held := func(entriesPerSecond uint64, lasting time.Duration) (total time.Duration) {
		for range lasting / drainPoll {
			now, committed = now.Add(drainPoll), committed+entriesPerSecond/uint64(time.Second/drainPoll)
			if p.draining(now, committed) {
				total += drainPoll
			}
		}
		return total
	}
	held(25_000, 5*time.Second)
	for _, step := range []struct {
		what          string
		rate          uint64
		lasting, want time.Duration
	}{
		{"a steady peak", 25_000, 5 * time.Second, 0},
		{"a flood with no stall", 200_000, 5 * time.Second, 0},
		{"a stall", 0, 5 * time.Second, 0},
		{"a flood after it", 200_000, 5 * time.Second, longestDrain},
		{"a second stall", 0, 5 * time.Second, 0},
		{"a light load after it", 2_000, 5 * time.Second, 0},
		{"a third stall", 0, time.Second, 0},
		{"the start of its drain", 200_000, time.Second / 2, time.Second / 2},
		{"a stall within the drain", 0, time.Second, stallAfter - drainPoll},
	} {
		if got := held(step.rate, step.lasting); got != step.want {
			t.Errorf("in %s bulk work waits for %v, want %v", step.what, got, step.want)
		}
	}
}

func TestSourceDoesNothingForARequestDuringADrain(t *testing.T) {
	source, _ := newSource(t, 1)
	source.AskSnapshot = func() { t.Error("the request was served") }
	later := time.Now().Add(time.Hour) // so that no sample ends the drain
	source.pacer = pacer{flowing: true, load: 1, sampledAt: later, resumedAt: later}
	ctx, cancel := context.WithTimeout(t.Context(), 2*drainPoll)
	defer cancel()
	s := &session{Node: source.Node, ctx: ctx}
	if err := s.answer(request{kind: askPoint}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the request ended with %v, want it to wait", err)
	}
}

// The other side gives up on a link that is silent for silenceLimit.
func TestBytesWaitForADrainButNotForEver(t *testing.T) {
	source, _ := newSource(t, 1)
	bubble.Run(t, func(t *testing.T) {
		began := time.Now()
		later := began.Add(time.Hour) // so that no sample ends the drain
		source.pacer = pacer{flowing: true, load: 1, sampledAt: later, resumedAt: later}
		if !source.yield(t.Context(), 1) || time.Since(began) != longestDrain {
			t.Errorf("they waited for %v, want %v", time.Since(began), longestDrain)
		}
	})
}

func TestAStallIsSeenThoughNobodyAsksForAnything(t *testing.T) {
	source, _ := newSource(t, 1)
	bubble.Run(t, func(t *testing.T) {
		source.pacer = pacer{flowing: true, committed: source.Ledger.Committed(), movedAt: time.Now()}
		ctx, cancel := context.WithTimeout(t.Context(), stallAfter+2*retryPause)
		defer cancel()
		if source.watchLoad(ctx); source.pacer.flowing {
			t.Error("commit still seems to flow")
		}
	})
}

func TestStreamsGoFasterOnlyWhileTheyAreCheapAndTheLinkHasRoom(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		took, present, least time.Duration
		want                 int
	}{
		{took: ms, present: ms / 2, least: ms / 10, want: busyBytes / 16},
		{took: ms, present: 80*ms + ms/2, least: 80 * ms, want: busyBytes / 16},
		{took: ms, present: 2 * ms, least: ms / 10, want: busyBytes / 4},
		{took: ms, want: busyBytes / 4}, // The system does not tell round trips.
		{took: 250 * ms, present: ms / 2, least: ms / 10, want: busyBytes / 2},
		{took: time.Second, present: ms / 2, least: ms / 10, want: busyBytes},
	} {
		if got := weightOf(busyBytes, c.took, 8, hasRoom(c.present, c.least)); got != c.want {
			t.Errorf("%+v: the bytes weigh %d", c, got)
		}
	}
}
