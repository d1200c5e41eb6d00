package offload

import (
	"bytes"
	"context"
	"crypto/sha256"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// Buckets that one access key opens are one copy, since that key's owner can empty them all. Nodes cannot see into each other's
// buckets, so they compare digests of their keys.

// AccountClaim is what a node tells its peers of its bucket's access key.
type AccountClaim struct {
	Pending bool   // it has yet to find its credentials
	Digest  []byte // empty if it has no bucket, or no key
}

// accounts is the node's own account, and the other nodes that have last claimed the same.
type accounts struct {
	mutex   sync.Mutex
	known   bool
	own     string
	sharers map[string]bool

	saving  sync.Mutex
	unsaved atomic.Bool // the sharers have changed since they were saved
}

// digestOf differs for each node, so that none can claim another's key by repeating its digest.
func digestOf(node, account string) []byte {
	if account == "" {
		return nil
	}
	digest := sha256.Sum256(entry.AppendBytes(entry.AppendBytes([]byte("tidewater bucket account"), node), account))
	return digest[:]
}

// findAccount looks up the node's access key, which may change while it runs. While there is none, the last one stands.
func (k *Keeper) findAccount(ctx context.Context) error {
	own, err := k.Store.Account(ctx)
	var saved map[string]bool
	if own != "" && k.Account().Digest == nil {
		saved = k.loadSharers(own)
	}
	k.accounts.mutex.Lock()
	defer k.accounts.mutex.Unlock()
	maps.Copy(k.accounts.sharers, saved)
	if k.accounts.known = true; own != "" {
		k.accounts.own = own
	}
	return err
}

// Account answers from memory. The Keeper may be nil.
func (k *Keeper) Account() AccountClaim {
	if k == nil {
		return AccountClaim{}
	}
	k.accounts.mutex.Lock()
	defer k.accounts.mutex.Unlock()
	return AccountClaim{Pending: !k.accounts.known, Digest: digestOf(k.Name, k.accounts.own)}
}

// CompareAccount notes whether another node has this one's access key. If it cannot tell yet, the other's copy must not count.
func (k *Keeper) CompareAccount(node string, claim AccountClaim) (compared bool) {
	defer k.saveSharers()
	a := &k.accounts
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if claim.Pending || !a.known {
		return false
	}
	shares := a.sharers[node] // A node that has no key now may have the same one again.
	if len(claim.Digest) > 0 {
		shares = a.own != "" && bytes.Equal(claim.Digest, digestOf(node, a.own))
	}
	if shares != a.sharers[node] {
		a.unsaved.Store(true)
	}
	if delete(a.sharers, node); shares {
		a.sharers[node] = true
	}
	return true
}

// saveSharers stores any change, since a sharer that is down at the next start cannot be asked again.
func (k *Keeper) saveSharers() {
	a := &k.accounts
	a.saving.Lock()
	defer a.saving.Unlock()
	if !a.unsaved.Swap(false) {
		return
	}
	note := k.Account().Digest
	for _, name := range a.claimants() {
		note = entry.AppendBytes(note, name)
	}
	if err := k.Ledger.SaveSharers(note); err != nil {
		a.unsaved.Store(true)
		k.Log.Warn("the node cannot note who shares its bucket's access key, and will try again", "cause", err)
	}
}

// loadSharers returns the nodes that were saved, unless this one had another account then.
func (k *Keeper) loadSharers(own string) map[string]bool {
	note, err := k.Ledger.Sharers()
	if err != nil {
		k.Log.Warn("the node cannot read who shared its bucket's access key, and must ask the others again", "cause", err)
	}
	names, sameAccount := bytes.CutPrefix(note, digestOf(k.Name, own))
	sharers := map[string]bool{}
	for r := entry.NewReader(names); sameAccount && r.Len() > 0 && r.Err() == nil; {
		sharers[string(r.Bytes(math.MaxInt16))] = true
	}
	return sharers
}

func (a *accounts) claimants() []string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Sorted(maps.Keys(a.sharers))
}

// corroborated returns some nodes if they belong to more than one member. An access key is no secret, so one member's claim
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
