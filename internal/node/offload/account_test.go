package offload

import (
	"math"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/lab/faults/badbucket"
	"tidewater.example/tidewater/internal/lab/known"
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

func TestARestartKeepsWhoSharesTheKeyUntilEitherKeyChanges(t *testing.T) {
	r := newRig(t, badbucket.Condition{})
	r.stop()
	r.Listed = func() []governance.Peer { return nodes("a0 a1 b1 c1") }
	restart := func(key string) *Keeper {
		t.Setenv("AWS_ACCESS_KEY_ID", key)
		client, err := bucket.Open(r.bucket.Settings(), entry.ID{})
		must(t, err)
		k := New(r.Config)
		k.Store = &Store{Bucket: client}
		must(t, k.findAccount(t.Context()))
		return k
	}
	k := restart("shared")
	known.Bug(t, "shared-key-unheard", func() error {
		dropped := k.relies()
		if k.CompareAccount("a0", AccountClaim{Digest: digestOf("a0", k.accounts.own)}); dropped && k.goesOnRelying() {
			return known.Symptom("what it dropped before a0 answered stays under their one key")
		}
		return nil
	})
	k.CompareAccount("a0", AccountClaim{Digest: digestOf("a0", k.accounts.own)})
	k.CompareAccount("a0", AccountClaim{}) // It has been started without its credentials.
	if restart("shared").relies() {
		t.Error("it has forgotten the node with its key")
	}
	if !restart("its own").relies() {
		t.Error("it still yields, though it has a new key")
	}
	restart("shared").CompareAccount("a0", AccountClaim{Digest: digestOf("a0", "other")})
	if !restart("shared").relies() {
		t.Error("it still yields, though the other has a new key")
	}
}
