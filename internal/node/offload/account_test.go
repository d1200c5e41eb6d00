package offload

import (
	"math"
	"testing"

	"tidewater.example/tidewater/internal/lab/faults/badbucket"
	"tidewater.example/tidewater/internal/node/ledger"
)

func TestACopyUnderTheSameAccessKeyIsNoGroundForADrop(t *testing.T) {
	r := newRig(t, badbucket.Condition{})
	r.await("the account", func() bool { return !r.Account().Pending })
	r.stop()
	r.othersHold.Store(math.MaxUint64)
	for what, c := range map[string]struct {
		digest []byte
		counts bool
	}{
		"the same key": {digestOf("b1", r.accounts.own), false}, "another key": {digestOf("b1", "other"), true},
		"no bucket": {nil, true}, "this node's digest, repeated": {r.Account().Digest, true},
	} {
		if !r.CompareAccount("b1", AccountClaim{Digest: c.digest}) || r.isPlentiful(ledger.Span{End: 32}) != c.counts {
			t.Errorf("with %s, whether its copy counts is not %t", what, c.counts)
		}
	}
	if r.CompareAccount("b1", AccountClaim{Pending: true}) {
		t.Error("a key that is not known yet passes for another")
	}
}

func TestOneMembersClaimToAKeyIsNotCorroborated(t *testing.T) {
	listed := nodes("a1 a2 b1 c1")
	if corroborated([]string{"a1", "a2"}, listed) != nil || corroborated([]string{"a1", "b1"}, listed) == nil {
		t.Error("it must take the nodes of two members, and no more")
	}
}
