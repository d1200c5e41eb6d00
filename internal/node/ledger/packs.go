package ledger

import (
	"errors"
	"maps"
	"sync/atomic"

	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// packForm reads a pack.
type packForm struct {
	name    pack.Name
	summary atomic.Pointer[summary] // nil until a page has been read
}

// summary is what a pack says of the tree.
type summary struct {
	root   merkle.Hash // at its end; every page must agree
	hashes pack.Hashes // the edge at its first position, and the subtrees that it covers; nil once it is served
}

// unnamedForm is a pack that never got its name. It is only ever scanned.
type unnamedForm struct{ packForm }

func (f *file) isPack() bool {
	_, is := f.form.(*packForm)
	return is
}

func (f *file) isUnnamed() bool {
	_, is := f.form.(*unnamedForm)
	return is
}

type cachedPage struct {
	*pack.Page
	file *file
}

func (p *packForm) open(r *reader, f *file, forIndex bool) pack.Reader {
	stored := r.records
	if forIndex {
		stored = r.index
	}
	return pack.Reader{Layout: r.Layout, Name: p.name, File: r.bytesOf(f, stored), Size: f.size, Copying: r.copying}
}

func (p *packForm) page(r *reader, f *file, position uint64) (*pack.Page, error) {
	place, kept := &r.pages[position>>r.PageHeight%cachedPages], r.page
	if r.index == nil {
		kept = place.Load()
	}
	if kept == nil || kept.file != f || position < kept.First || position >= kept.End {
		page, err := p.open(r, f, true).Page(position)
		if err != nil {
			return nil, err
		} else if page.Root != p.summary.Load().root { // Other bytes have taken the file's place.
			return nil, errDamaged
		}
		if kept = (&cachedPage{page, f}); r.index == nil {
			place.Store(kept)
		}
	}
	if r.page = kept; r.index == nil {
		r.lastPages[r.segmentOf(position)%cachedPages].Store(kept)
	}
	return kept.Page, nil
}

func (p *packForm) bundle(r *reader, f *file, position uint64) (*pack.Bundle, error) {
	page, err := p.page(r, f, position)
	if err != nil {
		return nil, err
	}
	return p.open(r, f, false).Bundle(page, position)
}

func (p *packForm) node(r *reader, f *file, s Subtree) (merkle.Hash, error) {
	// The page of an entry has all that its proof needs from the pack.
	if last := r.lastPages[r.segmentOf(s.First())%cachedPages].Load(); last != nil && last.file == f {
		if hash, ok := last.Hashes[s]; ok {
			return hash, nil
		}
	}
	page, err := p.page(r, f, s.End()-1)
	if err != nil {
		return merkle.Hash{}, err
	}
	return page.Hashes[s], nil
}

func (p *packForm) mayHaveWaypoint(r *reader, f *file, position uint64) bool {
	page, err := p.page(r, f, position)
	return err != nil || page.HasWaypoint(position)
}

// eachPage visits the pages that can be read, until visit returns false.
func (p *packForm) eachPage(r *reader, f *file, visit func(*pack.Page) bool) error {
	for at := p.name.First; at < p.name.End; at = (at>>r.PageHeight + 1) << r.PageHeight {
		page, err := p.open(r, f, true).Page(at)
		if err != nil && !errors.Is(err, errDamaged) {
			return err
		} else if err == nil && !visit(page) {
			break
		}
	}
	return nil
}

// fit takes all of a pack or none. If the root at its end is the ledger's, so is every hash that leads there.
func (p *packForm) fit(a *archive, f *file) ([]Span, error) {
	if f.span.End > a.size.Load() {
		return nil, nil
	}
	if p.summary.Load() == nil {
		if err := p.eachPage(&reader{archive: a}, f, func(page *pack.Page) bool {
			p.summary.Store(&summary{root: page.Root, hashes: outlineOf(page.Hashes, f.span)})
			return false
		}); err != nil || p.summary.Load() == nil {
			return nil, err
		}
	}
	said := p.summary.Load()
	a.learn(said.hashes)
	switch root, err := merkle.Root(a, f.span.End); {
	case errors.Is(err, ErrMissing): // The tree has a hole to its right.
		return nil, nil
	case err != nil:
		return nil, err
	case root != said.root:
		a.disown(f)
		return nil, nil
	}
	a.outline.add(said.hashes)
	p.summary.Store(&summary{root: said.root})
	return []Span{f.span}, nil
}

// clues spares a pack the scan if it only waits for a hash, and no part of it could be proved without that.
func (p *packForm) clues(a *archive, f *file) (pack.Hashes, bool) {
	said := p.summary.Load()
	if said == nil {
		return nil, true
	}
	for s := range pack.Cover(f.span.First, f.span.End) {
		if _, known := a.hash(s); known {
			return said.hashes, true
		}
	}
	return said.hashes, false
}

func (p *packForm) scan(r *reader, f *file) (*findings, error) {
	found, err := r.scanRecords(r.bytesOf(f, nil), f.size, f.span, r.ParseRecord)
	if err != nil {
		return nil, err
	}
	return found, p.eachPage(r, f, func(page *pack.Page) bool {
		maps.Copy(found.hashes, page.Hashes)
		return true
	})
}

func (*unnamedForm) fit(*archive, *file) ([]Span, error) { return nil, nil }

// disown notes that a file holds another history. It is left as it is, since it may be that history's last copy.
func (a *archive) disown(f *file) {
	if !f.foreign.Swap(true) {
		a.log.Warn("a file in the archive does not match this ledger's history, and is left alone; move it away", "path", f.path)
	}
}
