package network

import (
	"crypto/tls"
	"slices"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/transport"
)

// A node has nothing to say until it has the whole of a request, and a ping waits behind that. So on a narrow line
// the progress of an upload is the only sign of life.

// uplink is a connection that can tell how much of what was written to it has left.
type uplink struct {
	*tls.Conn
	written  atomic.Int64
	finished atomic.Int64 // of that, by calls of Write that have returned
	left     int64        // as of the last tick; guarded by Network.mu
}

func (u *uplink) Write(frames []byte) (n int, err error) {
	const recordBytes = 16 << 10 // TLS makes a write of each anyway
	for record := range slices.Chunk(frames, recordBytes) {
		size, err := u.Conn.Write(record)
		if n += size; err != nil {
			return n, err
		}
		u.written.Add(int64(size))
	}
	u.finished.Add(int64(n))
	return n, nil
}

// Close does without TLS's goodbye, which could wait on a stalled node.
func (u *uplink) Close() error { return u.NetConn().Close() }

// An upload is how many bytes have left in a tick, and how many still wait.
type upload struct{ moved, waiting int64 }

// measure runs once a tick. unsent counts the bytes whose Write has yet to return, or to begin.
func (u *uplink) measure(unsent int) upload {
	queued, before := u.finished.Load()+int64(unsent), u.left
	if written := u.written.Load(); written > u.left {
		u.left = max(u.left, written-int64(transport.Unacknowledged(u.NetConn())))
	}
	return upload{moved: u.left - before, waiting: max(0, queued-u.left)}
}

// lineWatch finds out whether calls wait for the client's own line, and not for their node.
type lineWatch struct {
	ahead int64 // what is left of the bytes that waited
	since time.Duration
}

// slow runs once a tick, and tells whether bytes are moving that should have arrived by now.
func (w *lineWatch) slow(u upload, roundTrip time.Duration) bool {
	w.ahead, w.since = min(w.ahead-u.moved, u.waiting), w.since+tick
	late := w.since > roundTrip+2*tick
	if w.ahead <= 0 {
		*w = lineWatch{ahead: u.waiting}
	}
	return late && u.moved > 0
}
