package ledger

import (
	"errors"

	"tidewater.example/tidewater/internal/node/disk"
)

// indexPieceBytes is more than the index of an archivePieceBytes of usual entries.
const indexPieceBytes = 16 << 10

// sweep reads consecutive bundles as the disk holds them, past the page cache. It is for one goroutine.
type sweep struct {
	*archive
	entries, index disk.Readback
}

func (a *archive) sweep() *sweep {
	return &sweep{
		archive: a,
		entries: disk.Readback{FS: a.files.fs, Ahead: archivePieceBytes}, index: disk.Readback{FS: a.files.fs, Ahead: indexPieceBytes},
	}
}

func (s *sweep) bytes(key fileKey, b []byte, offset int64) error {
	file, err := s.files.acquire(key, false)
	if err != nil {
		return err
	}
	defer s.files.release(file)
	reader := &s.entries
	if key.index {
		reader = &s.index
	}
	return asDamage(reader.Read(key.name(), file.File, b, offset))
}

// record returns a bundle, whether it is in a hole or not.
func (s *sweep) record(number uint64) (stored *record, err error) {
	place, err := s.slot(number)
	if err != nil {
		return nil, err
	}
	b := make([]byte, place.length)
	for range 2 { // What was read ahead may be from before the record was written.
		if err = s.bytes(s.entriesFile(number), b, place.offset); err == nil {
			stored, err = s.parseRecord(b, number)
		}
		if !errors.Is(err, errDamaged) {
			break
		}
		s.entries.Forget()
	}
	return stored, err
}

// read is as archive.read.
func (s *sweep) read(number uint64) (*record, error) { return s.readWith(number, s.record) }

// confirm returns errDamaged unless the disk gives every bundle of a span.
func (a *archive) confirm(span Span) error {
	sweep := a.sweep()
	for number := span.First >> a.bundleHeight; number < span.End>>a.bundleHeight; number++ {
		if _, err := sweep.record(number); err != nil {
			return err
		}
	}
	return nil
}
