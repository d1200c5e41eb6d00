package faults

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/internal/lab/regions"
)

// These scenarios strain the network with lost packets, narrow pipes, a flood or a long backlog.

// strainFor is long enough for TCP to settle at the rate that the strain allows.
const strainFor = 4 * outlast

// withoutElection lets a strain pass, which must not cost the leader its place. It may hand the lead to a voter
// that is better placed, as it would without the strain. The strain then comes again for the new leader.
func (l *local) withoutElection(strain string, pass func()) {
	leader, term, logged := l.leader, l.status(l.leader).Term, len(l.logOf(l.leader))
	pass()
	l.settle() // a leader that has lost its place may not know of the next term yet
	switch now := l.status(l.leader).Term; {
	case now == term:
	case now == term+1 && l.betterPlaced(l.leader, leader) && passedForDistance(l.logOf(leader)[logged:], l.leader):
		l.withoutElection(strain, pass)
	default:
		l.Incident("%s cost an election: %s led term %d, and now %s leads term %d", strain, leader, term, l.leader, now)
	}
}

func (l *local) logOf(name string) string {
	text, err := os.ReadFile(l.LogPath(name))
	l.must(err)
	return string(text)
}

// passedForDistance tells whether the last reason that a leader gave for passing the lead was the heir's place, and that attempt did not fail.
func passedForDistance(log, heir string) bool {
	const passing = "passing the lead on: "
	last := log[max(0, strings.LastIndex(log, passing)):]
	return strings.HasPrefix(last, passing+heir+" reaches a majority in ") && !strings.Contains(last, "no node took the lead")
}

// betterPlaced tells whether the map puts a voter nearer to a majority than another, or as near and nearer to the farthest voter.
func (l *local) betterPlaced(name, other string) bool {
	if l.packets == nil {
		return false
	}
	distances := func(from string) []time.Duration {
		var trips []time.Duration
		for _, to := range l.voters {
			trips = append(trips, l.config.Map.RoundTrip(l.regionOf(from), l.regionOf(to)))
		}
		slices.Sort(trips)
		return []time.Duration{trips[len(trips)/2], trips[len(trips)-1]}
	}
	return slices.Compare(distances(name), distances(other)) < 0
}

// degrade changes the links between regions. That excuses no wait, unless the fault lists cuts.
func (l *local) degrade(fault record.Fault, quality regions.Quality) (lift func()) {
	l.Say("the links between regions are now %+v", quality)
	end, restore := l.begin(fault), l.packets.Degrade(quality)
	return func() { restore(); end() }
}

// lossy loses one packet in 100, or in 1,000. In every other round the leader fails meanwhile.
func lossy(l *local, round int) {
	quality := regions.Quality{LossPercent: 100 * tolerableLoss / float64(1+9*(round/2%2)), Mbit: l.packets.Mbit}
	defer l.degrade(record.Fault{Kind: "lost-packets"}, quality)()
	if round%2 == 0 {
		l.withoutElection("losing packets", func() { time.Sleep(strainFor) })
		return
	}
	time.Sleep(outlast)
	l.strike([]string{"kill", "pause", "isolate"}[l.draw.IntN(3)], outlast, l.leader)
}

// narrow gives each pipe 100 Mbit/s for 25,000 writes a second, and a node joins. In every other round the
// pipes are far too narrow for the load, which excuses waits, but no election and no stall.
func narrow(l *local, round int) {
	const leastMbit = 10 // what rounds cost at any rate
	enough := regions.Quality{LossPercent: l.packets.LossPercent, Mbit: float64(l.config.Rate) * 100 / 25_000}
	if round%2 == 0 {
		enough.Mbit = max(leastMbit, enough.Mbit)
		defer l.degrade(record.Fault{Kind: "narrow"}, enough)()
		time.Sleep(outlast)
		if l.spares() > 0 {
			l.pass(l.changeOfNodes(1, l.lineUp(false)[:1]))
			l.settle()
		}
		return
	}
	enough.Mbit = max(1, enough.Mbit/5)
	l.tooNarrow("a narrow pipe", enough)
}

// policed makes the pipes far too narrow for the load, and has them drop what they cannot carry without queueing it.
func policed(l *local, _ int) {
	time.Sleep(outlast)
	l.tooNarrow("a policer", regions.Quality{LossPercent: l.packets.LossPercent, Mbit: max(2, float64(l.config.Rate)*20/25_000), Policed: true})
}

func (l *local) tooNarrow(strain string, quality regions.Quality) {
	fault := record.Fault{Kind: "too-narrow", Backlog: true, Trickle: true}
	for _, a := range l.voters {
		for _, b := range l.voters {
			if l.regionOf(a) < l.regionOf(b) {
				fault.Cut = append(fault.Cut, [2]string{a, b})
			}
		}
	}
	l.withoutElection(strain, func() {
		defer l.degrade(fault, quality)()
		time.Sleep(strainFor)
	})
}

// flood admits a member that offers ten times the load of all others. Only its own writes may wait. In
// every other round the leader dies meanwhile.
func flood(l *local, round int) {
	if l.guest == "" {
		l.changeMembers()
		l.must(l.Advertise())
	}
	fault := record.Fault{Kind: "flood", Nodes: []string{l.guest}}
	pours := 0
	pour := func() {
		pours++
		defer l.begin(fault)()
		l.must(l.load.Flood(l.guest, fmt.Sprint("flood/", round, "/", pours), 2*outlast))
	}
	if round%2 == 0 {
		l.withoutElection("a flood", pour)
	} else {
		together(pour, after(between(l.draw, time.Second, outlast), l.aim(kindNamed("kill"), outlast, []string{l.leader})))
	}
}

// DefaultOutage is how long the scenarios outage, long-outage and timed-outage keep the power off.
const DefaultOutage = time.Minute

// longOutage cuts every voter's power, while the clients go on submitting and give nothing up. The writes that
// pile up must all be saved, and those submitted after the majority is back within the bound.
func longOutage(l *local, round int) {
	defer l.begin(record.Fault{Kind: "long-outage", Backlog: true})()
	outage(l, round)
}

// outage is longOutage with no wait excused.
func outage(l *local, _ int) {
	length := cmp.Or(l.config.Outage, DefaultOutage)
	l.strike("power-loss", length, l.voters...)
	time.Sleep(min(length, strainFor)) // new writes must meet the backlog
}
