package trade

import (
	"encoding/binary"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
)

// A bystander holds a bill, has its title or has been offered it, when an event that does not name it touches the bill. The event belongs in
// its feed, but neither the entry nor a later state of the bill shows that. So from version 3 such an event leaves a
// row with its bystanders' names, under its position. For earlier events a Witness works them out.

// BystandersKey returns the key of the row that names the bystanders of a write, or nil if it can have none.
func BystandersKey(position uint64, w entry.Write) []byte {
	firstIssue := w.Op == OpIssueBill && w.Version == 0
	if ops[w.Op].parties&thoseOfBills != 0 && !firstIssue {
		return bystandersKey(position)
	}
	return nil
}

func bystandersKey(position uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), rules.BystandersPrefix), position)
}

// EachBystander visits the bystanders of the write at a position. get reads a row from any state that includes the write.
func EachBystander(position uint64, w entry.Write, get func(key []byte) ([]byte, error), visit func(member string)) error {
	key := BystandersKey(position, w)
	if key == nil {
		return nil
	}
	row, err := get(key)
	if err != nil {
		return err
	}
	return EachBystanderIn(row, visit)
}

// BystandersRange returns the keys between which the bystanders of some positions lie. Both ranges leave out their end.
func BystandersRange(first, end uint64) (startKey, endKey []byte) {
	return bystandersKey(first), bystandersKey(end)
}

// EachBystanderIn visits the members that a row of bystanders names.
func EachBystanderIn(row []byte, visit func(member string)) error {
	r := entry.NewReader(row)
	for r.Len() > 0 && r.Err() == nil {
		eachNamed(visit, r.Name())
	}
	return r.Finish("bystanders' row")
}

// noteBystander takes a member that has a part in a bill before the write changes it.
func (s *step) noteBystander(member string) {
	if member == "" || member == s.Member || !s.has(governance.RecordedBystanders) {
		return
	}
	named := false
	s.event.eachMentioned(func(name string) { named = named || name == member })
	for r := entry.NewReader(s.bystanders); !named && r.Len() > 0; {
		named = r.Text(entry.MaxNameLength) == member
	}
	if named {
		return
	}
	if s.concern(member); s.bystanders == nil {
		s.bystanders = s.sketcher.Room(1 + entry.MaxNameLength)
	}
	s.bystanders = entry.AppendBytes(s.bystanders, member)
}

var bystandersPrefix = []byte{rules.BystandersPrefix}

func (s *step) saveBystanders() {
	if s.bystanders != nil {
		row := s.sketcher.Put(bystandersPrefix, len(s.bystanders))
		row.New, row.AtPosition = true, true
		row.Append(s.bystanders)
	}
}
