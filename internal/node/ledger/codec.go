package ledger

import (
	"encoding/binary"
	"math"

	"tidewater.example/tidewater/entry"
)

// These are the formats of the ledger's own files; package pack has the archive's. A number in brackets is a fixed
// width in bytes, and the rest is encoded as entries are. Each of the hashes follows its subtree's level and index.
//
//	log block  version (1), frame sequence (8), index (4), count (4), payload, checksum (4); 4,096 bytes in all
//	frame      previous frame, term, vote, stamp, flags, optional certificate, first position, entries
//	base       version (1), length (4), generation, first frame needed, last frame synced, term, vote, stamp,
//	           flags, optional certificate, the last bundle so far with the tree's edge before it, holes,
//	           hashes, checksum (4)
//	roots      version (1), hashes, checksum (4)
//	remote     version (1), the bucket's address, and for each remote pack its segment's number and hash, the hash
//	           in its name, its size, and whether a read of it has failed; checksum (4)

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

// The flags of a hardState. The time that was heard follows its flag, which no release before 0.6.0 can read.
const (
	flagDamaged = 1 << iota
	flagHeard
)

func (m hardState) append(b []byte) []byte {
	b = entry.AppendBytes(entry.AppendUint(b, m.term), m.votedFor)
	b = entry.AppendBool(entry.AppendUint(entry.AppendUint(b, m.stamp.Start), m.stamp.Sync), m.damaged)
	if m.heard != 0 {
		b[len(b)-1] |= flagHeard
		b = entry.AppendTime(b, m.heard)
	}
	return b
}

func readHardState(r *entry.Reader) (m hardState) {
	m.term, m.votedFor = r.Uint(), string(r.Bytes(entry.MaxNameLength))
	m.stamp.Start, m.stamp.Sync = r.Uint(), r.Uint()
	flags := r.Below((flagDamaged | flagHeard) + 1)
	if m.damaged = flags&flagDamaged != 0; flags&flagHeard != 0 {
		if m.heard = r.Time(); m.heard == 0 {
			r.Failf("the time that was heard is 0")
		}
	}
	return m
}
