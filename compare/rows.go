package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/lab/bench/load"
)

const peak = 25_000

// figure is what a row is judged by.
type figure struct {
	name         string
	of           func(*measurement) float64
	moreIsBetter bool
}

var (
	p50       = figure{name: "p50 ms", of: func(m *measurement) float64 { return m.P50 }}
	p99       = figure{name: "p99 ms", of: func(m *measurement) float64 { return m.P99 }}
	worst     = figure{name: "max ms", of: func(m *measurement) float64 { return m.Max }}
	cpu       = figure{name: "cpu s/M", of: func(m *measurement) float64 { return m.cpuPerMillion }}
	perSecond = figure{name: "per s", of: func(m *measurement) float64 { return m.PerSecond }, moreIsBetter: true}
)

// fault is what happens to one node in the middle of a run.
type fault int

const (
	noFault fault = iota
	killLeader
	pauseLeader
	stopLeader
	killFollower
)

// row is one line of the comparison.
type row struct {
	name, about string
	figures     []figure

	rate        float64 // 0 finds the most with p99 under 100 ms
	batch       int
	connections int // 0 for each system's best
	reads       bool
	cold        bool // no warm-up
	largeShare  float64
	flood       float64
	fault       fault
}

var rows = []row{
	{name: "steady", about: "25,000 writes/s", rate: peak, figures: []figure{p50, p99, cpu}},
	{name: "half", about: "12,500 writes/s", rate: peak / 2, figures: []figure{p50, p99}},
	{name: "idle", about: "63 writes/s, so nearly always one at a time", rate: 63, figures: []figure{p50}},
	{name: "most", about: "the most single writes/s with p99 under 100 ms", figures: []figure{perSecond, cpu}},
	{name: "batch", about: "the same, 64 to a signature or transaction", batch: 64, figures: []figure{perSecond, cpu}},
	{name: "reads", about: "the same for linearizable reads, over all nodes", reads: true, figures: []figure{perSecond}},
	{name: "burst", about: "from idle to 25,000/s at once", rate: peak, cold: true, figures: []figure{p99}},
	{name: "connections", about: "25,000/s over 5,000 connections", rate: peak, connections: 5000, figures: []figure{p99}},
	{name: "large", about: "25,000/s, one in 1,000 of 64,000 bytes", rate: peak, largeShare: 0.001, figures: []figure{p99}},
	{name: "flood", about: "25,000/s while another member offers 300,000/s; Tidewater only", rate: peak, flood: 300_000, figures: []figure{p99}},
	{name: "kill", about: "25,000/s; the leader is killed", rate: peak, fault: killLeader, figures: []figure{worst}},
	{name: "pause", about: "25,000/s; the leader goes silent", rate: peak, fault: pauseLeader, figures: []figure{worst}},
	{name: "stop", about: "25,000/s; the leader is asked to stop", rate: peak, fault: stopLeader, figures: []figure{worst}},
	{name: "follower", about: "25,000/s; a follower is killed", rate: peak, fault: killFollower, figures: []figure{worst}},
}

func describeRows() string {
	var text strings.Builder
	for _, r := range rows {
		fmt.Fprintf(&text, "  %-12s %s\n", r.name, r.about)
	}
	return text.String()
}

func chooseRows(names string) ([]row, error) {
	if names == "all" {
		return rows, nil
	}
	var chosen []row
	for name := range strings.SplitSeq(names, ",") {
		i := slices.IndexFunc(rows, func(r row) bool { return r.name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no row %q; the rows are\n%s", name, describeRows())
		}
		chosen = append(chosen, rows[i])
	}
	return chosen, nil
}

func (r row) plan(duration time.Duration, seed uint64) load.Plan {
	plan := load.Plan{Rate: r.rate, Group: max(r.batch, 1), Warmup: time.Second, Duration: duration, Seed: seed}
	if r.cold {
		plan.Warmup = 0
	}
	return plan
}

// scheduleFault has strike called a third of the way into a run that starts now. The function that it
// returns waits for strike's result.
func (r row) scheduleFault(plan load.Plan, strike func() error) func() error {
	if r.fault == noFault {
		return func() error { return nil }
	}
	result := make(chan error, 1)
	time.AfterFunc(plan.Warmup+plan.Duration/3, func() { result <- strike() })
	return func() error { return <-result }
}

// settle is how long a cluster rests between its preparation and a run that starts from idle.
const settle = 2 * time.Second
