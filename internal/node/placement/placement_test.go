package placement

import (
	"reflect"
	"slices"
	"testing"
	"time"
)

// The simulator's stories test each rule on running nodes. These tests are of how the rules fit together.

const ms = time.Millisecond

// sound returns the facts of a leader of five voters with which nothing is wrong.
func sound() *Facts {
	all := []string{"n1", "n2", "n3", "n4", "n5"}
	f := &Facts{
		Timing: Timing{Heartbeat: 50 * ms, ElectionTimeout: 500 * ms, SlowSync: 250 * ms, Ping: time.Second, Tenure: time.Hour},
		Now:    time.Minute, CommittedAt: time.Minute, Name: "n1", Established: true, Whole: true, Reach: ms,
		Quorum: func(passes func(string) bool) bool { return len(slices.DeleteFunc(slices.Clone(all), passes)) <= 2 },
	}
	for _, name := range all[1:] {
		f.Voters = append(f.Voters, &Voter{
			Name: name, Up: true, Answers: true, MaySign: true, Confirmed: true, Electable: true, Whole: true, Idle: true, KeepsPace: true, Reach: ms,
		})
	}
	return f
}

func TestTheMostUrgentGroundDecides(t *testing.T) {
	f := sound()
	if d, _ := Decide(f, Memory{}); d.made() {
		t.Fatalf("a sound leader is told %+v", d)
	}
	for _, step := range []struct {
		worsen func()
		want   Cause
	}{
		{func() { f.Now += f.Tenure }, ToImprove},
		{func() { f.AwaitsElection = true }, ToProve},
		{func() { f.BatchWait = time.Minute }, ToRecover},
		{func() { f.Leaving = true }, ToLeave},
		{func() { f.Stopping = true }, ToStop},
	} {
		step.worsen()
		if d, _ := Decide(f, Memory{}); d.Pass == nil || d.Pass.Cause != step.want {
			t.Fatalf("it passes the lead as %+v; want cause %d", d.Pass, step.want)
		}
	}
	for _, v := range f.Voters[1:] {
		v.Answers = false
	}
	if d, _ := Decide(f, Memory{}); d.Resign == nil {
		t.Errorf("a leader that no majority answers is told %+v", d)
	}
}

func TestAFailedAttemptRestsAndTriesTheNextVoter(t *testing.T) {
	f := sound()
	f.Now += f.Tenure
	d, m := Decide(f, Memory{})
	if heirs := d.Pass.Heirs(f, 0, false); !slices.Equal(heirs, []string{"n2"}) {
		t.Fatalf("it first invites %v", heirs)
	}
	m = m.Failed(d.Pass.Cause, f.Now, f.Timing)
	if d, _ = Decide(f, m); d.made() {
		t.Fatal("it tries again at once")
	}
	f.Now += time.Minute
	if d, _ = Decide(f, m); d.Pass == nil || !slices.Equal(d.Pass.Heirs(f, 0, false), []string{"n3"}) {
		t.Errorf("it then decides %+v", d.Pass)
	}
}

func TestANarrowLineIsLeftOnlyAfterATrial(t *testing.T) {
	f := sound()
	_, m := Decide(f, Memory{})
	f.Queued, f.Uncommitted = true, 1<<20
	for tried := false; f.Now < time.Minute+time.Second; {
		f.Now += f.Heartbeat
		for _, v := range f.Voters {
			v.EntriesLate, v.Delivered = true, v.Delivered+10_000
		}
		d, after := Decide(f, m)
		if again, same := Decide(f, m); !reflect.DeepEqual(d, again) || !reflect.DeepEqual(after, same) {
			t.Fatalf("the same facts and memory give %+v, and then %+v", d, again)
		}
		switch m = after; {
		case d.Trial != nil:
			tried, f.voter(d.Trial.Voter).Wider = true, true
		case d.Resign != nil && tried:
			return
		case d.made():
			t.Fatalf("before any trial it decides %+v", d)
		}
	}
	t.Error("it still leads after a second")
}

// It would otherwise say "busy" for as long as its store hangs.
func TestALeaderWhoseStoreDoesNotKeepUpGoes(t *testing.T) {
	for congested, goes := range map[time.Duration]bool{900 * ms: false, 1100 * ms: true} {
		f := sound()
		f.CongestedFor = congested
		if d, _ := Decide(f, Memory{}); d.made() != goes {
			t.Errorf("after %v it decides %+v", congested, d)
		}
	}
}

func TestATrialThatIsPassedWhileAllLinesAreWideDecidesNothing(t *testing.T) {
	f := sound()
	var d Decision
	_, m := Decide(f, Memory{})
	f.Queued, f.Uncommitted = true, 1<<20
	for beat := range 20 {
		f.Now += f.Heartbeat
		for _, v := range f.Voters {
			v.EntriesLate, v.Wider, v.Delivered = beat < 6 || beat >= 12, beat >= 8, v.Delivered+10_000
		}
		if d, m = Decide(f, m); d.Resign != nil {
			t.Fatalf("it resigns at beat %d", beat)
		}
	}
}
