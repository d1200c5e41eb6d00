package ledger

import (
	"fmt"

	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// Check checks a proof that the tree at the stretch's end is consistent with a later one. It returns the hashes of that tree which
// the two show, down to those of standard bundles. It passes over the waypoints.
func (s *Stretch) Check(tree merkle.Prefix, proof []merkle.Hash) (pack.Hashes, error) {
	bare := Stretch{First: s.First, Edge: s.Edge, Entries: s.Entries}
	w, err := bare.provedWindow(pack.Standard.BundleHeight, tree, proof)
	if err != nil {
		return nil, err
	}
	return besideProof(w, Span{s.First, s.End()}, tree.Size, proof), nil
}

func (s *Stretch) provedWindow(bundleHeight int, tree merkle.Prefix, proof []merkle.Hash) (*window, error) {
	w, err := s.window(bundleHeight)
	if err != nil {
		return nil, err
	}
	ownRoot, err := merkle.Root(w, s.End())
	if err == nil {
		err = merkle.CheckConsistency(s.End(), ownRoot, tree.Size, tree.Root, proof)
	}
	if err != nil {
		return nil, fmt.Errorf("positions %d to %d do not match this node's tree: %w", s.First, s.End(), err)
	}
	return w, nil
}
