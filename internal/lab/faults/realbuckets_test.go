//go:build linux && !race

package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/bucket/buckettest"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/faults/check"
	"tidewater.example/tidewater/internal/lab/faults/load"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/protocol"
)

// playRealBuckets returns the run's report and folder. The race detector would multiply the memory that the scenario bounds.
func playRealBuckets(t *testing.T, scenario string) (*check.Report, string) {
	effort.Long(t)
	buckettest.Real(t)
	localnettest.TakeTurnByDefault(t)
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	config := Config{
		Config: load.Config{Seed: 1, Rate: 40, Batch: 1, Sessions: 2}, Dir: t.TempDir(), Progress: t.Output(),
		Scenario: scenario, Duration: max(time.Millisecond, *duration), Voters: 5, NodeCommand: []string{self, "node"},
	}
	report, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	if t.Log(report); min(report.Faults["bad-bucket"], report.Faults["kill"], report.Faults["replace"], report.Results["saved"]) == 0 {
		t.Error("a part of the run did nothing")
	}
	return report, config.Dir
}

// Three of the five voters are keepers, so nothing waits for a bucket.
func TestRealBuckets(t *testing.T) {
	if report, dir := playRealBuckets(t, "real-buckets"); len(report.Violations) > 0 {
		showLogs(t, dir)
		t.Errorf("the run broke %v", report.Broken())
	}
}

// With shared_for_tests every voter drops its packs, so for a while no copy of an old entry can be read. Only its repeats may wait for that.
func TestOnlyBuckets(t *testing.T) {
	report, dir := playRealBuckets(t, "only-buckets")
	if len(report.Violations) == 0 {
		return
	}
	evidence, err := record.Load(filepath.Join(dir, recordFile))
	if err == nil {
		err = onlyRepeatsWereLate(evidence, report.Broken())
	}
	if err != nil {
		showLogs(t, dir)
		t.Error(err)
	}
}

// onlyRepeatsWereLate returns nil if the lack of any readable copy explains all that a run has broken.
func onlyRepeatsWereLate(r *record.Record, broken []check.Promise) error {
	if len(r.Incidents) > 0 || !slices.Equal(broken, []check.Promise{check.TwoSeconds}) {
		return fmt.Errorf("the run broke %v, with the incidents %v", broken, r.Incidents)
	}
	for _, w := range r.Writes {
		if w.Return.Sub(w.Call) <= check.Bound {
			continue
		}
		savedBefore := func(first record.Write) bool {
			return first.ID == w.ID && first.Result == record.Saved && first.Return < w.Call && first.Position == w.Position
		}
		madeNoEntry := w.Result == record.Refused || w.Result == record.Saved && slices.ContainsFunc(r.Writes, savedBefore)
		if !madeNoEntry || !slices.ContainsFunc(r.Faults, func(f record.Fault) bool { return awaitedBuckets(w, f) }) {
			return fmt.Errorf("the write sent at %v was %v after %v, with the faults %v and the attempts %v", w.Call, w.Result, w.Return.Sub(w.Call), r.Faults, w.Attempts)
		}
	}
	return nil
}

// awaitedBuckets tells whether a fault of the buckets explains all of a write's wait. Most nodes must have said that they cannot read
// the entry which it has met. Each such answer starts the bound anew, but from no later than the buckets' return.
func awaitedBuckets(w record.Write, f record.Fault) bool {
	moments, nodes := []record.Instant{w.Call, w.Return}, map[string]bool{}
	for _, a := range w.Attempts {
		unread := strings.Contains(a.Answer, protocol.RuleNoHistory) || strings.Contains(a.Answer, protocol.RuleRepeatWaits)
		if unread && f.From < a.Ended {
			moments, nodes[a.Node] = append(moments, min(a.Ended, f.To)), true
		}
	}
	slices.Sort(moments)
	for i := range len(moments) - 1 {
		if moments[i+1].Sub(moments[i]) > check.Bound {
			return false
		}
	}
	return f.Kind == "bad-bucket" && len(nodes) > len(f.Nodes)/2
}

func TestWhatDeadBucketsExcuse(t *testing.T) {
	const second = record.Instant(time.Second)
	judge := func(change func(*record.Record, *record.Write)) error {
		r := &record.Record{
			Faults: []record.Fault{{Kind: "bad-bucket", From: 10 * second, To: 20 * second, Nodes: []string{"n1", "n2", "n3"}}},
			Writes: []record.Write{{Result: record.Saved, Return: second}, {Result: record.Saved, Call: 11 * second, Return: 22 * second}},
		}
		repeat := &r.Writes[1]
		for i := 12; i < 22; i++ {
			repeat.Attempts = append(repeat.Attempts, record.Attempt{Node: r.Faults[0].Nodes[i%3], Ended: record.Instant(i) * second, Answer: protocol.RuleNoHistory})
		}
		change(r, repeat)
		return onlyRepeatsWereLate(r, []check.Promise{check.TwoSeconds})
	}
	if err := judge(func(*record.Record, *record.Write) {}); err != nil {
		t.Errorf("a repeat's wait is not excused: %v", err)
	}
	for name, change := range map[string]func(*record.Record, *record.Write){
		"a wait after the buckets' return": func(r *record.Record, _ *record.Write) { r.Faults[0].To-- },
		"a wait before their failure":      func(r *record.Record, _ *record.Write) { r.Faults[0].From = 14 * second },
		"a silence":                        func(_ *record.Record, w *record.Write) { w.Attempts = slices.Delete(w.Attempts, 3, 5) },
		"a new entry":                      func(_ *record.Record, w *record.Write) { w.Position++ },
		"another fault":                    func(r *record.Record, _ *record.Write) { r.Faults[0].Kind = "kill" },
		"another late answer":              func(r *record.Record, _ *record.Write) { r.Incidents = []record.Incident{{Late: true}} },
		"one node's word": func(_ *record.Record, w *record.Write) {
			for i := range w.Attempts {
				w.Attempts[i].Node = "n1"
			}
		},
	} {
		if judge(change) == nil {
			t.Errorf("%s is excused", name)
		}
	}
}
