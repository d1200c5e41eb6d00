package ledger

import (
	"errors"
	"math/bits"
	"slices"

	"tidewater.example/tidewater/merkle"
)

// The proof of an entry beside a hole needs the hashes of subtrees inside that hole. If the index has
// lost those too, the entry is held but is no copy: no reader and no peer would take it. A peer that
// cannot give the hole's entries may still know the hashes.

// Subtree names a complete subtree: the positions from Index<<Level up to (Index+1)<<Level.
type Subtree struct {
	Level int
	Index uint64
}

func (s Subtree) span() Span       { return Span{s.Index << s.Level, (s.Index + 1) << s.Level} }
func (s Subtree) parent() Subtree  { return Subtree{s.Level + 1, s.Index / 2} }
func (s Subtree) sibling() Subtree { return Subtree{s.Level, s.Index ^ 1} }

func (l *Ledger) knows(s Subtree) bool {
	_, err := l.Node(s.Level, s.Index)
	return !errors.Is(err, ErrMissing)
}

// Unhashed returns those of the largest subtrees in holes whose hashes the ledger lacks. Any goroutine may call it.
func (l *Ledger) Unhashed() (unhashed []Subtree) {
	for _, hole := range l.Missing() {
		for first := hole.First; first < hole.End; {
			level := min(bits.TrailingZeros64(first), bits.Len64(hole.End-first)-1)
			if s := (Subtree{level, first >> level}); !l.knows(s) {
				unhashed = append(unhashed, s)
			}
			first += 1 << level
		}
	}
	return unhashed
}

// Lacking returns, in ascending order, all that the ledger cannot give with a proof: its holes, and the
// entries whose proofs need a hash that it lacks. Any goroutine may call it.
func (l *Ledger) Lacking() []Span {
	var lacking spanSet
	missing := l.Missing()
	lacking.spans.Store(&missing)
	for _, s := range l.Unhashed() {
		for ; !l.knows(s); s = s.parent() {
			lacking.set(s.parent().span(), true)
		}
	}
	return lacking.list()
}

// LearnHashes stores those of the offered hashes that the ledger lacks, and that lead to a hash which it
// knows. It returns how many those were. Any goroutine may call it.
func (l *Ledger) LearnHashes(offered map[Subtree]merkle.Hash) (learned int, err error) {
	l.upkeep.Lock()
	defer l.upkeep.Unlock()
	if err := l.failed(); err != nil {
		return 0, err
	}
	unhashed := l.Unhashed()
	var proved []subtreeHash
	for _, s := range unhashed {
		if l.leadsToKnownHash(s, offered, unhashed) {
			proved = append(proved, subtreeHash{s, offered[s]})
		}
	}
	return len(proved), l.storeHashes(proved)
}

type subtreeHash struct {
	Subtree
	hash merkle.Hash
}

// storeHashes durably writes proved hashes into the index. The caller holds the upkeep lock.
func (l *Ledger) storeHashes(proved []subtreeHash) error {
	if err := l.failed(); err != nil {
		return err
	}
	a := l.archive
	for _, s := range proved {
		number, offset := a.nodePlace(s.Level, s.Index)
		if err := a.files.write(a.indexFile(number), appendNode(nil, s.Level, s.Index, s.hash), offset); err != nil {
			return l.fail(err)
		}
	}
	return l.fail(a.files.sync())
}

func (l *Ledger) leadsToKnownHash(s Subtree, offered map[Subtree]merkle.Hash, unhashed []Subtree) bool {
	for hash, ok := offered[s]; ok; s = s.parent() {
		if known, err := l.Node(s.Level, s.Index); !errors.Is(err, ErrMissing) {
			return err == nil && known == hash
		}
		var beside merkle.Hash
		if beside, ok = l.suppose(s.sibling(), offered, unhashed); s.Index%2 == 0 {
			hash = merkle.NodeHash(hash, beside)
		} else {
			hash = merkle.NodeHash(beside, hash)
		}
	}
	return false
}

// suppose returns the hash that a subtree has if the offered ones are right.
func (l *Ledger) suppose(s Subtree, offered map[Subtree]merkle.Hash, unhashed []Subtree) (hash merkle.Hash, ok bool) {
	if slices.Contains(unhashed, s) {
		hash, ok = offered[s]
		return hash, ok
	}
	hash, err := l.Node(s.Level, s.Index)
	if !errors.Is(err, ErrMissing) || s.Level <= l.options.BundleHeight {
		return hash, err == nil
	}
	left, ok := l.suppose(Subtree{s.Level - 1, 2 * s.Index}, offered, unhashed)
	if !ok {
		return hash, false
	}
	right, ok := l.suppose(Subtree{s.Level - 1, 2*s.Index + 1}, offered, unhashed)
	return merkle.NodeHash(left, right), ok
}
