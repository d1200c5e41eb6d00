package audit

import (
	"context"
	"errors"
	"slices"

	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// StandingPacks lists the packs of a bucket or folder, less those with entries that a recovery has made void. Nothing is
// deleted from a bucket, so such packs stay beside the new nodes' packs of the same positions. The result is still unchecked.
func StandingPacks(ctx context.Context, source bucket.Source, trust *receipt.Trust) ([]pack.Object, error) {
	objects, err := bucket.ListPacks(ctx, source)
	p := &packs{ctx: ctx, source: source}
	for _, order := range trust.Orders() {
		at := order.Base.Size
		objects = p.withoutBranch(objects, at, func(page indexed) bool {
			bundle, err := p.reader(page.of).Bundle(page.Page, at)
			return err == nil && errors.Is(trust.CheckUnit(at, bundle.Entries[at-bundle.First:][:1]), receipt.ErrVoid)
		})
	}
	return objects, err
}

// withoutBranch removes the packs whose page at a position is void, and all that go on from those. A pack that cannot be read
// stays, so that its reader reports the failure.
func (p *packs) withoutBranch(objects []pack.Object, position uint64, isVoid func(indexed) bool) []pack.Object {
	var ends []merkle.Prefix
	objects = slices.DeleteFunc(objects, func(o pack.Object) bool {
		if position < o.Name.First || position >= o.Name.End {
			return false
		}
		page, err := p.uncheckedPage(o, position)
		if err != nil || !isVoid(page) {
			return false
		}
		ends = append(ends, merkle.Prefix{Size: o.Name.End, Root: page.Root})
		return true
	})
	for _, end := range ends {
		objects = p.withoutBranch(objects, end.Size, func(page indexed) bool {
			root, err := merkle.Root(page.Hashes, end.Size)
			return err == nil && root == end.Root
		})
	}
	return objects
}
