package ledger

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"os"
	"slices"
	"sync"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// outline is the hashes of the archive's tree that the node trusts without reading a pack. It begins with the base's
// edge. A pack that fits those adds the edge at its own first position, which the pack before it must fit, and so on.
//
// The proofs of a pack's entries need the hashes of the packs to its right. So those are stored apart from the
// packs too, or the loss of one file would spread: the small subtrees in the base, and the segments in rootsName.
type outline struct {
	height int // of a segment

	mutex sync.RWMutex
	high  pack.Hashes            // whole segments, and above
	low   map[uint64]pack.Hashes // by segment, while that has no full pack

	// These are under Ledger.upkeep.
	saved        int    // the length of high when it was stored
	leading      []byte // the hashes of the first segments, encoded
	leadingCount uint64
}

// rootsName is the file beside the base that holds the hashes of whole segments.
const rootsName = "roots"

func (o *outline) get(s Subtree) (hash merkle.Hash, ok bool) {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	if s.Level >= o.height {
		hash, ok = o.high[s]
	} else {
		hash, ok = o.low[s.First()>>o.height][s]
	}
	return hash, ok
}

// add takes hashes that are known to be true.
func (o *outline) add(hashes pack.Hashes) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for s, hash := range hashes {
		switch segment := s.First() >> o.height; {
		case s.Level >= o.height:
			o.high[s] = hash
		case o.low[segment] == nil:
			o.low[segment] = pack.Hashes{s: hash}
		default:
			o.low[segment][s] = hash
		}
	}
}

// dropWithin forgets the hashes inside a segment, but not that of the segment itself.
func (o *outline) dropWithin(segment uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	delete(o.low, segment)
}

// outlineOf returns what nodes has of the edges at a span's two ends, and of the subtrees that cover it.
func outlineOf(nodes merkle.Nodes, span Span) pack.Hashes {
	hashes := pack.Hashes{}
	for _, part := range []Span{{End: span.First}, span, {End: span.End}} {
		collect(hashes, nodes, part)
	}
	return hashes
}

// collect adds what nodes has of the subtrees that cover a span.
func collect(hashes pack.Hashes, nodes merkle.Nodes, span Span) {
	for s := range pack.Cover(span.First, span.End) {
		if hash, err := nodes.Node(s.Level, s.Index); err == nil {
			hashes[s] = hash
		}
	}
}

// learn adds to the outline those of some unproved hashes that lead to one which the archive knows.
func (a *archive) learn(claimed pack.Hashes) {
	supposed, size := pack.Hashes{}, a.size.Load()
	var levels [64][]Subtree
	suppose := func(s Subtree, hash merkle.Hash) {
		if _, has := supposed[s]; has || s.Level < a.BundleHeight || s.Index >= size>>s.Level {
			return
		} else if _, known := a.hash(s); !known {
			supposed[s], levels[s.Level] = hash, append(levels[s.Level], s)
		}
	}
	// join returns the supposed hashes of a subtree's sibling and parent.
	join := func(s Subtree) (beside, above merkle.Hash, ok bool) {
		if beside, ok = supposed[sibling(s)]; !ok {
			beside, ok = a.hash(sibling(s))
		}
		if s.Index%2 == 0 {
			return beside, merkle.NodeHash(supposed[s], beside), ok
		}
		return beside, merkle.NodeHash(beside, supposed[s]), ok
	}
	for _, s := range inOrder(claimed) {
		suppose(s, claimed[s])
	}
	for level := range levels {
		for _, s := range levels[level] {
			if _, above, ok := join(s); ok {
				suppose(parent(s), above)
			}
		}
	}
	for _, level := range slices.Backward(levels[:]) {
		for _, s := range level {
			beside, above, ok := join(s)
			if known, is := a.hash(parent(s)); ok && is && known == above {
				a.outline.add(pack.Hashes{s: supposed[s], sibling(s): beside})
			}
		}
	}
}

// forBase returns the hashes that a base keeps: those around each hole, and those of what is in no full pack.
func (a *archive) forBase(holes []Span) pack.Hashes {
	hashes := pack.Hashes{}
	for _, hole := range holes {
		maps.Copy(hashes, outlineOf(a, hole))
	}
	for _, segment := range a.catalog.untidySegments() {
		for _, f := range a.catalog.list(segment) {
			for _, span := range f.held() {
				if span != a.segment(segment) {
					collect(hashes, a, span)
				}
			}
		}
	}
	a.outline.add(hashes) // Some may have come from a damaged file, which is not to be read for each base.
	return hashes
}

// saveRoots durably stores the hashes of whole segments, if there are new ones.
func (a *archive) saveRoots(path string) error {
	o := &a.outline
	o.mutex.RLock()
	unchanged := len(o.high) == o.saved
	if o.mutex.RUnlock(); unchanged {
		return nil
	}
	encoded, count := o.encodeHigh()
	err := disk.ReplaceFile(a.fs, path, disk.Seal(encoded, 0, 0))
	if err == nil {
		o.saved = count
	}
	return err
}

