package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sort"
	"sync"

	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/internal/ordered"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

const (
	// A piece is consecutive bundles that are read at once. So many pages and pieces are under way that a far bucket keeps up.
	pieceBytes  = 1 << 20
	piecesAhead = 16
	maxRecent   = 256 // pages in memory
)

// packs reads a ledger from packs, which may overlap. It is safe for concurrent use.
type packs struct {
	ctx     context.Context
	source  bucket.Source
	objects []pack.Object // by their ends
	longest uint64        // of those
	first   uint64        // from here on no position is missing

	// tree is the ledger at the end of the pack that has the certificate. Once it is set, every page that page returns leads to it.
	tree  merkle.Prefix
	roots sync.Map // the true root at the end of each pack, by that end

	mutex  sync.Mutex
	recent map[pageName]*pack.Page // unchecked
}

type pageName struct {
	pack   pack.Name
	number uint64
}

// indexed is a page with its pack.
type indexed struct {
	*pack.Page
	of pack.Object
}

func listPacks(ctx context.Context, source bucket.Source, trust *receipt.Trust) (*packs, error) {
	objects, err := StandingPacks(ctx, source, trust)
	if err != nil {
		return nil, noVerdict(err)
	} else if len(objects) == 0 {
		return nil, ErrNoPacks
	}
	slices.SortFunc(objects, func(a, b pack.Object) int { return cmp.Compare(a.Name.End, b.Name.End) })
	p := &packs{ctx: ctx, source: source, objects: objects}
	for _, o := range objects {
		p.longest = max(p.longest, o.Name.End-o.Name.First)
	}
	p.first = p.findFirst()
	return p, nil
}

// try calls use for each pack that has a position, from the one that reaches furthest, until one serves.
func (p *packs) try(position uint64, use func(pack.Object) error) (failed error) {
	endsAfter := func(position uint64) int {
		return sort.Search(len(p.objects), func(i int) bool { return p.objects[i].Name.End > position })
	}
	for _, o := range slices.Backward(p.objects[endsAfter(position):endsAfter(position+p.longest)]) {
		if o.Name.First > position {
			continue
		}
		err := use(o)
		if _, located := errors.AsType[*Fault](err); !located && errors.Is(err, pack.ErrDamaged) {
			err = faultAt(position, fmt.Errorf("the pack %v does not have the certified entries from here: %w", o.Name, err))
		} else if err == nil {
			return nil
		} else if !located && !errors.Is(err, ErrUnfinished) {
			err = noVerdict(fmt.Errorf("the pack %v: %w", o.Name, err))
		}
		failed = cmp.Or(failed, err)
	}
	return cmp.Or(failed, noVerdict(fmt.Errorf("no pack has position %d", position)))
}

type packBytes struct {
	*packs
	name pack.Name
}

func (p packBytes) ReadAt(b []byte, offset int64) (int, error) {
	if err := bucket.Insist(p.ctx, p.source, bucket.PackKey(p.name), b, offset); err != nil {
		return 0, err
	}
	return len(b), nil
}

func (p *packs) reader(o pack.Object) pack.Reader {
	return pack.Reader{Layout: pack.Standard, Name: o.Name, Size: o.Size, File: packBytes{p, o.Name}}
}

