package rowlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"tidewater.example/tidewater/journal/store-prototype/direct"
	"tidewater.example/tidewater/journal/store-prototype/kv"
)

// record is a row and the page of the version that it replaces. With no value it says that the row has left the log.
type record struct {
	key, value []byte
	from       place
}

const recordHead = 6 // from, key length, two bytes of value length

func cutRecord(list []byte) (r record, rest []byte) {
	head := binary.LittleEndian.Uint32(list)
	keyEnd := recordHead + int(head>>24)
	end := keyEnd + int(binary.LittleEndian.Uint16(list[4:]))
	return record{list[recordHead:keyEnd], list[keyEnd:end], place(head) & nowhere}, list[end:]
}

func (r record) to(p place) place {
	if len(r.value) == 0 {
		return nowhere
	}
	return p
}

// find returns the value of a key's last record in a page, or nil.
func find(list, key []byte) (value []byte) {
	for len(list) > 0 {
		var r record
		if r, list = cutRecord(list); bytes.Equal(r.key, key) {
			value = r.value
		}
	}
	if len(value) == 0 {
		return nil
	}
	return value
}

// recentPages stay in memory. They must cover two flushes.
const recentPages = 10240

func (s *Store) placeOf(page uint64) place { return place(page % s.filePages) }

func (s *Store) recentPage(page uint64) []byte {
	return s.recent[page%recentPages*direct.Page:][:direct.Page]
}

// inMemory returns the records of a page if it is recent.
func (s *Store) inMemory(p place) (list []byte, ok bool, err error) {
	age := (uint64(s.placeOf(s.tail)) + s.filePages - uint64(p)) % s.filePages
	if age == 0 {
		return s.list, true, nil
	} else if age >= recentPages || s.tail-age < s.openedAt {
		return nil, false, nil
	}
	list, err = direct.Content(s.recentPage(s.tail - age))
	return list, true, err
}

func (s *Store) endPage() error {
	direct.Seal(s.recentPage(s.tail), len(s.list))
	if s.tail++; s.tail-s.written.Load() >= recentPages || s.tail-s.head >= s.filePages {
		return errors.New("the log has overtaken itself")
	}
	s.list = direct.Room(s.recentPage(s.tail))
	return nil
}

// append adds a record to the log and the index.
func (s *Store) append(r record, hash uint64) error {
	if len(s.list)+recordHead+len(r.key)+len(r.value) > direct.PageRoom {
		if err := s.endPage(); err != nil {
			return err
		}
	}
	s.list = binary.LittleEndian.AppendUint32(s.list, uint32(len(r.key))<<24|uint32(r.from))
	s.list = append(append(binary.LittleEndian.AppendUint16(s.list, uint16(len(r.value))), r.key...), r.value...)
	return s.shards[shardOf(hash)].apply(hash, r.from, r.to(s.placeOf(s.tail)))
}

// writePages makes the recent pages up to end durable.
func (s *Store) writePages(end uint64) error {
	for page := s.written.Load(); page < end; {
		count := min(end-page, direct.Chunk/direct.Page, recentPages-page%recentPages, s.filePages-page%s.filePages)
		if _, err := s.file.WriteAt(s.recent[page%recentPages*direct.Page:][:count*direct.Page], int64(s.placeOf(page))*direct.Page); err != nil {
			return err
		}
		page += count
	}
	s.written.Store(end)
	return unix.Fdatasync(s.fd)
}

// appendRecords appends the records of a written page, which are valid until the window moves.
func (s *Store) appendRecords(records []record, window *direct.Window, page uint64) ([]record, error) {
	b, err := window.From(s.file, int64(s.placeOf(page))*direct.Page, direct.Chunk)
	if err != nil {
		return nil, err
	}
	list, err := direct.Content(b)
	for len(list) > 0 {
		var r record
		r, list = cutRecord(list)
		records = append(records, r)
	}
	return records, err
}

// current returns those of a page's records that the index points to.
func (s *Store) current(records []record, page uint64) []record {
	var scratch [4]place
	kept := records[:0]
	for _, r := range records {
		hash := kv.Hash(r.key)
		if len(r.value) > 0 && slices.Contains(s.shards[shardOf(hash)].appendPlaces(scratch[:0], hash), s.placeOf(page)) {
			kept = append(slices.DeleteFunc(kept, func(older record) bool { return bytes.Equal(older.key, r.key) }), r)
		}
	}
	return kept
}

// clean moves the current rows of the oldest page to the tail.
func (s *Store) clean() (err error) {
	if s.records, err = s.appendRecords(s.records[:0], &s.window, s.head); err != nil {
		return err
	}
	for _, r := range s.current(s.records, s.head) {
		r.from = s.placeOf(s.head)
		if err := s.append(r, kv.Hash(r.key)); err != nil {
			return err
		}
	}
	s.head++
	return nil
}
