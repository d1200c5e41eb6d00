package intake

import (
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/replica"
	"tidewater.example/tidewater/internal/protocol"
)

// "No leader" promises that nothing of a copy is in any log, and the next leader may adopt what this one has appended.
func TestADeposedLeaderTurnsAwayOnlyWhatMadeNoEntry(t *testing.T) {
	for name, status := range map[string]replica.Status{
		"it follows":     {Term: 1},
		"it leads again": {Term: 3, Leads: true, Sealed: 9},
	} {
		j := Judge{waiting: []ruling{
			{Verdict: Verdict{ID: 1, Before: 5}, from: "n2", term: 1, size: 6},
			{Verdict: Verdict{ID: 2, Before: 6}, from: "n2", term: 1, size: 6},
		}}
		out := j.Ready(&status, 0)
		if len(out) != 1 || len(out[0].Message.Verdicts) != 1 || len(j.waiting) > 0 {
			t.Fatalf("%s: it sends %+v, and keeps %d", name, out, len(j.waiting))
		}
		if v := out[0].Message.Verdicts[0]; v.ID != 2 || v.Fate != NoLeader {
			t.Errorf("%s: it sends %+v", name, v)
		}
	}
}

// Another leader may have replaced the root entry that such a verdict names, though the log has passed its size.
func TestALeaderVouchesForNoVerdictOfAnEarlierTerm(t *testing.T) {
	var j Judge
	j.owe(&ruling{Verdict: Verdict{ID: 1}, from: "n2"}, Point{Term: 1, Size: 7})
	j.owe(&ruling{Verdict: Verdict{ID: 2}, from: "n2"}, Point{Term: 3, Size: 9})
	if verdicts := j.debts[0].verdicts; len(verdicts) != 1 || verdicts[0].id != 2 {
		t.Errorf("in term 3 it keeps %+v", verdicts)
	}
	certificate := &entry.Certificate{Checkpoint: entry.Checkpoint{Size: 20}}
	if excerpts := j.DueExcerpts(0, nil, &replica.Status{Term: 5, Leads: true, Certificate: certificate}); len(excerpts)+len(j.debts) > 0 {
		t.Errorf("in term 5 it orders %+v, and keeps %+v", excerpts, j.debts)
	}
}

// The entries that a request made in an earlier term may have been dropped since.
func TestARequestIsSettledOnlyInItsTermAndForAWhile(t *testing.T) {
	var s settled
	first := protocol.RequestIDs{{15: 1}}
	if s.add(1, first[0]); !s.hasAll(1, first) || s.hasAll(3, first) {
		t.Error("it goes by no term")
	}
	if s.add(3, protocol.RequestID{}); s.hasAll(3, first) {
		t.Error("it has carried a request into a later term")
	}
	s.add(3, first[0])
	for i := range 2 * settledKept {
		if s.add(3, protocol.RequestID{byte(i), byte(i >> 8), 1}); i < settledKept && !s.hasAll(3, first) {
			t.Fatalf("it has forgotten a request after %d others", i)
		}
	}
	if s.hasAll(3, first) {
		t.Error("it forgets nothing")
	}
}
