package feedindex

import (
	"encoding/binary"
	"unique"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/merkle"
)

// The file is records, each after its length. A record has a segment's number, the root of its entries,
// its marks and a checksum. The root keeps a record from serving another history. Nothing is synced.
const (
	maxRecordBytes = 16 << 20
	maxMarks       = 1 << 16
)

type record struct {
	number uint64
	root   merkle.Hash
	marks  []mark
}

func (r *record) encode() []byte {
	b := entry.AppendUint(append(entry.AppendUint(nil, r.number), r.root[:]...), uint64(len(r.marks)))
	for _, m := range r.marks {
		b = entry.AppendBytes(b, m.member)
		for _, word := range m.blocks {
			b = binary.LittleEndian.AppendUint64(b, word)
		}
	}
	return entry.AppendBytes(nil, disk.Seal(b, 0, 0))
}

// readRecords returns the records up to the first that is damaged, and their bytes.
func readRecords(data []byte) (records []record, length int) {
	for all := entry.NewReader(data); ; length = len(data) - all.Len() {
		body, intact := disk.Unseal(all.Bytes(maxRecordBytes), 0)
		if !intact {
			return records, length
		}
		r := entry.NewReader(body)
		next := record{number: r.Uint(), root: r.Hash()}
		for count := r.Count(maxMarks); count > 0 && r.Err() == nil; count-- {
			m := mark{member: unique.Make(r.Text(entry.MaxNameLength)).Value()}
			_, _ = binary.Decode(r.Take(8*len(m.blocks)), binary.LittleEndian, &m.blocks) // r has failed if this does
			next.marks = append(next.marks, m)
		}
		if r.Finish("feed index") != nil {
			return records, length
		}
		records = append(records, next)
	}
}

// file is where the next record goes. It is opened for the first.
type file struct {
	open vfs.File
	end  int64
}

func (f *file) close() {
	if f.open != nil {
		_ = f.open.Close() // What is lost is indexed again.
	}
}

// load takes up the records of earlier runs that fit the ledger.
func (x *Index) load() *file {
	data, err := disk.ReadFile(x.FS, x.Path)
	if err != nil {
		return new(file)
	}
	records, length := readRecords(data)
	for _, r := range records {
		if r.number >= x.StateSize()>>x.segmentHeight() {
			continue
		}
		if root, err := x.Ledger.Node(x.segmentHeight(), r.number); err == nil && root == r.root {
			x.add(r.number, r.marks)
		}
	}
	return &file{end: int64(length)}
}

func (x *Index) save(f *file, number uint64, marks []mark) error {
	root, err := x.Ledger.Node(x.segmentHeight(), number)
	if err != nil {
		return err
	}
	if f.open == nil {
		opened, err := x.FS.OpenReadWrite(x.Path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		f.open = opened
	}
	encoded := (&record{number, root, marks}).encode()
	if err = disk.WriteAt(f.open, encoded, f.end); err == nil {
		f.end += int64(len(encoded))
	}
	return err
}
