package braid

import (
	"bytes"
	"encoding/binary"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/wake"
)

// noDelay is a report's delay if nothing has come since the last.
const noDelay = 10 * 365 * 24 * time.Hour

// receiver is what the readers of the strands share.
type receiver struct {
	mu         sync.Mutex
	assemblers [Lanes]assembler
	inboxes    [Lanes]inbox
	echo       time.Duration
	delay      time.Duration
	fullDelay  time.Duration
	received   uint64
	datagrams  arrivalLog
	newest     report
	pulse      pulseBox
}

// An inbox holds the bytes of a lane that are in order, until its handler takes them. They are copied out of their
// pieces, since a piece of one byte could keep a whole packet in memory.
type inbox struct {
	bytes    []byte
	passed   uint64 // bytes
	passedAt time.Duration
	consumed atomic.Uint64
	filled   wake.Signal
}

// receive takes a packet, which had header bytes before it on the wire.
func (b *Braid) receive(packet []byte, header int) error {
	if packet[0] == ballastKind {
		return nil
	}
	if packet[0] >= mailedReportKind {
		return b.receiveReport(packet, header)
	}
	s, err := parseShard(packet)
	if err != nil {
		return err
	}
	s.body = bytes.Clone(s.body)
	b.in.mu.Lock()
	defer b.in.mu.Unlock()
	now := b.now()
	b.in.note(now, s.stamp, len(packet), header)
	b.tell()
	box := &b.in.inboxes[s.lane]
	if box.passed-box.consumed.Load() > 2*windowBytes {
		return errOverrun
	}
	return b.in.assemblers[s.lane].add(s, func(piece []byte) {
		box.bytes, box.passed, box.passedAt = append(box.bytes, piece...), box.passed+uint64(len(piece)), now
		box.filled.Raise()
	})
}

func (b *Braid) receiveReport(packet []byte, header int) error {
	r, err := parseReport(packet)
	if err != nil {
		return err
	}
	b.in.mu.Lock()
	defer b.in.mu.Unlock()
	b.in.note(b.now(), r.stamp, len(packet), header)
	if r.stamp > b.in.newest.stamp {
		b.in.newest = r
		b.in.takePulse(b.now(), r.pulse)
		b.reported.Store(&r)
		b.work.Raise()
	}
	return nil
}

func (r *receiver) note(now, stamp time.Duration, size, header int) {
	r.received += uint64(lengthSize + size + header)
	if stamp >= r.echo { // one that has been overtaken has waited for TCP, and not in the path's queue
		r.delay, r.echo = min(r.delay, now-stamp), stamp
		if size > pieceBytes && (r.fullDelay == 0 || now-stamp < r.fullDelay) {
			r.fullDelay = now - stamp
		}
	}
}

// tell sees to it that the other side gets a report soon.
func (b *Braid) tell() {
	if !b.news.Load() && !b.news.Swap(true) {
		b.work.Raise()
	}
}

func (b *Braid) report() report {
	b.in.mu.Lock()
	defer b.in.mu.Unlock()
	r := report{echo: b.in.echo, delay: b.in.delay, fullDelay: b.in.fullDelay, received: b.in.received, datagrams: b.in.datagrams.report()}
	for lane := range r.lanes {
		r.lanes[lane] = b.in.assemblers[lane].progress(b.in.inboxes[lane].consumed.Load())
	}
	b.in.delay, b.in.fullDelay = noDelay, 0
	b.news.Store(false)
	return r
}

// Deliver hands one lane's frames to handle, in order, until the braid closes. An error closes it.
// The frames are the handler's to keep. While it is slow, only its own lane waits.
func (b *Braid) Deliver(lane, maxFrame int, handle func(frame []byte) error) {
	var stream io.Reader = &laneReader{braid: b, box: &b.in.inboxes[lane]}
	if b.segmented(lane) {
		stream = &segmentReader{in: stream}
	}
	var length [frameLengthSize]byte
	for b.ctx.Err() == nil {
		if _, err := io.ReadFull(stream, length[:]); err != nil {
			b.fail(err)
			return
		}
		size := int64(binary.BigEndian.Uint32(length[:]))
		if size > int64(maxFrame) {
			b.fail(transport.ErrFrameTooLarge)
			return
		}
		frame := make([]byte, size)
		if _, err := io.ReadFull(stream, frame); err != nil {
			b.fail(err)
			return
		}
		if err := handle(frame); err != nil {
			b.fail(err)
		}
	}
}

// laneReader reads an inbox as a stream.
type laneReader struct {
	braid *Braid
	box   *inbox
	bytes []byte // taken from the inbox
	at    int
}

func (r *laneReader) Read(p []byte) (int, error) {
	for r.at == len(r.bytes) {
		if cap(r.bytes) > 2*maxRoom {
			r.bytes, r.at = nil, 0
		}
		select {
		case <-r.box.filled:
		case <-r.braid.ctx.Done():
			return 0, io.EOF
		}
		r.braid.in.mu.Lock()
		r.bytes, r.box.bytes, r.at = r.box.bytes, r.bytes[:0], 0
		r.braid.in.mu.Unlock()
	}
	n := copy(p, r.bytes[r.at:])
	r.at += n
	r.box.consumed.Add(uint64(n))
	return n, nil
}
