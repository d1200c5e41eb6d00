package join

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"tidewater.example/tidewater/entry"
)

// silenceLimit is how long the other side may stay silent before the work goes elsewhere.
const silenceLimit = 5 * time.Second

// errRefused means that a source is well, but lacks what it was asked for.
var errRefused = errors.New("refused")

// link is one bulk connection, on which no read or write waits for ever.
type link struct {
	name    string
	conn    net.Conn
	reader  *bufio.Reader
	stop    func() bool
	broken  bool        // a read has failed
	onRead  func(n int) // may be nil
	buffer  []byte
	narrow  giveWay  // for replies
	holding *holding // what the source last said that it holds; nil until it is asked
}

func newLink(ctx context.Context, name string, conn net.Conn) *link {
	l := &link{name: name, conn: conn}
	l.reader = bufio.NewReaderSize(l, 64<<10)
	l.narrow.trips = func() (present, least time.Duration) { return tripsOf(l.socket()) }
	l.stop = context.AfterFunc(ctx, l.hangUp)
	return l
}

// socket returns the connection under the TLS one.
func (l *link) socket() net.Conn {
	if secure, ok := l.conn.(interface{ NetConn() net.Conn }); ok {
		return secure.NetConn()
	}
	return l.conn
}

// hangUp does not wait for the other side, as closing a TLS connection would.
func (l *link) hangUp() { _ = l.socket().Close() }

func (l *link) close() {
	l.stop()
	l.hangUp()
}

func (l *link) Read(b []byte) (int, error) {
	_ = l.conn.SetReadDeadline(time.Now().Add(silenceLimit)) // The read reports a closed connection.
	n, err := l.conn.Read(b)
	if l.broken = l.broken || err != nil; l.onRead != nil {
		l.onRead(n)
	}
	return n, err
}

func (l *link) Write(b []byte) (written int, err error) {
	const pieceBytes = 256 << 10 // so that a slow link is not taken for a silent one
	for written < len(b) && err == nil {
		var n int
		_ = l.conn.SetWriteDeadline(time.Now().Add(silenceLimit))
		n, err = l.conn.Write(b[written:min(len(b), written+pieceBytes)])
		written += n
	}
	return written, err
}

// frame returns the frame that build appends. It is valid until the next call.
func (l *link) frame(build func(b []byte) []byte) []byte {
	l.buffer = build(append(l.buffer[:0], 0, 0, 0, 0))
	binary.BigEndian.PutUint32(l.buffer, uint32(len(l.buffer)-4))
	return l.buffer
}

// receive returns the next frame, which is the caller's to keep.
func (l *link) receive(limit uint32) ([]byte, error) {
	var length uint32
	if err := binary.Read(l.reader, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	if length > limit {
		return nil, fmt.Errorf("a bulk frame has %d bytes; the limit is %d", length, limit)
	}
	frame := make([]byte, length)
	_, err := io.ReadFull(l.reader, frame)
	return frame, err
}

// ask sends a request, and reads its reply with read.
func ask[T any](l *link, q request, read func(*entry.Reader) T) (reply T, err error) {
	if _, err := l.Write(l.frame(q.append)); err != nil {
		return reply, err
	}
	return nextReply(l, read)
}

// nextReply reads a reply with read.
func nextReply[T any](l *link, read func(*entry.Reader) T) (reply T, err error) {
	frame, err := l.receive(maxReplyBytes)
	if err != nil {
		return reply, err
	}
	r := entry.NewReader(frame)
	if refused := r.Bool(); refused {
		return reply, fmt.Errorf("%w: %.200q", errRefused, r.Rest())
	}
	reply = read(&r)
	return reply, r.Finish("bulk reply")
}