// uncheckedPage returns what a pack has for the page of a position.
func (p *packs) uncheckedPage(o pack.Object, position uint64) (indexed, error) {
	name := pageName{o.Name, position >> pack.Standard.PageHeight}
	p.mutex.Lock()
	page := p.recent[name]
	p.mutex.Unlock()
	if page != nil {
		return indexed{page, o}, nil
	}
	page, err := p.reader(o).Page(position)
	if err != nil {
		return indexed{}, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.recent == nil || len(p.recent) >= maxRecent {
		p.recent = map[pageName]*pack.Page{}
	}
	p.recent[name] = page
	return indexed{page, o}, nil
}

// checkedPage is uncheckedPage for a page that leads to the certified tree.
func (p *packs) checkedPage(o pack.Object, position uint64) (indexed, error) {
	page, err := p.uncheckedPage(o, position)
	if err != nil {
		return page, err
	} else if root, known := p.roots.Load(o.Name.End); known && root == page.Root {
		return page, nil
	} else if known || o.Name.End > p.tree.Size {
		return page, pack.ErrDamaged
	}
	proof, err := merkle.ProveConsistency(packTree{p, p.uncheckedPage, page.Hashes}, o.Name.End, p.tree.Size)
	if err != nil {
		return page, err
	} else if merkle.CheckConsistency(o.Name.End, page.Root, p.tree.Size, p.tree.Root, proof) != nil {
		return page, fmt.Errorf("it and the later packs are not of one history, so %w", pack.ErrDamaged)
	}
	p.roots.Store(o.Name.End, page.Root)
	return page, nil
}

// checked returns the certified tree.
func (p *packs) checked() packTree { return packTree{packs: p, page: p.checkedPage} }

// packTree is the tree that some pages make up.
type packTree struct {
	*packs
	page  func(o pack.Object, position uint64) (indexed, error)
	known pack.Hashes // which it need not read
}

// Node implements merkle.Nodes. A page has every subtree that ends in it.
func (t packTree) Node(level int, index uint64) (hash merkle.Hash, err error) {
	s := pack.Subtree{Level: level, Index: index}
	if hash, ok := t.known[s]; ok {
		return hash, nil
	} else if level < pack.Standard.BundleHeight {
		entries, err := t.Entries(s.First(), s.End())
		return pack.RootOf(entries), err
	}
	if s.End() <= t.first { // A copy of the later packs alone has it if it is on their edge.
		page, err := t.pageAt(t.first)
		if err == nil && page.Hashes[s] != (merkle.Hash{}) {
			return page.Hashes[s], nil
		}
	}
	err = t.try(s.End()-1, func(o pack.Object) error {
		page, err := t.page(o, s.End()-1)
		if err == nil {
			hash = page.Hashes[s]
		}
		return err
	})
	return hash, err
}

// pageAt returns the page of a position, from the first pack that gives one.
func (t packTree) pageAt(position uint64) (page indexed, err error) {
	err = t.try(position, func(o pack.Object) (err error) {
		page, err = t.page(o, position)
		return err
	})
	return page, err
}

// Entries returns the entries from first up to end, which match their pages. With an error come those before the failure.
func (t packTree) Entries(first, end uint64) (entries [][]byte, err error) {
	entries = make([][]byte, 0, end-first)
	for at := first; at < end && err == nil; at = first + uint64(len(entries)) {
		var bundles []*pack.Bundle
		bundles, err = t.bundles(at, end)
		for _, b := range bundles {
			entries = append(entries, b.Entries[max(at, b.First)-b.First:min(end-b.First, uint64(len(b.Entries)))]...)
		}
	}
	return entries, err
}

// bundles returns the bundle of a position, and as many of those up to end as the same read gives.
func (t packTree) bundles(position, end uint64) (found []*pack.Bundle, err error) {
	err = t.try(position, func(o pack.Object) error {
		page, err := t.page(o, position)
		if err != nil {
			return err
		}
		end, r := min(end, pieceEnd(page.Page, position)), t.reader(o)
		offset, length := page.Locate(position, end)
		piece := make([]byte, length)
		if err := pack.Fill(r.File, piece, offset); err != nil {
			return err
		}
		r.File = shifted{bytes.NewReader(piece), offset}
		for at := position; at < end; at = found[len(found)-1].First + 1<<r.BundleHeight {
			b, err := r.Bundle(page.Page, at)
			if err == nil && pack.RootOf(b.Entries) != b.Root {
				err = pack.ErrDamaged
			}
			if err != nil && len(found) > 0 {
				break
			} else if err != nil {
				return err
			}
			found = append(found, b)
		}
		return nil
	})
	return found, err
}

// pieceEnd returns where the piece ends that begins with the bundle of a position.
func pieceEnd(page *pack.Page, position uint64) uint64 {
	step := uint64(1) << pack.Standard.BundleHeight
	end := position/step*step + step
	for ; end < page.End; end += step {
		if _, length := page.Locate(position, end+step); length > pieceBytes {
			break
		}
	}
	return end
}

// shifted is a part of a file, which begins at an offset.
type shifted struct {
	part   io.ReaderAt
	offset int64
}

func (s shifted) ReadAt(b []byte, offset int64) (int, error) {
	return s.part.ReadAt(b, offset-s.offset)
}

// stream yields the certified entries from first up to end, and reads and hashes them on all cores.
func (p *packs) stream(first, end uint64) iter.Seq[batch] {
	t, step := p.checked(), uint64(1)<<pack.Standard.PageHeight
	cut := ordered.Map(steps(first/step*step, end, step), piecesAhead, func(start uint64) (bounds []uint64) {
		at, stop := max(first, start), min(end, start+step)
		for at < stop {
			bounds = append(bounds, at)
			page, err := t.pageAt(at)
			if err != nil { // The reading meets the same, in its turn.
				break
			}
			at = pieceEnd(page.Page, at)
		}
		return append(bounds, stop)
	})
	pieces := func(yield func([]uint64) bool) {
		for bounds := range cut {
			for ; len(bounds) > 1; bounds = bounds[1:] {
				if !yield(bounds) {
					return
				}
			}
		}
	}
	return ordered.Map(pieces, piecesAhead, func(bounds []uint64) batch {
		entries, err := t.Entries(bounds[0], bounds[1])
		return batch{bounds[0], entries, err}
	})
}
