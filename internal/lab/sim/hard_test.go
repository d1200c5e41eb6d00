package sim

import (
	"math/rand/v2"
	"testing"
)

// A leader that steps back for a follower which it has never heard must not send the genesis. An append
// at position 0 passes for a heartbeat, so the neighbour that shares it would never get the first entries.
func TestUnheardFollowerDoesNotStarveItsRelayOfTheFirstEntries(t *testing.T) {
	if v := run(30007115, nil, (*world).spread, harsher).Violation; v != nil {
		t.Fatal(v)
	}
}

// A node resigns with signatures that it has yet to pass on, loses those entries, and leads again.
func TestLeaderPassesOnNoSignatureOfItsEarlierTerm(t *testing.T) {
	if v := run(30009791, nil, upgradeMovedDisks).Violation; v != nil {
		t.Fatal(v)
	}
}

// A voter dies just after its vote, so the first leader knows too few clocks to date the first entries.
func TestLedgerWhoseFirstEntriesAreUndatedTakesWrites(t *testing.T) {
	const seed = 30105974
	if v := Run(seed, nil).Violation; v != nil {
		t.Fatal(v)
	}
	// The seed takes that path only under version 5.
	random := rand.New(rand.NewPCG(seed, 1))
	weather := drawWeather(seed, random)
	atVersion5(&weather)
	if v := newWorld(weather, random, nil).play((*world).demandProgress).Violation; v != nil {
		t.Fatal(v)
	}
}
