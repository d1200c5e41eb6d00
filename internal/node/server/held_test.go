package server

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/node/admission"
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/node/pipeline"
	"tidewater.example/tidewater/internal/protocol"
)

// expect checks the next answer and its wait. It takes a letter for each write: s is saved, d a duplicate, and ? unreviewed.
func (c caller) expect(t *testing.T, want string, wait time.Duration) {
	t.Helper()
	began, got := time.Now(), ""
	code, results := c.answer()
	for _, result := range results {
		switch {
		case result.Outcome == protocol.Saved:
			got += "s"
		case result.Outcome == protocol.Duplicate:
			got += "d"
		case result.Outcome == protocol.Unknown && result.Rule == protocol.RuleRepeatWaits:
			got += "?"
		}
	}
	if code != 0 {
		got = code.String()
	}
	if got != want || time.Since(began) != wait {
		t.Errorf("the answer is %q after %v, and not %q after %v", got, time.Since(began), want, wait)
	}
}

func TestOtherRequestsOfABatchDoNotWaitForTheArchive(t *testing.T) {
	withSlowArchive(t, func(t *testing.T, a *slowArchive) {
		c := a.connect()
		a.finish(c, "bank1", false, "o", "s", "r")
		c.expect(t, "s", 0)
		c.expect(t, "d", 0)
		a.finish(c, "bank1", false, "sr")
		c.expect(t, "sd", 0)
		c.expect(t, "d", bundleTime)
	})
}

func TestAReplyLeavesWithoutTheReviewsThatAreSlow(t *testing.T) {
	for writes, want := range map[string]string{"osoo": "?s??", "oroo": "?d??", "sor": "s?d"} {
		withSlowArchive(t, func(t *testing.T, a *slowArchive) {
			c := a.connect()
			a.finish(c, "bank1", false, writes)
			c.expect(t, want, reviewWait)
			if a.workers.Wait(); a.reads.Load() != 1 {
				t.Errorf("%d bundles were read, though the reply left during the first", a.reads.Load())
			}
			a.finish(c, "bank1", false, "s")
			c.expect(t, "s", 0) // and no second reply to the first
		})
	}
}

func TestReviewsDoNotPileUpBehindAReadThatHangs(t *testing.T) {
	withSlowArchive(t, func(t *testing.T, a *slowArchive) {
		c, line := a.connect(), reviewLine{admission.Line{Member: "bank1"}, archived}
		a.repeats.lines[line] = nil // its goroutine never comes back
		for i := range 5 {
			a.finish(c, "bank1", false, "oo")
			if i > 0 {
				c.expect(t, "busy", 0)
			}
			if synctest.Wait(); len(a.repeats.lines[line]) != 1 {
				t.Errorf("%d reviews wait", len(a.repeats.lines[line]))
			}
			time.Sleep(turnWait + time.Millisecond)
		}
	})
}

// A dishonest leader may list its exceptions in any order.
func TestNoClaimIsReviewedForAWriteOfAnotherRequest(t *testing.T) {
	withSlowArchive(t, func(t *testing.T, a *slowArchive) {
		b := &batch{session: a.connect().session, calls: []writeCall{{1, 1}, {2, 1}}, committed: &pipeline.Committed{Certificate: a.Pipeline.Ledger.Certificate()}}
		b.Verdict = intake.Verdict{Fate: intake.Judged, Before: a.Pipeline.Ledger.Size() - 1, Exceptions: []intake.Exception{{Why: intake.NotNow}, {Why: intake.Refused}}}
		if (&answerer{Server: a.Server}).answer(b); b.held != nil {
			t.Errorf("%+v waits for a review", b.held.replies[0])
		}
	})
}
