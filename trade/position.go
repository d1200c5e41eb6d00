package trade

import (
	"encoding/binary"

	"tidewater.example/tidewater/rules"
)

// RecordedPosition returns the position of an entry that a row records: the latest event of a bill, credit, record or instruction,
// the presentation of a drawing, the last event on a page of a history, or the event whose bystanders it names. The state
// digest depends on it. It is 0 for a row of another package, and for a malformed one.
func RecordedPosition(key, value []byte) uint64 {
	if len(key) == 0 {
		return 0
	}
	switch key[0] {
	case rules.BillPrefix, rules.CreditPrefix, rules.RecordPrefix, rules.InstructionPrefix:
		if history, err := DecodeHistory(Kind(key[0]), value); err == nil {
			return history.ChangedAt
		}
	case rules.DrawingPrefix:
		if drawing, err := DecodeDrawing("", "", value); err == nil {
			return drawing.PresentedAt
		}
	case rules.HistoryPrefix:
		if marks, err := DecodePage(value); err == nil {
			return marks[len(marks)-1].Position
		}
	case rules.BystandersPrefix:
		if len(key) == 1+8 {
			return binary.BigEndian.Uint64(key[1:])
		}
	}
	return 0
}
