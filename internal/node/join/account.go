package join

import "tidewater.example/tidewater/internal/node/offload"

// askForCensus asks a node what it holds. A node with a bucket also asks under which account.
func (n *Node) askForCensus(l *link) (holding, error) {
	h, err := ask(l, request{kind: askHolding}, readHolding)
	if err != nil || n.Bucket == nil {
		return h, err
	}
	if claim, err := ask(l, request{kind: askAccount}, offload.ReadAccountClaim); err == nil {
		n.Bucket.NoteAccount(l.name, claim)
		h.compared = !claim.Pending
	}
	return h, nil
}
