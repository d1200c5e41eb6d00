package trade

import (
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
)

// Record is the latest value under a key, which every member can read.
type Record struct {
	Key     string `json:"key"`
	Value   []byte `json:"value"`
	Creator string `json:"creator"`
	Shared  bool   `json:"shared"` // any member may write it
	History
}

// DecodeRecord decodes a record's row. The result shares memory with value.
func DecodeRecord(key string, value []byte) (Record, error) {
	r := entry.NewReader(value)
	record := Record{Key: key, Creator: r.Name(), Shared: r.Bool(), Value: r.Bytes(MaxValueSize), History: readHistory(&r)}
	return record, r.Finish("record row")
}

// Summary gives the record's present state in words.
func (r *Record) Summary() string {
	sharing := "not shared"
	if r.Shared {
		sharing = "shared"
	}
	return fmt.Sprintf("record %q is at version %d, created by %s, and %s", r.Key, r.Version, r.Creator, sharing)
}

func (s *step) applyToRecord() error {
	var r Record
	key := s.key(KindRecord, s.write.Document)
	if value := s.rows.Get(key); value != nil {
		var err error
		r, err = DecodeRecord(s.write.Document, value)
		mustDecode(key, err)
	}
	if s.usedVersion(&r.History) {
		return s.earlier(key, &r.History, r.Summary())
	}
	if err := s.admit(); err != nil {
		return err
	}
	e := &s.event
	switch {
	case r.Version == 0:
		r.Creator, r.Shared = s.Member, e.Shared
	case !r.Shared && r.Creator != s.Member:
		return rules.Refuse(RuleNotCreator, "only its creator may write a record that is not shared: %s", r.Summary())
	case !r.Shared && e.Shared:
		return rules.Refuse(RuleWrongState, "a record can be shared only when it is created: %s", r.Summary())
	}
	if err := s.checkVersion(&r.History); err != nil {
		return err
	}
	var scratch [48]byte
	head := entry.AppendUint(entry.AppendBool(entry.AppendBytes(scratch[:0], r.Creator), r.Shared), uint64(len(e.Value)))
	row := s.beginRow(key, len(head)+len(e.Value), &r.History)
	row.Append(head)
	row.Append(e.Value)
	// A write by reference uses up a version too. Otherwise a compare-and-set would overlook it.
	s.endRow(row, &r.History, true)
	return nil
}
