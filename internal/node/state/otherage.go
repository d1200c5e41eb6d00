package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

var errOtherAge = errors.New("the copy is of another size")

// OfOtherAge lets a copy from an earlier or a later time stand in where no copy of a size has a row. That is right for the
// rows that have not changed in between. It gives one row at a time, so that a true copy goes on as soon as it can.
func OfOtherAge(c Copy, size uint64) Copy { return &otherAge{rows: c, size: size} }

type otherAge struct {
	rows Copy
	size uint64
	next *Row // that the last call of Rows has found, or nil
}

func (c *otherAge) Rows(rest KeyRange, last []byte, visit func(key, value []byte) error) error {
	c.next = nil
	_ = c.rows.Rows(rest, last, func(key, value []byte) error { // Remains deals with a failure.
		if IsExportHead(key) {
			if since, _ := binary.Uvarint(value); since < c.size {
				return visit(key, value)
			}
		} else if recordedPosition(key, value) < c.size {
			c.next = &Row{Key: bytes.Clone(key), Value: bytes.Clone(value)}
			return errOtherAge
		}
		return nil
	})
	return errOtherAge
}

func (c *otherAge) Remains(rest KeyRange) (Remains, error) {
	if c.next != nil {
		return Remains{End: slices.Concat(c.next.Key, []byte{0}), rows: map[string]remain{string(c.next.Key): {value: c.next.Value}}}, nil
	}
	left, err := c.rows.Remains(rest)
	rows := map[string]remain{}
	for key, row := range left.rows {
		if recordedPosition([]byte(key), row.value) < c.size {
			rows[key] = remain{value: row.value}
		}
	}
	return Remains{End: left.End, rows: rows}, err
}
