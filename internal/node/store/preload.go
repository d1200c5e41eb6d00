package store

import (
	"bytes"
	"context"

	"golang.org/x/sync/errgroup"
)

// preloaders is how many tables are read side by side. More make no disk faster, and a sync would wait behind them.
const preloaders = 8

// Preload brings the live rows of some ranges of keys into the system's page cache, the newest runs first, until it has read
// about so many bytes or the context ends. Look-ups then read those tables through that cache, however large the store is.
//
// A disk gives some eight pages in order for each that it gives at random, and no row is even looked at. So this is the quickest way
// to get ready for many look-ups. See journal/decisions/drain-on-a-large-ledger.md.
func (s *Store) Preload(ctx context.Context, spans []Range, limit int64) error {
	v, err := s.hold()
	if err != nil {
		return err
	}
	defer v.release()
	var readers errgroup.Group
	readers.SetLimit(preloaders)
	for _, r := range v.live.runs {
		for _, t := range r.tables {
			stretches := t.stretchesOf(spans, r.from)
			if limit <= 0 || len(stretches) == 0 {
				continue
			}
			for _, pages := range stretches {
				limit -= int64(pages.end-pages.first) * pageBytes
			}
			readers.Go(func() error { return t.preload(ctx, stretches) })
		}
	}
	return readers.Wait()
}

// stretch is some pages of a table.
type stretch struct{ first, end int }

// stretchesOf returns the pages that can hold the keys of some ranges, from a key on.
func (t *table) stretchesOf(spans []Range, from []byte) (stretches []stretch) {
	for _, span := range spans {
		if span, some := (Range{Start: from}).Within(span); some && bytes.Compare(span.Start, t.last) <= 0 && bytes.Compare(t.first, span.End) < 0 {
			first, _ := t.separators.find(span.Start)
			last, pages := t.separators.find(span.End)
			stretches = append(stretches, stretch{first, min(last+pages, t.pages)})
		}
	}
	return stretches
}

func (t *table) preload(ctx context.Context, stretches []stretch) error {
	chunk := chunks.Get().(*[chunkBytes]byte)
	defer chunks.Put(chunk)
	for _, pages := range stretches {
		for page := pages.first; page < pages.end; page += chunkBytes / pageBytes {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := t.readPages(chunk[:min(chunkBytes, (pages.end-page)*pageBytes)], page, false); err != nil {
				return err
			}
		}
	}
	t.preloaded.Store(true)
	return nil
}
