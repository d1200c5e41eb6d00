package entry

import (
	"strings"

	"tidewater.example/tidewater/merkle"
)

// SignedRoot is a root entry, and the position for which its leader signed it.
type SignedRoot struct {
	Position uint64
	Root     *Root
}

// TwoStories shows that a leader has signed two root entries of one term that cannot be in one log.
type TwoStories struct {
	First, Second SignedRoot // Second's position is not below First's
	// If the positions differ, Path shows that the tree in Second has Leaf at First's position.
	// Otherwise Leaf is the leaf hash of Second, and there is no path.
	Leaf merkle.Hash
	Path []merkle.Hash
}

// Append appends the two stories.
func (s TwoStories) Append(b []byte) []byte {
	for _, signed := range []SignedRoot{s.First, s.Second} {
		b = AppendBytes(AppendUint(b, signed.Position), signed.Root.Entry())
	}
	return AppendHashes(append(b, s.Leaf[:]...), s.Path)
}

// TwoStories reads two stories. The result shares no memory with the input.
func (r *Reader) TwoStories() TwoStories {
	return TwoStories{First: r.signedRoot(), Second: r.signedRoot(), Leaf: r.Hash(), Path: r.Hashes(MaxPathLength)}
}

func (r *Reader) signedRoot() SignedRoot {
	position := r.Uint()
	root, err := ParseRoot(r.Bytes(MaxSize))
	if err != nil {
		r.Failf("%w", err)
	}
	root.Leader = strings.Clone(root.Leader)
	return SignedRoot{position, root}
}
