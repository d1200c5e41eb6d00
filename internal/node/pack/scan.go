package pack

import (
	"bufio"
	"errors"
	"io"

	"tidewater.example/tidewater/internal/node/disk"
)

// Scan finds a file's records without its index, as after damage or in a pack that was never finished. visit
// gets the bytes of each, which serve only during the call, and returns ErrDamaged if they are no sound record.
//
// Past damage it searches for the next header. That may be one that a member has put into an entry, so nothing
// that it finds is to be believed until it has been checked against the tree.
func Scan(file io.ReaderAt, size int64, visit func(h Header, offset int64, record []byte) error) error {
	in := bufio.NewReaderSize(io.NewSectionReader(aroundDamage{file}, 0, size), int(min(size, maxRecordBytes)))
	for offset := int64(0); offset+HeaderBytes <= size; {
		b, err := in.Peek(HeaderBytes)
		if err != nil {
			return err
		}
		step := 1
		if h, ok := ParseHeader(b); ok && offset+int64(h.Length) <= size {
			if b, err = in.Peek(int(h.Length)); err == nil {
				err = visit(h, offset, b)
			}
			if err == nil {
				step = len(b)
			} else if !errors.Is(err, ErrDamaged) {
				return err
			}
		}
		_, _ = in.Discard(step) // They have been peeked at.
		offset += int64(step)
	}
	return nil
}

// aroundDamage gives zeros for what a file has lost.
type aroundDamage struct{ file io.ReaderAt }

func (a aroundDamage) ReadAt(b []byte, offset int64) (int, error) {
	if err := Fill(a.file, b, offset); err == nil {
		return len(b), nil
	}
	for at := 0; at < len(b); {
		page := b[at:min(len(b), at+disk.PageBytes-int((offset+int64(at))%disk.PageBytes))]
		if err := Fill(a.file, page, offset+int64(at)); errors.Is(err, ErrDamaged) {
			clear(page)
		} else if err != nil {
			return at, err
		}
		at += len(page)
	}
	return len(b), nil
}
