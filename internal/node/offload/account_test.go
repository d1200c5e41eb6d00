package offload

import (
	"math"
	"strings"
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
	own := bucket.Account{Key: bucket.Identity{Text: "key"}, Owner: bucket.Identity{Text: "owner"}}
	r.accounts.own = &own
	other := digestOf("b1", bucket.Identity{Text: "other"})
	for what, c := range map[string]struct {
		claim  AccountClaim
		counts bool
	}{
		"the same key":                {AccountClaim{Key: digestOf("b1", own.Key), Owner: other}, false},
		"the same owner":              {AccountClaim{Key: other, Owner: digestOf("b1", own.Owner)}, false},
		"another account":             {AccountClaim{Key: other, Owner: other}, true},
		"no bucket":                   {AccountClaim{}, true},
		"this node's claim, repeated": {r.Account(), true},
	} {
		if r.NoteAccount("b1", c.claim); r.isPlentiful(ledger.Span{End: 32}) != c.counts {
			t.Errorf("with %s, whether its copy counts is not %t", what, c.counts)
		}
	}
}

func TestOneMembersClaimToAKeyIsNotCorroborated(t *testing.T) {
	listed := nodes("a1 a2 b1 c1")
	if corroborated([]string{"a1", "a2"}, listed) != nil || corroborated([]string{"a1", "b1"}, listed) == nil {
		t.Error("it must take the nodes of two members, and no more")
	}
}

const sharedKey = "a key that two nodes have"

func claimOf(node, key string) AccountClaim {
	return AccountClaim{Key: digestOf(node, bucket.Identity{Text: key}), KeepsAll: true}
}

// restarts returns a function that starts a1 again, with a key and an owner. It hears b1 and c1, which have no buckets, but not a0.
func restarts(t *testing.T) func(key, owner string) *Keeper {
	return restartsOn(t, newRig(t, badbucket.Condition{}))
}

func restartsOn(t *testing.T, r *rig) func(key, owner string) *Keeper {
	r.stop()
	r.Listed = func() []governance.Peer { return nodes("a0 a1 b1 c1") }
	return func(key, owner string) *Keeper {
		t.Setenv("AWS_ACCESS_KEY_ID", key)
		client, err := bucket.Open(r.bucket.Settings(), entry.ID{})
		must(t, err)
		k := New(r.Config)
		k.Store = &Store{Bucket: client}
		must(t, k.findAccount(t.Context(), owner))
		k.NoteAccount("b1", AccountClaim{})
		k.NoteAccount("c1", AccountClaim{})
		return k
	}
}

func TestARestartKeepsWhoSharesTheKeyUntilEitherKeyChanges(t *testing.T) {
	restart := restarts(t)
	k := restart(sharedKey, "")
	k.NoteAccount("a0", claimOf("a0", sharedKey))
	k.NoteAccount("a0", AccountClaim{Pending: true}) // It has been started without its credentials.
	if restart(sharedKey, "").relies() {
		t.Error("it has forgotten the node with its key")
	}
	if !restart("its own", "").relies() {
		t.Error("it still yields, though it has a new key")
	}
	restart(sharedKey, "").NoteAccount("a0", claimOf("a0", "other"))
	if !restart(sharedKey, "").relies() {
		t.Error("it still yields, though the other has a new key")
	}
}

func TestNothingIsDroppedUntilEveryVoterHasBeenHeard(t *testing.T) {
	restart := restarts(t)
	k := restart(sharedKey, "")
	if k.NoteAccount("a0", AccountClaim{Pending: true}); k.relies() || !k.goesOnRelying() {
		t.Error("before it has heard a0, it must neither drop packs nor fetch them back")
	}
	if k.NoteAccount("a0", claimOf("a0", "other")); !k.relies() {
		t.Error("it has heard all, and still waits")
	}
	if restart(sharedKey, "new owner").relies() {
		t.Error("it has moved to an account to which a0 may have moved too")
	}
}

