package ledger

import (
	"cmp"
	"errors"
	"slices"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/merkle"
)

// An index file holds nothing that its entries file does not imply. Readers work around a damaged
// one, as below, and Check writes it again.

// storedNode reads a node at or above the height of a bundle from the index.
func (a *archive) storedNode(level int, index uint64) (merkle.Hash, error) {
	number, offset := a.nodePlace(level, index)
	var sealed [nodeBytes]byte
	if err := a.files.read(a.indexFile(number), sealed[:], offset); err != nil {
		return merkle.Hash{}, err
	}
	if hash, ok := disk.Unseal(sealed[:], nodeName(level, index)); ok {
		return merkle.Hash(hash), nil
	}
	return merkle.Hash{}, errDamaged
}

// findNode reads such a node, or else computes it.
func (a *archive) findNode(level int, index uint64) (merkle.Hash, error) {
	if hash, err := a.storedNode(level, index); !errors.Is(err, errDamaged) {
		return hash, err
	}
	if level == a.bundleHeight {
		return a.nodeInBundle(level, index)
	}
	right, err := a.Node(level-1, 2*index+1) // first, since it fails at once if the node is due to be filled in
	if err != nil {
		return merkle.Hash{}, err
	}
	left, err := a.Node(level-1, 2*index)
	if err != nil {
		return merkle.Hash{}, err
	}
	return merkle.NodeHash(left, right), nil
}

// keptPasses is far more than the readers that walk the archive at once. Each takes about half a megabyte.
const keptPasses = 32

// rebuiltSlots is the last few passes, each over another file, with the one that was used last at the end.
type rebuiltSlots []*filePass

// filePass is what a pass over an entries file found.
type filePass struct {
	file  fileKey
	bytes int64
	slots map[uint64]slot
}

// serves tells whether the pass still holds for a bundle. Records stay where they are while a file grows.
func (r *filePass) serves(bytes int64, number uint64) bool {
	_, found := r.slots[number]
	return r.bytes == bytes || r.bytes < bytes && found
}

// rebuiltSlot finds a record by reading its whole file. The result serves for the file's other records.
func (a *archive) rebuiltSlot(number uint64) (slot, error) {
	a.rebuilding.Lock()
	defer a.rebuilding.Unlock()
	key := a.entriesFile(number)
	bytes, err := a.files.size(key)
	if err != nil {
		return slot{}, err
	}
	var found *filePass
	var others rebuiltSlots
	kept := a.rebuilt.Load()
	for _, pass := range *cmp.Or(kept, new(rebuiltSlots)) {
		if pass.file != key {
			others = append(others, pass)
		} else if pass.serves(bytes, number) {
			found = pass
		}
	}
	if found == nil {
		found = &filePass{file: key, bytes: bytes, slots: map[uint64]slot{}}
		if err := a.findRecords(found, func(uint64, slot) bool { return true }); err != nil {
			return slot{}, err
		}
	}
	others = append(others[max(0, len(others)+1-keptPasses):], found)
	a.rebuilt.CompareAndSwap(kept, &others) // unless a file has changed meanwhile, and all were dropped
	if s, ok := found.slots[number]; ok {
		return s, nil
	}
	return slot{}, errDamaged
}

// findRecords follows the series of records, and reads those that are wanted. After a damaged header it goes on where
// the index says that a record begins or ends. Searching for the next header instead might find a member's bytes.
func (a *archive) findRecords(found *filePass, wanted func(number uint64, s slot) bool) error {
	indexed, err := a.storedSlots(found.file)
	if err != nil {
		return err
	}
	var boundaries []int64
	for number, s := range indexed {
		if !a.holes.has(a.span(number).First) { // The slots of a hole may be those of a file that is gone.
			boundaries = append(boundaries, s.offset, s.end())
		}
	}
	slices.Sort(boundaries)
	for offset := int64(0); offset+recordHeaderBytes <= found.bytes; {
		var header [recordHeaderBytes]byte
		if err := a.files.read(found.file, header[:], offset); err != nil && !errors.Is(err, errDamaged) {
			return err
		}
		number, length, ok := parseRecordHeader(header[:])
		if !ok || offset+int64(length) > found.bytes {
			next, _ := slices.BinarySearch(boundaries, offset+1)
			if next == len(boundaries) {
				return nil
			}
			offset = boundaries[next]
			continue
		}
		s := slot{offset: offset, length: length}
		if offset = s.end(); !wanted(number, s) {
			continue
		}
		if stored, err := a.loadAt(s, number); err == nil {
			s.waypoint = stored.waypoint != nil
			found.slots[number] = s
		} else if !errors.Is(err, errDamaged) {
			return err
		}
	}
	return nil
}
