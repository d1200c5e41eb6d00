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
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/protocol"
)

// The race detector would multiply the memory that this scenario bounds.
func TestRealBuckets(t *testing.T) {
	effort.Long(t)
	buckettest.Real(t)
	localnettest.TakeTurnByDefault(t)
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	config := Config{
		Config: load.Config{Seed: 1, Rate: 40, Batch: 1, Sessions: 2}, Dir: t.TempDir(), Progress: t.Output(),
		Scenario: "real-buckets", Duration: max(time.Millisecond, *duration), Voters: 5, NodeCommand: []string{self, "node"},
	}
	report, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	if t.Log(report); min(report.Faults["bad-bucket"], report.Faults["kill"], report.Faults["replace"], report.Results["saved"]) == 0 {
		t.Error("a part of the run did nothing")
	}
	known.Bug(t, "repeat-awaits-dead-buckets", func() error {
		switch broken := report.Broken(); {
		case len(report.Violations) == 0:
			return nil
		case slices.Equal(broken, []check.Promise{check.TwoSeconds}) && onlyRepeatsWereLate(t, config.Dir):
			return known.Symptom("a repeat waited %v", report.WorstAbleWait)
		default:
			showLogs(t, config.Dir)
			return fmt.Errorf("the run broke %v", broken)
		}
	})
}

// onlyRepeatsWereLate tells whether each wait past the bound is the known issue. While the buckets failed, a node said that it could
// not read the entry which the write had met. And the write made no entry: it had its receipt before it was sent again, or was refused.
func onlyRepeatsWereLate(t *testing.T, dir string) bool {
	evidence, err := record.Load(filepath.Join(dir, recordFile))
	if err != nil {
		t.Fatal(err)
	}
	for _, w := range evidence.Writes {
		savedBefore := func(first record.Write) bool {
			return first.ID == w.ID && first.Result == record.Saved && first.Return < w.Call && first.Position == w.Position
		}
		met := func(f record.Fault) bool { return f.Kind == "bad-bucket" && f.From < w.Return && w.Call < f.To }
		unread := func(a record.Attempt) bool {
			return strings.Contains(a.Answer, protocol.RuleNoHistory) || strings.Contains(a.Answer, protocol.RuleRepeatWaits)
		}
		if w.Return.Sub(w.Call) <= check.Bound {
			continue
		}
		madeNoEntry := w.Result == record.Refused || w.Result == record.Saved && slices.ContainsFunc(evidence.Writes, savedBefore)
		if !madeNoEntry || !slices.ContainsFunc(w.Attempts, unread) || !slices.ContainsFunc(evidence.Faults, met) {
			t.Logf("the write that was sent at %v is no such repeat, and waited %v", w.Call, w.Return.Sub(w.Call))
			return false
		}
	}
	return true
}
