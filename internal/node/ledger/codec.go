package ledger

import (
	"encoding/binary"
	"math"

	"tidewater.example/tidewater/entry"
)

// format is the version tag of the log and of the roots. Version 1 means CRC-32C and SHA-256.
const format = 1

// littleEndian is the byte order of numbers with a fixed width.
var littleEndian = binary.LittleEndian

func appendEntries(b []byte, entries [][]byte) []byte {
	b = entry.AppendUint(b, uint64(len(entries)))
	for _, data := range entries {
		b = entry.AppendBytes(b, data)
	}
	return b
}

func readEntries(r *entry.Reader) [][]byte {
	entries := make([][]byte, r.Count(math.MaxInt32))
	for i := range entries {
		entries[i] = r.Bytes(entry.MaxSize)
	}
	return entries
}

func appendOptional(b []byte, c *entry.Certificate) []byte {
	if b = entry.AppendBool(b, c != nil); c != nil {
		b = c.Append(b)
	}
	return b
}

func readOptional(r *entry.Reader) *entry.Certificate {
	if !r.Bool() {
		return nil
	}
	return r.Certificate()
}

func (m marks) append(b []byte) []byte {
	b = entry.AppendBytes(entry.AppendUint(b, m.term), m.votedFor)
	return entry.AppendBool(entry.AppendUint(entry.AppendUint(b, m.stamp.Start), m.stamp.Sync), m.damaged)
}

func readMarks(r *entry.Reader) (m marks) {
	m.term, m.votedFor = r.Uint(), string(r.Bytes(entry.MaxNameLength))
	m.stamp.Start, m.stamp.Sync, m.damaged = r.Uint(), r.Uint(), r.Bool()
	return m
}
