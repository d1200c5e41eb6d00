package braid

import (
	"bufio"
	"encoding/binary"
	"errors"

	"tidewater.example/tidewater/internal/transport/poll"
)

// Fed is a connection under TLS that can take its input from a feed. One goroutine reads all such strands of a braid.
// A frame's packets come together on different strands, and would otherwise each wake a thread.
type Fed interface{ Feed() *poll.Feed }

// read takes a strand's packets until it is closed.
func (b *Braid) read(s *strand) {
	in := bufio.NewReaderSize(s.conn, lengthSize+maxPacketBytes)
	fed, ok := s.plain().(Fed)
	if !ok || s.socket == nil || b.set() == nil {
		b.readOn(in)
		return
	}
	take := func(input []byte) {
		if fed.Feed().Give(input); input == nil || !b.readOn(in) {
			s.close()
		}
	}
	take([]byte{}) // the handshake may have read ahead
	if remove, err := b.set().Add(s.socket, take); err == nil {
		defer remove()
		<-s.closed
	}
}

// startSet returns nil where there is no epoll, or no descriptor left.
func (b *Braid) startSet() *poll.Set {
	set, err := poll.NewSet(b.ctx)
	if err != nil {
		return nil
	}
	go set.Run()
	return set
}

// readOn takes packets until there are none, and tells whether more may come. A broken rule closes the braid.
func (b *Braid) readOn(in *bufio.Reader) bool {
	for {
		length, err := in.Peek(lengthSize)
		if err != nil {
			return errors.Is(err, poll.ErrNoInput)
		}
		size := lengthSize + int(binary.BigEndian.Uint16(length))
		if size == lengthSize || size > lengthSize+maxPacketBytes {
			b.fail(errMalformed)
			return false
		}
		packet, err := in.Peek(size)
		if err != nil {
			return errors.Is(err, poll.ErrNoInput)
		}
		if err := b.receive(packet[lengthSize:], headerBytes); err != nil {
			b.fail(err)
			return false
		}
		_, _ = in.Discard(size) // it has been peeked at
	}
}
