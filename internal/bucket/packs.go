package bucket

import (
	"context"

	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node/pack"
)

const packsFolder = "packs"

// PackKey returns the key of a pack.
func PackKey(name pack.Name) string { return packsFolder + "/" + name.String() }

// ListPacks returns the objects that have the names of packs.
func ListPacks(ctx context.Context, from Source) (packs []pack.Object, err error) {
	objects, err := from.List(ctx, packsFolder)
	for _, o := range objects {
		if name, ok := pack.ParseName(o.Name); ok {
			packs = append(packs, pack.Object{Name: name, Size: o.Size})
		}
	}
	return packs, err
}

// LooseEnds returns the positions at which a pack ends and no other goes on. It leaves out the packs that end past limit.
func LooseEnds(packs []pack.Object, limit uint64) (ends []uint64) {
	var spans []copies.Span
	for _, o := range packs {
		if o.Name.End <= limit {
			spans = append(spans, copies.Span{First: o.Name.First, End: o.Name.End})
		}
	}
	for _, run := range copies.Union(spans) {
		ends = append(ends, run.End)
	}
	return ends
}
