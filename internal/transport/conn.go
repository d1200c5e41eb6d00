package transport

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
)

const (
	lengthSize = 4 // a frame is a big-endian length and that many bytes
	// A connection whose other side leaves this much unread is closed, so it cannot hold memory.
	maxUnsentBytes = 64 << 20
	// Unsent frames gather in chunks of about this size, so a long queue is never copied to grow.
	chunkBytes = 64 << 10
	// A chunk that a frame has stretched past this is not used again.
	keptChunkBytes = 1 << 20
)

// ErrFrameTooLarge is returned for a frame over the limit. Its bytes are left unread.
var ErrFrameTooLarge = errors.New("frame too large")

type chunk struct{ frames []byte }

// spareChunks serves all connections, so that thousands of quiet ones hold no buffers.
var spareChunks = sync.Pool{New: func() any { return new(chunk) }}

// Conn sends and receives frames. Any goroutine may send; one at a time may read.
type Conn struct {
	conn     net.Conn
	reader   *bufio.Reader
	maxFrame int

	mu      sync.Mutex
	changed sync.Cond // unsent or closed has changed
	chunks  []*chunk  // that the writer has yet to take
	spare   []*chunk  // an empty list, to use again
	unsent  int       // bytes, in those and in the ones that it has taken
	writing bool      // a goroutine is at work on them; an idle connection has none, for the collector to scan
	closed  bool
}

// NewConn takes over conn. It reads frames of at most maxFrame bytes.
func NewConn(conn net.Conn, maxFrame int) *Conn {
	c := &Conn{conn: conn, reader: bufio.NewReaderSize(conn, 8<<10), maxFrame: maxFrame}
	c.changed.L = &c.mu
	return c
}

// ReadFrame waits for the next frame, which is the caller's to keep.
func (c *Conn) ReadFrame() ([]byte, error) {
	prefix, err := c.reader.Peek(lengthSize)
	if err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(prefix))
	if size > int64(c.maxFrame) {
		return nil, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrFrameTooLarge, size, c.maxFrame)
	}
	_, _ = c.reader.Discard(lengthSize)
	frame := make([]byte, size)
	_, err = io.ReadFull(c.reader, frame)
	return frame, err
}

// Drain discards input until the connection ends.
func (c *Conn) Drain() { _, _ = io.Copy(io.Discard, c.reader) }

// Buffered tells whether ReadFrame would return without waiting.
func (c *Conn) Buffered() bool {
	have := c.reader.Buffered() - lengthSize
	if have < 0 {
		return false
	}
	prefix, _ := c.reader.Peek(lengthSize)
	return int64(binary.BigEndian.Uint32(prefix)) <= int64(have)
}

// Send queues the frame that build appends to its argument, and reports whether the connection is
// still open. It never waits for the network. Frames queued meanwhile leave in one write. build runs
// under the connection's lock, so it also orders whatever state it touches.
func (c *Conn) Send(build func(buffer []byte) []byte) bool {
	c.mu.Lock()
	if c.closed {
		c.mu.Unlock()
		return false
	}
	if len(c.chunks) == 0 || len(c.chunks[len(c.chunks)-1].frames) >= chunkBytes {
		c.chunks = append(c.chunks, spareChunks.Get().(*chunk))
	}
	last := c.chunks[len(c.chunks)-1]
	start := len(last.frames)
	last.frames = build(append(last.frames, 0, 0, 0, 0))
	binary.BigEndian.PutUint32(last.frames[start:], uint32(len(last.frames)-start-lengthSize))
	c.unsent += len(last.frames) - start
	full, idle := c.unsent > maxUnsentBytes, !c.writing
	c.writing = true
	c.mu.Unlock()
	if full {
		_ = c.Close()
	} else if idle {
		go c.write()
	}
	return !full
}

// AwaitRoom waits until at most limit bytes are unsent, and reports whether the connection is open.
func (c *Conn) AwaitRoom(limit int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for !c.closed && c.unsent > limit {
		c.changed.Wait()
	}
	return !c.closed
}

func (c *Conn) write() {
	for taken := c.exchange(nil, 0); len(taken) > 0; {
		written := 0
		for _, next := range taken {
			if _, err := c.conn.Write(next.frames); err != nil {
				_ = c.Close()
				return
			}
			written += len(next.frames)
			if next.frames = next.frames[:0]; cap(next.frames) <= keptChunkBytes {
				spareChunks.Put(next)
			}
		}
		taken = c.exchange(taken, written)
	}
}

// exchange takes back the chunks that are written, and returns the next. With none, the writer must end.
func (c *Conn) exchange(done []*chunk, written int) (taken []*chunk) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if done != nil {
		clear(done)
		c.spare, c.unsent = done[:0], c.unsent-written
		c.changed.Broadcast()
	}
	if c.writing = len(c.chunks) > 0; c.writing {
		taken, c.chunks, c.spare = c.chunks, c.spare, nil
	}
	return taken
}

// Close drops the connection at once, with any unsent frames, and ends a waiting ReadFrame.
func (c *Conn) Close() error {
	c.mu.Lock()
	c.closed, c.chunks = true, nil
	c.mu.Unlock()
	c.changed.Broadcast()
	if secured, ok := c.conn.(*tls.Conn); ok {
		return secured.NetConn().Close() // TLS's own goodbye could wait on a stalled peer
	}
	return c.conn.Close()
}
