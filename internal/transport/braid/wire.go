package braid

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"
)

// A strand or a datagram carries packets, each a 2-byte length and then one of:
//
//	shard:  lane, stamp, block, index, data, parity, body
//	report: reportKind, stamp, echo, delay, fullDelay, received, wanted, then for each lane: next, consumed, whole; and last the pulse
//
// Once a datagram has come, a report begins with mailedReportKind, and has crowded, newest, covered and missing before its pulse.
// A packet of ballastKind means nothing. Only a side that has sent datagrams gets any.
// A length of zero ends a datagram, whose rest is padding.
// The kind and a shard's index and counts are single bytes, whole and missing are bitmaps after their length in bytes, and the rest are varints.
const (
	reportKind       = 0xff
	mailedReportKind = 0xfe
	ballastKind      = 0xfd
	lengthSize       = 2
	// pieceBytes of a lane, with the headers of a shard, TLS, TCP and IPv6, fill a packet of 1,500 bytes.
	pieceBytes     = 1380
	maxPacketBytes = pieceBytes + 64
	maxData        = 32 // shards in a block
	maxParity      = 12
	reportedBlocks = 256
)

var errMalformed = errors.New("a malformed packet")

// A shard is a piece of a lane's bytes, or parity over the pieces of one block.
type shard struct {
	lane  int
	stamp time.Duration // when it left, by the sender's clock
	block uint64
	index int
	// data and parity count the block's shards. They are zero in a piece, which leaves before they are known.
	// Only the last piece of a bare block has data.
	data, parity int
	// body is, in a piece, a 2-byte length and that many bytes. So a rebuilt one can shed its padding.
	body []byte
}

// A report tells the other side how its packets fare.
type report struct {
	stamp     time.Duration
	echo      time.Duration // the newest stamp that has come
	delay     time.Duration // the least of arrival less stamp since the last report; it includes the clocks' offset
	fullDelay time.Duration // the same among full pieces, or zero if none has come
	received  uint64        // bytes on the wire
	wanted    uint64        // strands
	lanes     [Lanes]progress
	crowded   uint64 // 1 if its sender has lately cut its limit
	datagrams arrivals
	pulse     string // a frame, or none
}

// progress is how far the receiver of a lane has got.
type progress struct {
	next     uint64 // the first block that it lacks
	consumed uint64 // bytes that its handler has taken
	whole    [reportedBlocks / 8]byte
}

// has tells whether a block at or after next is known to be whole.
func (p *progress) has(block uint64) bool {
	at := block - p.next
	return at < reportedBlocks && p.whole[at/8]&(1<<(at%8)) != 0
}

func (s *shard) append(b []byte) []byte {
	b = appendTime(append(b, byte(s.lane)), s.stamp)
	b = append(binary.AppendUvarint(b, s.block), byte(s.index), byte(s.data), byte(s.parity))
	return append(b, s.body...)
}

func (r *report) append(b []byte) []byte {
	kind := byte(reportKind)
	if r.datagrams.newest > 0 {
		kind = mailedReportKind
	}
	b = append(b, kind)
	for _, t := range []time.Duration{r.stamp, r.echo, r.delay, r.fullDelay} {
		b = appendTime(b, t)
	}
	b = binary.AppendUvarint(binary.AppendUvarint(b, r.received), r.wanted)
	for _, p := range r.lanes {
		whole := bytes.TrimRight(p.whole[:], "\x00")
		b = append(append(binary.AppendUvarint(binary.AppendUvarint(b, p.next), p.consumed), byte(len(whole))), whole...)
	}
	if d := r.datagrams; kind == mailedReportKind {
		b = binary.AppendUvarint(b, r.crowded)
		b = binary.AppendUvarint(binary.AppendUvarint(b, d.newest), d.covered)
		b = append(binary.AppendUvarint(b, uint64(len(d.missing))), d.missing...)
	}
	return append(b, r.pulse...)
}

func appendTime(b []byte, t time.Duration) []byte { return binary.AppendVarint(b, t.Microseconds()) }

// parseShard returns a shard whose body is part of packet.
func parseShard(packet []byte) (shard, error) {
	f := fields{rest: packet}
	s := shard{lane: f.small(), stamp: f.time(), block: f.number(), index: f.small(), data: f.small(), parity: f.small()}
	s.body = f.rest
	if f.short || s.lane >= Lanes || len(s.body) <= lengthSize || len(s.body) > lengthSize+pieceBytes {
		return s, errMalformed
	}
	piece := (s.data == 0 || s.data == s.index+1) && s.parity == 0 && s.index < maxData && int(binary.BigEndian.Uint16(s.body)) == len(s.body)-lengthSize
	parity := s.data > 0 && s.data <= maxData && s.parity <= maxParity && s.index >= s.data && s.index < s.data+s.parity
	if !piece && !parity {
		return s, errMalformed
	}
	return s, nil
}

func parseReport(packet []byte) (report, error) {
	f := fields{rest: packet}
	kind := f.small()
	r := report{stamp: f.time(), echo: f.time(), delay: f.time(), fullDelay: f.time(), received: f.number(), wanted: f.number()}
	for i := range r.lanes {
		p := &r.lanes[i]
		p.next, p.consumed = f.number(), f.number()
		if size := f.small(); size > 0 {
			copy(p.whole[:], f.take(size))
		}
	}
	if kind == mailedReportKind {
		r.crowded, r.datagrams = f.number(), arrivals{newest: f.number(), covered: f.number()}
		if size := f.number(); size > 0 {
			r.datagrams.missing = string(f.take(int(min(size, maxPacketBytes))))
		}
	}
	if r.pulse = string(f.rest); f.short || len(r.pulse) > maxPulseBytes || kind != reportKind && r.datagrams.newest == 0 {
		return r, errMalformed
	}
	return r, nil
}

// fields reads a packet. Past its end they are zero, and short is set.
type fields struct {
	rest  []byte
	short bool
}

func (f *fields) take(n int) (taken []byte) {
	if n <= 0 || n > len(f.rest) {
		f.short = true
		return []byte{0}
	}
	taken, f.rest = f.rest[:n], f.rest[n:]
	return taken
}

func (f *fields) small() int { return int(f.take(1)[0]) }

func (f *fields) number() uint64 {
	value, n := binary.Uvarint(f.rest)
	f.take(n)
	return value
}

func (f *fields) time() time.Duration {
	const century = 100 * 365 * 24 * 3600e6 // in microseconds
	value, n := binary.Varint(f.rest)
	f.take(n)
	return time.Duration(max(-century, min(value, century))) * time.Microsecond
}
