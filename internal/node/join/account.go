package join

import (
	"crypto/sha256"
	"errors"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/offload"
)

type accountClaim offload.AccountClaim

func (c accountClaim) append(b []byte) []byte {
	return entry.AppendBytes(entry.AppendBool(b, c.Pending), c.Digest)
}

func readAccountClaim(r *entry.Reader) offload.AccountClaim {
	return offload.AccountClaim{Pending: r.Bool(), Digest: r.Bytes(sha256.Size)}
}

// askForCensus asks a node what it holds. A node with a bucket also asks under which access key.
func (n *Node) askForCensus(l *link) (holding, error) {
	h, err := ask(l, request{kind: askHolding}, readHolding)
	if err != nil || n.Bucket == nil {
		return h, err
	}
	claim, err := ask(l, request{kind: askAccount}, readAccountClaim)
	if err == nil || errors.Is(err, errRefused) { // A node of 0.4.0 does not know the request.
		h.compared = n.Bucket.CompareAccount(l.name, claim)
	}
	return h, nil
}
