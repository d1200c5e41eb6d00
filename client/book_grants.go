package client

import (
	"context"
	"slices"
	"strings"

	"tidewater.example/tidewater/client/internal/book"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

// This file takes the keys of sealed documents from the book, and puts those that searches have found into it.

// lookInBook gives up quietly, since a search or dig finds all that the book has.
func (s sealer) lookInBook(ctx context.Context, all []*wanted) {
	for kind, ids := range idsByKind(all) {
		names, _ := s.client.namesByID(ctx, kind, ids...)
		s.restoreAll(all, kind, names)
	}
}

// dig catches the book up for the documents whose searches have skipped events, since a grant may lie among those.
// Memory keeps a miss, so a stranger's long history costs this once.
func (s sealer) dig(ctx context.Context, read Read, all []*wanted) error {
	buried := slices.DeleteFunc(unopened(all), func(w *wanted) bool { return w.depth == noSearch || !w.skipped })
	if len(buried) == 0 {
		return nil
	}
	ids := idsByKind(buried)
	found, err := inOneEra(s.client, func(order *receipt.Trust) (map[trade.Kind]map[string]book.Name, error) {
		found := map[trade.Kind]map[string]book.Name{}
		return found, s.client.askBook(ctx, order, read, nil, func(b book.Book, _ []string) (_ book.Place, err error) {
			for kind := range ids {
				if found[kind], err = b.ByID(kind, ids[kind]); err != nil {
					return book.Place{}, err
				}
			}
			return b.Place()
		})
	})
	if err != nil {
		return unlessDenied(err)
	}
	for kind, names := range found {
		s.restoreAll(buried, kind, names)
	}
	for _, w := range unopened(buried) {
		w.skipped = false
		s.remember(w.Name, w.opening)
	}
	return nil
}

func idsByKind(all []*wanted) map[trade.Kind][]string {
	ids := map[trade.Kind][]string{}
	for _, w := range all {
		ids[w.Kind] = append(ids[w.Kind], w.ID)
	}
	return ids
}

func (s sealer) restoreAll(all []*wanted, kind trade.Kind, byID map[string]book.Name) {
	for _, w := range all {
		if name, found := byID[w.ID]; found && w.Kind == kind {
			w.document = s.restore(name)
		}
	}
}

func (s sealer) restore(name book.Name) *sealing.Document {
	_, number, _ := strings.Cut(name.Number, "/")
	d, err := sealing.Restore(name.Kind, name.ID, number, name.Key)
	if err == nil {
		s.remember(sealing.Name{Kind: d.Kind, ID: d.ID}, opening{document: d})
	}
	return d
}

func bookNames(documents ...*sealing.Document) (names []book.Name) {
	for _, d := range documents {
		if d != nil {
			names = append(names, book.Name{Kind: d.Kind, ID: d.ID, Number: d.ClearID(), Key: d.Secret()})
		}
	}
	return names
}

// keep stores what searches have found. If that fails, a later program searches again.
func (s sealer) keep(ctx context.Context, searched []*wanted) {
	var names []book.Name
	for _, w := range searched {
		if w.depth < byItself || !s.keyring.Has(trade.Issuer(w.ID)) { // An issuer finds its own by number, and must not wait for the disk each time.
			names = append(names, bookNames(w.document)...)
		}
	}
	_ = s.client.keepNames(ctx, s.order, names...)
}
