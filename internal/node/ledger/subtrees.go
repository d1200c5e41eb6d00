package ledger

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"

	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// The proof of an entry beside a hole needs the hashes of subtrees inside that hole. If the node has
// never had those, the entry is held but is no copy: no reader and no peer would take it. A peer that
// cannot give the hole's entries may still know the hashes.

// maxSplit is how far above a bundle a subtree may be whose hash is asked for bundle by bundle too.
const maxSplit = 6

// Subtree names a complete subtree.
type Subtree = pack.Subtree

func spanOf(s Subtree) Span     { return Span{s.First(), s.End()} }
func parent(s Subtree) Subtree  { return Subtree{Level: s.Level + 1, Index: s.Index / 2} }
func sibling(s Subtree) Subtree { return Subtree{Level: s.Level, Index: s.Index ^ 1} }

func (l *Ledger) knows(s Subtree) bool {
	_, err := l.Node(s.Level, s.Index)
	return !errors.Is(err, ErrMissing)
}

// unhashed returns those of the largest subtrees in some spans whose hashes the ledger lacks.
func (l *Ledger) unhashed(spans []Span) (unhashed []Subtree) {
	for _, span := range spans {
		for s := range pack.Cover(span.First, span.End) {
			if !l.knows(s) {
				unhashed = append(unhashed, s)
			}
		}
	}
	return unhashed
}

// Unhashed returns, from left to right, the subtrees in holes whose hashes the ledger wants: to prove the entries
// beside the holes, or those of a file that it cannot check yet. Any goroutine may call it.
func (l *Ledger) Unhashed() []Subtree {
	missing := l.Missing()
	absent := missing
	l.archive.unproved(func(spans []Span, _ pack.Hashes) { absent = without(absent, spans) })
	wanted := l.unhashed(missing)
	for _, s := range l.unhashed(absent) {
		wanted = append(wanted, s)
		// Each peer may have lost another part of it.
		if height := l.options.BundleHeight; s.Level <= height+maxSplit && len(l.archive.scansAround(s)) > 0 {
			for index := s.First() >> height; index < s.End()>>height; index++ {
				wanted = append(wanted, Subtree{Level: height, Index: index})
			}
		}
	}
	slices.SortFunc(wanted, func(x, y Subtree) int { return cmp.Or(cmp.Compare(x.End(), y.End()), x.Level-y.Level) })
	return slices.Compact(wanted)
}

// Supposed returns the hash of a committed subtree, even if only a file that cannot be checked yet has it. Nodes that
// have each lost another bundle with its hash can so complete each other's. Any goroutine may call it.
func (l *Ledger) Supposed(s Subtree) (merkle.Hash, bool) {
	hash, err := l.Node(s.Level, s.Index)
	if !errors.Is(err, ErrMissing) || s.Level < l.options.BundleHeight {
		return hash, err == nil
	}
	for _, found := range l.archive.scansAround(s) {
		if hash, has := found.hashes[s]; has {
			return hash, true
		}
	}
	return hash, false
}

// Lacking returns, in ascending order, all that the ledger cannot give with a proof: its holes, and the
// entries whose proofs need a hash that it lacks. Any goroutine may call it.
func (l *Ledger) Lacking() []Span {
	var lacking spanSet
	missing := l.Missing()
	lacking.spans.Store(&missing)
	for _, s := range l.unhashed(missing) {
		for ; !l.knows(s); s = parent(s) {
			lacking.set(spanOf(parent(s)), true)
		}
	}
	return lacking.list()
}

// LearnHashes stores those of the offered hashes that the ledger lacks, and that lead to a hash which it
// knows. It returns how many those were. Any goroutine may call it.
func (l *Ledger) LearnHashes(offered map[Subtree]merkle.Hash) (learned int, err error) {
	wanted, claimed := l.Unhashed(), pack.Hashes{}
	for _, s := range wanted {
		if hash, ok := offered[s]; ok {
			claimed[s] = hash
		}
	}
	l.archive.learn(claimed)
	l.archive.learnFromAll(claimed)
	if learned = len(slices.DeleteFunc(wanted, func(s Subtree) bool { return !l.knows(s) })); learned == 0 {
		return 0, l.failed()
	}
	l.archive.newHoles.Store(true)
	return learned, l.settle()
}

// besideProof returns the hashes around a span: those that its own nodes have, and those in a consistency proof from its end to a size.
func besideProof(nodes merkle.Nodes, span Span, size uint64, proof []merkle.Hash) pack.Hashes {
	hashes, level := outlineOf(nodes, span), bits.TrailingZeros64(span.End)
	s := Subtree{Level: level, Index: span.End>>level - 1}
	if s.Index > 0 && len(proof) > 0 { // The proof begins with the hash of s, and goes on with its path.
		proof = proof[1:]
	}
	for ; len(proof) > 0 && sibling(s).End() <= size; s, proof = parent(s), proof[1:] {
		hashes[sibling(s)] = proof[0]
	}
	return hashes
}
