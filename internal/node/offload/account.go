package offload

import (
	"bytes"
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"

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
	k.accounts.mutex.Lock()
	defer k.accounts.mutex.Unlock()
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
	a := &k.accounts
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if claim.Pending || !a.known {
		return false
	}
	if delete(a.sharers, node); a.own != "" && bytes.Equal(claim.Digest, digestOf(node, a.own)) {
		a.sharers[node] = true
	}
	return true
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
