package book

import (
	"encoding/binary"

	"github.com/ncruces/go-sqlite3"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// No index finds a part of a number, so a search reads a short line of every document. SQLite would take over half a second
// to filter and count a million rows. So lines are stored in blocks, and Go reads them.

// blockLines fills most of a page with usual numbers. It is also the bits of one word, which marks a customer's lines.
const blockLines = 64

// line is stored as its kind, its state, its date in 8 bytes, the length of its number in one, and the number.
type line struct {
	kind    trade.Kind
	state   byte
	entered entry.Time
	number  []byte
}

const lineHead = 11

type numberedLine struct {
	index int
	line
}

// Documents have serial numbers from 1, in order of their first events.
func placeOf(serial int64) (block int64, index int) {
	return (serial - 1) / blockLines, int((serial - 1) % blockLines)
}

func serialAt(block int64, index int) int64 { return block*blockLines + int64(index) + 1 }

// parseLines appends a block's lines, which share its memory.
func (t *txn) parseLines(lines []line, block []byte) []line {
	for len(block) > 0 {
		if len(block) < lineHead || len(block) < lineHead+int(block[lineHead-1]) || len(lines) == blockLines {
			t.garbled()
			break
		}
		end := lineHead + int(block[lineHead-1])
		lines = append(lines, line{trade.Kind(block[0]), block[1], entry.Time(binary.LittleEndian.Uint64(block[2:])), block[lineHead:end]})
		block = block[end:]
	}
	return lines
}

// changeBlock replaces some lines, which keep their dates, and appends the new ones.
func (t *txn) changeBlock(number int64, changes []numberedLine) {
	var lines []line
	t.each(func(s *sqlite3.Stmt) { lines = t.parseLines(nil, s.ColumnBlob(0, nil)) }, "SELECT lines FROM blocks WHERE number = ?", number)
	for _, c := range changes {
		switch {
		case c.index < len(lines):
			c.entered = lines[c.index].entered
			lines[c.index] = c.line
		case c.index == len(lines):
			lines = append(lines, c.line)
		default:
			t.garbled()
		}
	}
	var block []byte
	for _, l := range lines {
		block = binary.LittleEndian.AppendUint64(append(block, byte(l.kind), l.state), uint64(l.entered))
		block = append(append(block, byte(len(l.number))), l.number...) // an id has at most entry.MaxDocumentLength bytes
	}
	t.exec("INSERT OR REPLACE INTO blocks VALUES (?, ?)", number, block)
}
