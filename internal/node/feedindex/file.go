package feedindex

import (
	"encoding/binary"
	"slices"
	"unique"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/merkle"
)

// The file has a record for each segment, and after it that segment's lists. Nothing is synced.
//
// A record is 4 bytes of length, the segment's number, the root of its entries, each list's member and length, a digest of
// the losses that bear on it if any do, and a checksum. The root keeps it from serving another history. A list is, for each of the
// member's entries, how many others lie between it and the one before, and then a checksum that depends on the root and
// the list's place.
const (
	// selection is part of every checksum. It rises when other entries come to concern a member, so that the lists
	// of an earlier release are made anew.
	selection = 3

	lengthBytes    = 4
	maxRecordBytes = 16 << 20
	maxLists       = 1 << 16
	maxListBytes   = 1 << 20
)

// strangers stands for all names that were no member's when the segment was indexed, of which a write may mention any.
// A record with this list has one for every member too, so a member without one was admitted later.
const strangers = ""

type record struct {
	number uint64
	root   merkle.Hash
	lists  []list
	lost   merkle.Hash // see losses.of
}

// list is where one member's positions in a segment lie in the file.
type list struct {
	member         string
	offset, length int64
}

// lacksAny tells whether one of some members has no list.
func (r *record) lacksAny(members []string) bool {
	return slices.ContainsFunc(members, func(member string) bool {
		return !slices.ContainsFunc(r.lists, func(l list) bool { return l.member == member })
	})
}

func (r *record) place(l list) uint64 {
	return binary.LittleEndian.Uint64(r.root[:]) + uint64(l.offset) + selection
}

func (r *record) encode() []byte {
	b := entry.AppendUint(append(entry.AppendUint(nil, r.number), r.root[:]...), uint64(len(r.lists)))
	for _, l := range r.lists {
		b = entry.AppendUint(entry.AppendBytes(b, l.member), uint64(l.length))
	}
	if r.lost != (merkle.Hash{}) {
		b = append(b, r.lost[:]...)
	}
	return disk.Seal(b, 0, selection)
}

// layOut places the lists after a record of some length at an offset, and returns where they end.
func (r *record) layOut(offset int64, recordBytes int) (end int64) {
	end = offset + lengthBytes + int64(recordBytes)
	for i := range r.lists {
		r.lists[i].offset, end = end, end+r.lists[i].length
	}
	return end
}

// parseRecord returns nil for a record that is damaged.
func parseRecord(sealed []byte) *record {
	body, intact := disk.Unseal(sealed, selection)
	r := entry.NewReader(body)
	parsed := &record{number: r.Uint(), root: r.Hash()}
	for count := r.Count(maxLists); count > 0 && r.Err() == nil; count-- {
		member := unique.Make(r.Text(entry.MaxNameLength)).Value()
		parsed.lists = append(parsed.lists, list{member: member, length: int64(r.Below(maxListBytes))})
	}
	if r.Len() > 0 {
		parsed.lost = r.Hash()
	}
	if !intact || r.Finish("feed index") != nil {
		return nil
	}
	return parsed
}

// read returns nil unless the file has all those bytes.
func (x *Index) read(offset, length int64) []byte {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.closed {
		return nil
	}
	b := make([]byte, length)
	if n, _ := x.file.ReadAt(b, offset); n < len(b) {
		return nil
	}
	return b
}

func (x *Index) readList(r *record, l list) (gaps []byte, intact bool) {
	return disk.Unseal(x.read(l.offset, l.length), r.place(l))
}

func (x *Index) open() (err error) {
	if x.file == nil {
		var opened vfs.File
		if opened, err = x.FS.OpenReadWrite(x.Path, vfs.WriteCategoryUnspecified); err == nil {
			x.file = opened
		}
	}
	return err
}

// Close ends the use of an index that has not been Run.
func (x *Index) Close() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.closed = true; x.file != nil {
		_ = x.file.Close() // What is lost is indexed again.
	}
}

// loadNext reads a record of an earlier run, and tells whether there was one.
func (x *Index) loadNext() bool {
	length := x.read(x.end, lengthBytes)
	if length == nil || binary.LittleEndian.Uint32(length) > maxRecordBytes {
		return false
	}
	sealed := x.read(x.end+lengthBytes, int64(binary.LittleEndian.Uint32(length)))
	r := parseRecord(sealed)
	if r == nil {
		return false
	}
	x.end, x.stored[r.number] = r.layOut(x.end, len(sealed)), r
	return true
}

// save appends a segment to the file, and then lets feeds use it.
func (x *Index) save(number uint64, lost merkle.Hash, unsavedLists []unsavedList) (err error) {
	r := &record{number: number, lost: lost, lists: make([]list, len(unsavedLists))}
	if r.root, err = x.Ledger.Node(x.SegmentHeight, number); err != nil {
		return err
	}
	for i, d := range unsavedLists {
		r.lists[i] = list{member: d.member, length: int64(len(d.gaps) + disk.ChecksumBytes)}
	}
	sealed := r.encode()
	end := r.layOut(x.end, len(sealed))
	b := append(binary.LittleEndian.AppendUint32(make([]byte, 0, end-x.end), uint32(len(sealed))), sealed...)
	for i, d := range unsavedLists {
		b = disk.Seal(append(b, d.gaps...), len(b), r.place(r.lists[i]))
	}
	if err = x.open(); err == nil {
		err = disk.WriteAt(x.file, b, x.end)
	}
	if err == nil {
		x.end = end
		x.set(number, r)
	}
	return err
}
