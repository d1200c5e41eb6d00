//go:build linux

package roofline

import (
	"flag"
	"math"
	"testing"
)

var measure = flag.Bool("roofline.measure", false, "measure this machine, which takes a minute of all of it")

var usual = Scenario{Voters: 7, Regions: 3, Rate: 25_000, Rounds: 1000, Connections: 64, NodeCores: 8, SharedCores: 32, Entries: 2e9, ColdShare: 1}

func TestBadScenariosAreRefusedBeforeAnyWork(t *testing.T) {
	if err := usual.Check(); err != nil {
		t.Fatal(err)
	}
	for i, spoil := range []func(*Scenario){
		func(s *Scenario) { s.Voters = 2 }, func(s *Scenario) { s.Regions = 8 }, func(s *Scenario) { s.Rate = 0 },
		func(s *Scenario) { s.Rounds = math.NaN() }, func(s *Scenario) { s.ColdShare = 1.5 },
	} {
		s := usual
		spoil(&s)
		if _, err := Measure(s, t.TempDir()); err == nil {
			t.Errorf("case %d was accepted: %+v", i, s)
		}
	}
}

// The benchmark's entries take 143 bytes alone and 71 in a batch of 64.
func TestCountsAreThoseOfTheBenchmark(t *testing.T) {
	if alone, batched := entryBytes(1), entryBytes(64); math.Abs(alone-143) > 2 || math.Abs(batched-71) > 2 {
		t.Errorf("an entry is counted as %v bytes alone, and %v in a batch", alone, batched)
	}
}

func TestEveryLimitIsAPositiveNumber(t *testing.T) {
	if !*measure {
		t.Skip("it needs -roofline.measure")
	}
	report, err := Measure(usual, t.TempDir())
	if err != nil || len(report.Limits) == 0 {
		t.Fatal(report, err)
	}
	for _, l := range report.Limits {
		if !(l.Bound >= 0 && l.BestKnown > 0) || math.IsInf(l.Bound+l.BestKnown, 0) {
			t.Errorf("%+v", l)
		}
	}
}
