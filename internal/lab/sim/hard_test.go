package sim

import "testing"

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
	if v := Run(30105974, nil).Violation; v != nil {
		t.Fatal(v)
	}
}