// encodeHigh returns the content of rootsName, and how many hashes that gives. It leaves out those that follow from their children.
// Ten years have 77,000 segments, so those before the first hole are encoded only once. Call it under Ledger.upkeep.
func (o *outline) encodeHigh() (encoded []byte, count int) {
	rest := pack.Hashes{}
	o.mutex.RLock()
	for ; ; o.leadingCount++ {
		s := Subtree{Level: o.height, Index: o.leadingCount}
		hash, known := o.high[s]
		if !known {
			break
		}
		o.leading = appendSubtree(o.leading, s, hash)
	}
	for s, hash := range o.high {
		if s.End() > o.leadingCount<<o.height {
			rest[s] = hash
		}
	}
	count = len(o.high)
	o.mutex.RUnlock()
	lowest := slices.DeleteFunc(inOrder(rest), func(s Subtree) bool {
		_, left := rest[Subtree{Level: s.Level - 1, Index: 2 * s.Index}]
		_, right := rest[Subtree{Level: s.Level - 1, Index: 2*s.Index + 1}]
		return left && right
	})
	encoded = append(entry.AppendUint([]byte{format}, o.leadingCount+uint64(len(lowest))), o.leading...)
	for _, s := range lowest {
		encoded = appendSubtree(encoded, s, rest[s])
	}
	return encoded, count
}

// loadRoots learns what saveRoots stored. If that is lost, the packs have the same hashes.
func (a *archive) loadRoots(path string) error {
	sealed, err := disk.ReadFile(a.fs, path)
	if err != nil && !errors.Is(err, os.ErrNotExist) && !disk.Unreadable(err) {
		return err
	}
	data, _ := disk.Unseal(sealed, 0)
	r := entry.NewReader(data)
	if version, roots := r.Byte(), readSubtrees(&r); version == format && r.Finish(rootsName) == nil {
		a.learnWhole(roots)
		a.learn(roots)
		a.outline.saved = len(a.outline.high)
	}
	return nil
}

// learnWhole is a quicker learn for the subtrees of the tree's edge of which every segment is claimed. It takes those out of claimed.
func (a *archive) learnWhole(claimed pack.Hashes) {
	o := &a.outline
	o.mutex.Lock()
	defer o.mutex.Unlock()
	high := make(pack.Hashes, 2*len(claimed))
	maps.Copy(high, o.high)
	o.high = high
	for top := range pack.Cover(0, a.size.Load()>>o.height<<o.height) {
		first, end := top.First()>>o.height, top.End()>>o.height
		if end-first > uint64(len(claimed)) {
			continue
		}
		tree := make([]merkle.Hash, 0, 2*(end-first)) // level by level
		for index := first; index < end; index++ {
			tree = append(tree, claimed[Subtree{Level: o.height, Index: index}])
		}
		for i := 0; i+1 < len(tree); i += 2 {
			tree = append(tree, merkle.NodeHash(tree[i], tree[i+1]))
		}
		if known, is := o.high[top]; !is || known != tree[len(tree)-1] {
			continue
		}
		for level := o.height; level < top.Level; level++ {
			for index := top.First() >> level; index < top.End()>>level; index, tree = index+1, tree[1:] {
				s := Subtree{Level: level, Index: index}
				o.high[s] = tree[0]
				delete(claimed, s)
			}
		}
	}
}

func inOrder(hashes pack.Hashes) []Subtree {
	return slices.SortedFunc(maps.Keys(hashes), compareSubtrees)
}

func compareSubtrees(x, y Subtree) int {
	return cmp.Or(cmp.Compare(x.Level, y.Level), cmp.Compare(x.Index, y.Index))
}

func appendSubtrees(b []byte, hashes pack.Hashes) []byte {
	b = entry.AppendUint(b, uint64(len(hashes)))
	for _, s := range inOrder(hashes) {
		b = appendSubtree(b, s, hashes[s])
	}
	return b
}

func appendSubtree(b []byte, s Subtree, hash merkle.Hash) []byte {
	return append(entry.AppendUint(entry.AppendUint(b, uint64(s.Level)), s.Index), hash[:]...)
}

func readSubtrees(r *entry.Reader) pack.Hashes {
	hashes, last := pack.Hashes{}, Subtree{Level: -1}
	for range r.Count(math.MaxInt32) {
		s := Subtree{Level: int(r.Below(63)), Index: r.Uint()}
		if hashes[s] = r.Hash(); compareSubtrees(last, s) >= 0 {
			r.Failf("the hashes are out of order")
		}
		last = s
	}
	return hashes
}
