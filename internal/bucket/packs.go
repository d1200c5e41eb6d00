package bucket

import (
	"context"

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
