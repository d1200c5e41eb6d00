package join

import (
	"context"
	"maps"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/merkle"
)

// maxSubtrees is how many hashes one request may ask for.
const maxSubtrees = 1 << 10

func appendSubtree(b []byte, s ledger.Subtree) []byte {
	return entry.AppendUint(entry.AppendUint(b, uint64(s.Level)), s.Index)
}

func readSubtree(r *entry.Reader) ledger.Subtree {
	return ledger.Subtree{Level: int(r.Below(entry.MaxPathLength)), Index: r.Uint()}
}

// hashes is what a source knows or supposes of the subtrees that it was asked for. The asker proves them.
type hashes map[ledger.Subtree]merkle.Hash

func (h hashes) append(b []byte) []byte {
	b = entry.AppendUint(b, uint64(len(h)))
	for s, hash := range h {
		b = append(appendSubtree(b, s), hash[:]...)
	}
	return b
}

func readHashes(r *entry.Reader) hashes {
	h := hashes{}
	for range r.Count(maxSubtrees) {
		s := readSubtree(r)
		h[s] = r.Hash()
	}
	return h
}

func (n *Node) hashes(subtrees []ledger.Subtree) hashes {
	known := hashes{}
	for _, s := range subtrees {
		if s.Index >= n.Ledger.Committed()>>s.Level {
			continue
		}
		if hash, ok := n.Ledger.Supposed(s); ok {
			known[s] = hash
		}
	}
	return known
}

// fetchHashes gets the hashes inside holes that the proofs of the entries beside them need. Two nodes that
// have lost neighbouring ranges can then prove to each other what they still hold. And a node that joins
// after a range was lost for good can prove all the rest.
func (n *Node) fetchHashes(ctx context.Context, sources []string) error {
	unhashed := n.Ledger.Unhashed()
	if len(unhashed) == 0 {
		return nil
	}
	// The newest lie nearest to the tree's edge, so they can be checked without the others.
	q := request{kind: askHashes, subtrees: unhashed[max(0, len(unhashed)-maxSubtrees):]}
	offered := hashes{}
	for _, known := range askEach(ctx, n, sources, q, readHashes) {
		// One source's hash may be checkable only beside another's.
		maps.Copy(offered, known)
		if _, err := n.Ledger.LearnHashes(offered); err != nil {
			return err
		}
	}
	return nil
}
