package transport_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"testing"

	"tidewater.example/tidewater/internal/transport"
)

// trickle is a connection that gives its bytes a few at a time, and times out before each few.
type trickle struct {
	net.Conn
	rest  []byte
	piece int
	reads int
}

func (c *trickle) Read(b []byte) (int, error) {
	if c.reads++; c.reads%2 == 1 {
		return 0, os.ErrDeadlineExceeded
	}
	if len(c.rest) == 0 {
		return 0, io.EOF
	}
	n := copy(b, c.rest[:min(c.piece, len(c.rest))])
	c.rest = c.rest[n:]
	return n, nil
}

func (*trickle) Close() error { return nil }

// FuzzFrames compares ReadFrame with a plain cut of the stream, however the bytes arrive.
func FuzzFrames(f *testing.F) {
	const limit = 300
	f.Add([]byte("\x00\x00\x00\x02hi\x00\x00\x00\x00\x00\x00\x00\x05cut"), byte(2))
	f.Add([]byte("\x00\x00\x00\x01a\x00\x00\x00\x01b\xff\xff\xff\xff"), byte(200))
	f.Fuzz(func(t *testing.T, stream []byte, piece byte) {
		source := &trickle{rest: stream, piece: int(piece) + 1}
		conn := transport.NewConn(source, limit)
		defer conn.Close()
		for {
			frame, err := conn.ReadFrame()
			if errors.Is(err, os.ErrDeadlineExceeded) {
				continue
			}
			size := int64(0)
			if len(stream) >= 4 {
				size = int64(binary.BigEndian.Uint32(stream))
			}
			whole := size <= limit && 4+size <= int64(len(stream))
			if whole != (err == nil) || size > limit != errors.Is(err, transport.ErrFrameTooLarge) {
				t.Fatalf("%x: %v", stream, err)
			}
			if !whole {
				return
			}
			if !bytes.Equal(frame, stream[4:4+size]) {
				t.Fatalf("%x gave the frame %x", stream, frame)
			}
			stream = stream[4+size:]
		}
	})
}
