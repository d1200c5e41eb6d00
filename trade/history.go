package trade

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
)

// PageEvents is how many events a page of a history holds. Few bills ever fill one.
const PageEvents = 16

// History is the part of a document's row that says where its events are. The latest 1 to PageEvents
// positions are in the row itself, so that a write reads one row and writes one. Older ones are in
// page rows, which never change.
type History struct {
	Version   uint64 `json:"version"`    // what the next versioned write must name
	Events    uint64 `json:"events"`     // how many there have been, versioned or not
	ChangedAt uint64 `json:"changed_at"` // the position of the latest
	// recent holds a varint for each event: its distance from the one before (from 0 for the first),
	// doubled, plus one if it used up a version.
	recent []byte
}

// Mark is one event's place in a history.
type Mark struct {
	Position uint64
	Version  uint64 // the document's, after the event
}

// Pages returns how many page rows the history has.
func (h *History) Pages() uint64 { return (max(h.Events, 1) - 1) / PageEvents }

// Recent returns the events that come after the last page.
func (h *History) Recent() []Mark {
	marks, _ := readMarks(h.recent, h.recentVersion())
	return marks
}

// recentVersion returns the document's version before the recent events.
func (h *History) recentVersion() uint64 {
	version := h.Version
	for r := entry.NewReader(h.recent); r.Len() > 0; {
		version -= r.Uint() & 1
	}
	return version
}

// DecodePage decodes a page row: the version before its events, then those as in History.recent.
func DecodePage(value []byte) ([]Mark, error) {
	r := entry.NewReader(value)
	version, events := r.Uint(), r.Rest()
	marks, err := readMarks(events, version)
	if failOn(&r, err); len(marks) != PageEvents {
		r.Failf("it has %d events", len(marks))
	}
	return marks, r.Finish("history page")
}

func readMarks(events []byte, version uint64) ([]Mark, error) {
	marks := make([]Mark, 0, PageEvents)
	mark := Mark{Version: version}
	r := entry.NewReader(events)
	for r.Len() > 0 {
		n := r.Uint()
		mark = Mark{Position: mark.Position + n>>1, Version: mark.Version + n&1}
		marks = append(marks, mark)
	}
	return marks, r.Err()
}

// readHistory reads the end of a document's row.
func readHistory(r *entry.Reader) History {
	return History{Version: r.Uint(), Events: r.Uint(), ChangedAt: r.Uint(), recent: r.Rest()}
}

// beginRow starts the change of a document's row, which is fields of about this size and then its history.
func (s *step) beginRow(key []byte, size int, h *History) *rules.Change {
	return s.sketcher.Put(key, size+len(h.recent)+2*binary.MaxVarintLen64)
}

// endRow appends the history, with this write added.
func (s *step) endRow(row *rules.Change, h *History, versioned bool) {
	key, recent, previous := row.Key, h.recent, h.ChangedAt
	fullPage := h.Events > 0 && h.Events%PageEvents == 0
	if fullPage {
		recent, previous = nil, 0
	}
	var used uint64
	if versioned {
		used = 1
	}
	row.AppendUint(h.Version + used)
	row.AppendUint(h.Events + 1)
	row.AppendPosition()
	row.Append(recent)
	row.AppendBlank(2, used-2*previous)
	if fullPage {
		page := s.sketcher.Put(appendPageKey(s.sketcher.Room(len(key)+pageKeyExtra), key, h.Pages()), binary.MaxVarintLen64+len(h.recent))
		page.New = true
		page.AppendUint(h.recentVersion())
		page.Append(h.recent)
	}
}

// positionOf returns the position of the event that built on a version below h.Version. It reads a
// number of pages that is logarithmic in the history's length.
func (s *step) positionOf(key []byte, h *History, version uint64) uint64 {
	marks := h.Recent()
	if version < h.recentVersion() {
		marks = s.page(key, sort.Search(int(h.Pages()), func(number int) bool { return s.page(key, number)[PageEvents-1].Version > version }))
	}
	for _, mark := range marks {
		if mark.Version > version {
			return mark.Position
		}
	}
	panic(fmt.Sprintf("the history of row %q lacks version %d", key, version))
}

// hasEventAt tells whether the entry at a position is in a document's history. It reads as few pages as positionOf.
func (s *step) hasEventAt(kind Kind, id string, position uint64) bool {
	key := s.key(kind, id)
	row := s.rows.Get(key)
	if row == nil {
		return false
	}
	h, err := DecodeHistory(kind, row)
	mustDecode(key, err)
	marks := h.Recent()
	if number := sort.Search(int(h.Pages()), func(number int) bool { return s.page(key, number)[PageEvents-1].Position >= position }); number < int(h.Pages()) {
		marks = s.page(key, number)
	}
	return slices.ContainsFunc(marks, func(m Mark) bool { return m.Position == position })
}

func (s *step) page(key []byte, number int) []Mark {
	pageKey := PageKey(key, uint64(number))
	marks, err := DecodePage(s.rows.Get(pageKey))
	mustDecode(pageKey, err)
	return marks
}

// earlier is the answer to a write whose version has been used.
func (s *step) earlier(key []byte, h *History, present string) error {
	return rules.Earlier{Position: s.positionOf(key, h, s.write.Version), Present: present}
}

// DecodeHistory returns the history in the row of a bill, credit, record or instruction.
func DecodeHistory(kind Kind, value []byte) (History, error) {
	switch kind {
	case KindBill:
		b, err := DecodeBill("", value)
		return b.History, err
	case KindCredit:
		c, err := DecodeCredit("", value)
		return c.History, err
	case KindInstruction:
		in, err := DecodeInstruction("", value)
		return in.History, err
	}
	r, err := DecodeRecord("", value)
	return r.History, err
}
