package budget

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/known"
)

const (
	silenceNoticed = Trip/2 + LeaderSilence
	// election is a turn, the pre-votes, and the votes with the candidate's sync and the voters'.
	election = Stagger + 2*Trip + 2*Sync
	// givingWay is two turns for a better rival that does not stand after all.
	givingWay = 2 * (Heartbeat + Sync + Trip)
)

func TestReplacingOneLeaderFitsTheBound(t *testing.T) {
	for fault, steps := range map[string][]time.Duration{
		"it falls silent, and an unfit voter gives way in vain": {silenceNoticed, ElectionTimeout / 4, givingWay, election, Commit},
		"it hears nobody": {ElectionTimeout, Heartbeat, Trip, election, Commit},
	} {
		t.Run(fault, func(t *testing.T) { fits(t, steps...) })
	}
}

func TestTwoLeadersThatFallSilentInARowFitTheBound(t *testing.T) {
	fits(t, silenceNoticed, election, silenceNoticed, election, Commit)
	known.Bug(t, "faults-in-a-row", func() error {
		total := sum(t, silenceNoticed, election, silenceNoticed, givingWay, election, Commit)
		return known.Excess("the same if a voter gives way in vain", total, Bound, 2410*time.Millisecond)
	})
}

// Each round trip of a new connection takes the slow link too.
func TestAForgottenConnectionToASlowLeaderFitsTheBound(t *testing.T) {
	const slowTrip = Trip + 2*185*time.Millisecond
	if least := sum(t, 3*slowTrip, slowTrip); least <= Bound { // TCP, TLS and the call, and the node's own trip for the commit
		t.Errorf("the round trips alone take only %v, so this is no limit of the links", least)
	}
	known.Bug(t, "slow-leader-and-firewall", func() error {
		total := sum(t, Ping, Trip, Spare, Trip, ClientTick, 3*slowTrip, slowTrip, Commit)
		return known.Excess("the wait of a client that reaches only that node", total, Bound, 4*time.Second)
	})
}
