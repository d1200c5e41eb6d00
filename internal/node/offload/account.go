package offload

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/bucket"
)

// Buckets that have one access key or one owner are one copy, since that account can empty them all. Nodes cannot see into each
// other's buckets, so they compare digests.

// accounts is the node's own account, and what the other nodes have last claimed of theirs.
type accounts struct {
	mutex  sync.Mutex
	own    *bucket.Account // nil until the bucket has answered
	since  time.Time       // when it first did
	claims map[string]AccountClaim
	here   map[string]bool // for the nodes that match only locally, whether their buckets may be on this one's server

	saving sync.Mutex
	saved  []byte
}

// findAccount looks up the node's account, whose key may change while it runs.
func (k *Keeper) findAccount(ctx context.Context, owner string) error {
	own, err := k.Store.Account(ctx, owner)
	if err != nil {
		return err
	}
	var saved []savedClaim
	if k.Account().Pending {
		saved = k.loadClaims(own)
	}
	a := &k.accounts
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, s := range saved {
		if _, heard := a.claims[s.node]; !heard {
			a.claims[s.node] = s.claim
		}
		if s.here && a.claims[s.node].sameBucket(s.claim) {
			a.here[s.node] = true
		}
	}
	if a.own == nil {
		a.since = time.Now()
	}
	a.own = &own
	return nil
}

// locateNamesakes asks the node's own server for the buckets of the nodes that match only locally. A bucket that has been there
// and is gone may only have been deleted, so it still counts as there.
func (k *Keeper) locateNamesakes(ctx context.Context) {
	defer k.saveClaims()
	var asking sync.WaitGroup
	defer asking.Wait()
	a := &k.accounts
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.own == nil {
		return
	}
	for node, claim := range a.claims {
		if _, onlyLocally := claim.matches(node, *a.own); onlyLocally && !a.here[node] {
			asking.Go(func() {
				here, err := k.Store.ServerMayHave(ctx, claim.Bucket, usersFolder+"/"+node)
				a.mutex.Lock()
				defer a.mutex.Unlock()
				if err == nil && a.claims[node].lasting() == claim.lasting() {
					a.here[node] = here
				}
			})
		}
	}
}

// Account answers from memory. The Keeper may be nil.
func (k *Keeper) Account() AccountClaim {
	if k == nil {
		return AccountClaim{}
	}
	k.accounts.mutex.Lock()
	own := k.accounts.own
	k.accounts.mutex.Unlock()
	if own == nil {
		return AccountClaim{Pending: true}
	}
	claim := AccountClaim{Key: digestOf(k.Name, own.Key), Owner: digestOf(k.Name, own.Owner), KeepsAll: len(k.Ledger.Remote()) == 0}
	if own.Key.Local || own.Owner.Local {
		claim.Bucket = k.Store.Name()
	}
	return claim
}

// NoteAccount takes another node's claim. While that is pending, its last one stands.
func (k *Keeper) NoteAccount(node string, claim AccountClaim) {
	if claim.Pending {
		return
	}
	defer k.saveClaims()
	a := &k.accounts
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.claims[node].sameBucket(claim) {
		delete(a.here, node)
	}
	a.claims[node] = claim
}

// shares needs the mutex.
func (a *accounts) shares(node string) (shares, known bool) {
	claim, heard := a.claims[node]
	if !heard || a.own == nil {
		return false, false
	}
	matches, onlyLocally := claim.matches(node, *a.own)
	if !onlyLocally {
		return matches, true
	}
	shares, known = a.here[node]
	return shares, known
}

// claimants returns the nodes that have this one's account.
func (a *accounts) claimants() []string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(a.claims)), func(node string) bool {
		shares, _ := a.shares(node)
		return !shares
	})
}

func (a *accounts) mayHaveDropped(node string) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return !a.claims[node].KeepsAll
}

// hasWaited tells whether nodes that have started together would have compared their accounts by now.
func (a *accounts) hasWaited() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.own != nil && time.Since(a.since) > time.Minute
}

// uncompared returns the present and coming voters that may have this node's account, for all that it knows.
func (k *Keeper) uncompared() (names []string) {
	listed := k.Listed()
	k.accounts.mutex.Lock()
	for _, p := range listed {
		if _, known := k.accounts.shares(p.Name); !known && p.Role != governance.Observer {
			names = append(names, p.Name)
		}
	}
	k.accounts.mutex.Unlock()
	return k.rivalsAmong(names)
}

// saveClaims stores any change, since a node that is down at the next start cannot be asked again.
func (k *Keeper) saveClaims() {
	a := &k.accounts
	a.saving.Lock()
	defer a.saving.Unlock()
	own := k.Account()
	note := []byte(own.Owner)
	a.mutex.Lock()
	for _, node := range slices.Sorted(maps.Keys(a.claims)) {
		note = a.claims[node].lasting().Append(entry.AppendBool(entry.AppendBytes(note, node), a.here[node]))
	}
	a.mutex.Unlock()
	if own.Pending || bytes.Equal(note, a.saved) {
		return
	}
	if err := k.Ledger.SaveSharers(note); err != nil {
		k.Log.Warn("the node cannot note the accounts of the others' buckets, and will try again", "cause", err)
		return
	}
	a.saved = note
}

type savedClaim struct {
	node  string
	here  bool
	claim AccountClaim
}

// loadClaims returns the claims that were saved, unless this node's bucket had another owner then. Others may have made the same move.
func (k *Keeper) loadClaims(own bucket.Account) (claims []savedClaim) {
	note, err := k.Ledger.Sharers()
	if err != nil {
		k.Log.Warn("the node cannot read what it knew of the accounts of the others' buckets, and must ask them again", "cause", err)
	}
	note, sameOwner := bytes.CutPrefix(note, []byte(digestOf(k.Name, own.Owner)))
	for r := entry.NewReader(note); sameOwner && r.Len() > 0 && r.Err() == nil; {
		if s := (savedClaim{string(r.Bytes(math.MaxInt16)), r.Bool(), ReadAccountClaim(&r)}); r.Err() == nil {
			claims = append(claims, s)
		}
	}
	return claims
}

// corroborated returns some nodes if they belong to more than one member. An account is no secret, so one member's claim
// to it must not be enough to make a node give up its remote packs.
func corroborated(claimants []string, listed []governance.Peer) []string {
	owners := map[string]bool{}
	for _, p := range listed {
		if p.Role != governance.Retired && slices.Contains(claimants, p.Name) {
			owners[p.Owner] = true
		}
	}
	if len(owners) < 2 {
		return nil
	}
	return claimants
}
