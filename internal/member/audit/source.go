package audit

import (
	"cmp"

	"tidewater.example/tidewater/merkle"
)

// With the methods of this file a node can fill its holes from an export.

// Size returns the number of entries in the export.
func (e *Export) Size() uint64 { return e.tiles.size }

// Node implements merkle.Nodes.
func (e *Export) Node(level int, index uint64) (merkle.Hash, error) {
	if e.packs != nil {
		return e.packs.checked().Node(level, index)
	}
	return e.tiles.Node(level, index)
}

// Entries returns the entries from first up to end. The caller checks them against a tree.
func (e *Export) Entries(first, end uint64) (entries [][]byte, err error) {
	if err := cmp.Or(e.reaches(end), e.tiles.gaps.lacks(first, end)); err != nil {
		return nil, err
	} else if e.packs != nil {
		return e.packs.checked().Entries(first, end)
	}
	for position := first; position < end; position = first + uint64(len(entries)) {
		bundle, err := e.tiles.bundle(position / tileWidth)
		if err != nil {
			return nil, err
		}
		bundle = bundle[position%tileWidth:]
		entries = append(entries, bundle[:min(uint64(len(bundle)), end-position)]...)
	}
	return entries, nil
}
