//go:build linux

package roofline

import (
	"math/rand/v2"
	"slices"
)

// step is a link in the chain from a member's write to its verified receipt.
type step struct {
	name    string
	seconds float64
}

// chain is a write's way in a round of that many, given how long a majority takes over its two syncs, and how to
// pick a hop's wait. It begins when the write is due, as the waits of `tidewater bench` do.
func (m model) chain(roundWrites, syncs float64, pick func(spread) float64) []step {
	majority, send := float64(m.majority()), m.message/2
	// On the way back, every receiver has been awake within the round.
	hop, back := func() float64 { return pick(m.hop) }, m.hop
	// With cores that are awake and to spare, only the ordered part grows with the round. Waking them would cost
	// about what they save, so otherwise a follower works on one, and the replies leave in turn.
	wake, replies := 0.0, 0.0
	follow := m.authenticate(1, 1) + m.execute(1) + (roundWrites-1)*m.ordered()
	if m.sleeps {
		wake, back, replies = hop(), m.asleep, (m.busyConnections(roundWrites)-1)/2*m.busyMessage
		follow = roundWrites*(m.authenticate(1, roundWrites)+m.execute(1)) + m.checks(1)
	}
	return []step{
		{"client wakes", wake},
		{"client signs", m.signing + m.requestHashes(1)},
		{"hop to the leader", hop()},
		{"leader checks and applies", m.authenticate(1, 1) + m.execute(1)},
		{"leader signs a root entry", m.rootHashes()/2 + m.signing},
		// The last follower that a majority needs is sent to after the others.
		{"hop to the followers", hop() + (majority-2)*send},
		{"follower checks and applies", follow + m.rootHashes()/2},
		{"log and counter syncs", syncs},
		{"follower signs", m.signing},
		{"hop to the leader again", pick(back)},
		{"leader checks signatures", m.checks(1)},
		{"hop to the client", pick(back) + replies},
		{"client verifies", m.checks(majority) + m.treeHashes(1) + treeDepth/2*m.hash(nodeBytes)},
	}
}

func median(s spread) float64 { return s.p50 }

func total(chain []step) (seconds float64) {
	for _, s := range chain {
		seconds += s.seconds
	}
	return seconds
}

// draws is how many waits are put together from the measured ones, to find their percentiles.
const draws = 50_000

func drawn(wait func() float64) spread {
	waits := make([]float64, draws)
	for i := range waits {
		waits[i] = wait()
	}
	return spreadOf(waits)
}

// ownDisks is the wait for a majority's two syncs if each voter has a disk of its own, whose syncs take that long.
func (m model) ownDisks(sync spread) spread {
	waits := make([]float64, m.Voters)
	return drawn(func() float64 {
		for i := range waits {
			waits[i] = sync.draw() + sync.draw()
		}
		slices.Sort(waits)
		return waits[m.majority()-1]
	})
}

// quickestRounds is how many rounds a second there are if one begins whenever the log is free. The counter's sync
// for one round overlaps the log's for the next.
func (m model) quickestRounds(syncs spread) float64 { return min(m.Rate, 2/syncs.p50) }

// oneDiskRounds is how many rounds a second one disk can serve, at two syncs for each voter that takes part.
func (m model) oneDiskRounds() float64 {
	return float64(m.Voters) / m.sync.crowded.p50 / (2 * (1 + m.fed()))
}

// steadyWait adds to the chain the wait for the next root entry, which is even over one round. It leaves out that
// overlapping syncs slow each other, and any wait for a core or for the collector.
func (m model) steadyWait(rounds float64, syncs spread) spread {
	return drawn(func() float64 {
		return rand.Float64()/rounds + total(m.chain(max(1, m.Rate/rounds), syncs.draw(), spread.draw))
	})
}
