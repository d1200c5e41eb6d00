package offload

import (
	"crypto/sha256"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket"
)

const maxBucketName = 255

// AccountClaim is what a node tells its peers of its bucket's account. It is empty if the node has no bucket.
type AccountClaim struct {
	Pending    bool   // its bucket has yet to answer
	Key, Owner string // digests
	Bucket     string // the name, if the key or the owner is local
	KeepsAll   bool   // it has no remote packs
}

// Append encodes the claim.
func (c AccountClaim) Append(b []byte) []byte {
	b = entry.AppendBytes(entry.AppendBytes(entry.AppendBool(b, c.Pending), c.Key), c.Owner)
	return entry.AppendBool(entry.AppendBytes(b, c.Bucket), c.KeepsAll)
}

// ReadAccountClaim decodes a claim.
func ReadAccountClaim(r *entry.Reader) AccountClaim {
	return AccountClaim{r.Bool(), string(r.Bytes(sha256.Size)), string(r.Bytes(sha256.Size)), string(r.Bytes(maxBucketName)), r.Bool()}
}

// digestOf differs for each node, so that none can claim another's account by repeating its digest.
func digestOf(node string, id bucket.Identity) string {
	if id.Text == "" {
		return ""
	}
	digest := sha256.Sum256(entry.AppendBytes(entry.AppendBytes([]byte("tidewater bucket account"), node), id.Text))
	return string(digest[:])
}

// matches tells whether a node claims an account's key or owner, and whether only by names that two servers may both use.
func (c AccountClaim) matches(node string, account bucket.Account) (matches, onlyLocally bool) {
	key, owner := c.Key != "" && c.Key == digestOf(node, account.Key), c.Owner != "" && c.Owner == digestOf(node, account.Owner)
	issued := key && !account.Key.Local || owner && !account.Owner.Local
	return key || owner, (key || owner) && !issued
}

// lasting leaves out what may have changed by the time that a saved claim is read.
func (c AccountClaim) lasting() AccountClaim {
	c.KeepsAll = false
	return c
}

// sameBucket tells whether nothing shows that a node has moved to another bucket between two claims.
func (c AccountClaim) sameBucket(other AccountClaim) bool {
	return c.Owner == other.Owner && c.Bucket == other.Bucket
}