func TestTheFirstNodeOfAnAccountWaitsForOneThatHasDroppedPacks(t *testing.T) {
	k := restarts(t)(sharedKey, "")
	k.NoteAccount("a0", AccountClaim{})
	claim := claimOf("b1", sharedKey)
	for _, claim.KeepsAll = range []bool{false, true} {
		if k.NoteAccount("b1", claim); k.relies() != claim.KeepsAll {
			t.Errorf("whether it drops packs is not %t", claim.KeepsAll)
		}
	}
}

func TestTwoNodesThatComeUnderOneAccountAfterTheirDrops(t *testing.T) {
	k := restarts(t)(sharedKey, "")
	known.Bug(t, "two-share-account-after-drops", func() error {
		if k.NoteAccount("a0", claimOf("a0", sharedKey).lasting()); k.goesOnRelying() {
			return known.Symptom("what both had dropped stays under their one key")
		}
		return nil
	})
}

func TestTwoMembersOwnServersUnderOneLocalName(t *testing.T) {
	k := restarts(t)("tidewater", "admin")
	own := k.accounts.own
	claim := AccountClaim{Key: digestOf("a0", own.Key), Owner: digestOf("a0", own.Owner), Bucket: k.Store.Name()}
	if k.NoteAccount("a0", claim); k.relies() {
		t.Error("it has a verdict before it has asked its server")
	}
	if k.locateNamesakes(t.Context()); !k.relies() {
		t.Error("a node whose object its server lacks counts as of the same account")
	}
	must(t, k.Store.Write(t.Context(), usersFolder+"/a0", strings.NewReader("x"), 1))
	if k.locateNamesakes(t.Context()); k.relies() {
		t.Error("a node whose object its server has counts as of another account")
	}
}

func TestADeletedBucketDoesNotMakeTwoServersOfOne(t *testing.T) {
	r := newRig(t, badbucket.Condition{})
	restart := restartsOn(t, r)
	k := restart("tidewater", "admin")
	own := k.accounts.own
	claim := AccountClaim{Key: digestOf("a0", own.Key), Owner: digestOf("a0", own.Owner), Bucket: k.Store.Name()}
	k.NoteAccount("a0", claim)
	must(t, k.Store.Write(t.Context(), usersFolder+"/a0", strings.NewReader("x"), 1))
	k.locateNamesakes(t.Context())
	r.bucket.Lose(r.bucket.Keys(usersFolder)...)
	for _, k = range []*Keeper{k, restart("tidewater", "admin")} {
		if k.locateNamesakes(t.Context()); k.relies() {
			t.Error("a node whose object its server has had counts as of another account")
		}
	}
	claim.Bucket += "-moved"
	k.NoteAccount("a0", claim)
	if shares, _ := k.accounts.shares("a0"); shares {
		t.Error("the verdict outlasts the other's move to a new bucket")
	}
}

func TestABucketThatIsDeletedBeforeTheFirstQuestion(t *testing.T) {
	r := newRig(t, badbucket.Condition{})
	k := restartsOn(t, r)("tidewater", "admin")
	own := k.accounts.own
	store := func() { must(t, k.Store.Write(t.Context(), usersFolder+"/a0", strings.NewReader("x"), 1)) }
	store()
	k.NoteAccount("a0", AccountClaim{Key: digestOf("a0", own.Key), Owner: digestOf("a0", own.Owner), Bucket: k.Store.Name()})
	r.bucket.Lose(r.bucket.Keys(usersFolder)...)
	known.Bug(t, "deleted-bucket-passes-for-another-account", func() error {
		if k.locateNamesakes(t.Context()); k.relies() {
			return known.Symptom("the node may drop packs, though a0 has its key at its server")
		}
		return nil
	})
	store()
	if k.locateNamesakes(t.Context()); k.relies() {
		t.Error("the wrong verdict outlasts the bucket's return")
	}
}
