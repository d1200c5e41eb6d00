package consensus

import (
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/sig"
)

// A majority's signatures make a certificate, whoever gathers them. A client far from the leader can
// do so a round trip sooner than the leader: it gets those of the leader's neighbours in a preview,
// and the rest from its own.

const (
	// With a majority nearer than this, a preview would save too little.
	leastPreviewReach = 10 * time.Millisecond
	// Past this many uncommitted entries there is a backlog, and previews would only add to it.
	maxPreviewed = 8192
)

// Preview returns the newest checkpoint that the leader and its neighbours have signed, with too few
// signatures, which are unchecked. It returns nil if there is none since the last. From then on a
// client may hold a receipt under it, so reads wait for it to commit.
func (c *Core) Preview() *entry.Certificate {
	l := c.leading
	if l == nil || c.reach < leastPreviewReach || c.log.Size()-c.commit > maxPreviewed {
		return nil
	}
	for _, p := range slices.Backward(c.tail.checkpoints[c.tail.through(l.previewed):]) {
		lacks := func(f *progress) bool { return c.neighbour(f) && !p.endorsedBy(f.name) }
		if p.Joint || !p.endorsedBy(c.name) || slices.ContainsFunc(l.followers, lacks) {
			continue
		}
		l.previewed = p.Size
		preview := &entry.Certificate{Checkpoint: p.Checkpoint}
		for _, e := range p.tally {
			preview.Signers = append(preview.Signers, e.Signer)
		}
		return preview
	}
	return nil
}

// neighbour tells whether a follower's signatures come long before a majority's.
func (c *Core) neighbour(p *progress) bool {
	return p.voter && p.confirmed && p.link.roundTrip > 0 && p.link.roundTrip < c.reach/4 && c.keepsPace(p)
}

// Signature returns this node's signature on its uncommitted checkpoint of a size, or nil. It tells
// too whether that answer is final.
func (c *Core) Signature(size uint64) (signature *sig.Signature, final bool) {
	if p := c.tail.at(size); p != nil {
		signature = p.own
	}
	return signature, size <= max(c.tail.considered, c.commit)
}
