package proxy

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// maxHeld bounds what is read from a dial that waits at a cut. A TLS hello has under 2 KiB.
const maxHeld = 64 << 10

// end is the proxy's connection to one of the two processes.
type end struct {
	net.Conn
	input io.Reader       // all that the process sends
	there context.Context // ends when the process has closed its side
	leave context.CancelFunc
	table int64 // Network.table when it was opened
}

func (n *Network) newEnd(conn net.Conn, held []byte) *end {
	e := &end{Conn: conn, input: io.MultiReader(bytes.NewReader(held), conn), table: n.table.Load()}
	e.there, e.leave = context.WithCancel(n.ctx)
	context.AfterFunc(e.there, func() { conn.Close() })
	return e
}

func (n *Network) join(near net.Conn, way direction) {
	defer near.Close()
	held, wanted := n.hold(near, way)
	if !wanted {
		return
	}
	n.mutex.Lock()
	address := n.addresses[way.to]
	n.open[near] = way
	n.mutex.Unlock()
	defer func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.open, near)
	}()
	far, err := new(net.Dialer).DialContext(n.ctx, "tcp", address)
	if err != nil {
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) { // and not a node that is down
			n.fail(way, err)
		}
		return
	}
	caller, called := n.newEnd(near, held), n.newEnd(far, nil)
	defer caller.leave()
	defer called.leave()
	var both sync.WaitGroup
	both.Go(func() { n.carry(caller, called, way) })
	n.carry(called, caller, direction{way.to, way.from})
	both.Wait()
}

// hold keeps a new connection waiting while its direction is cut, and returns what it has sent meanwhile. One that is
// given up before the cut ends is not wanted: on a real network its first packet would never have arrived.
func (n *Network) hold(near net.Conn, way direction) (held []byte, wanted bool) {
	if cut, _, _ := n.fate(way); !cut {
		return nil, true
	}
	waiting, giveUp := context.WithCancel(n.ctx)
	defer giveUp()
	var reading sync.WaitGroup
	reading.Go(func() {
		var err error
		if held, err = io.ReadAll(io.LimitReader(near, maxHeld)); len(held) < maxHeld && !errors.Is(err, os.ErrDeadlineExceeded) {
			giveUp()
		}
	})
	n.pass(waiting, way)
	_ = near.SetReadDeadline(time.Now()) // These fail only on a connection that is closed.
	reading.Wait()
	_ = near.SetReadDeadline(time.Time{})
	return held, waiting.Err() == nil
}

// carry copies one direction, in order, and closes the receiver's end when the sender's has ended.
// What waits at a cut is dropped once its receiver has gone.
func (n *Network) carry(source, sink *end, way direction) {
	type packet struct {
		data []byte
		due  time.Time
	}
	inFlight := make(chan packet, 256)
	go func() {
		defer close(inFlight)
		buffer := make([]byte, 64<<10)
		for {
			size, err := source.input.Read(buffer)
			if err != nil {
				source.leave()
			}
			delay, passed := n.pass(sink.there, way)
			if !passed {
				return
			}
			inFlight <- packet{append([]byte(nil), buffer[:size]...), time.Now().Add(delay)}
			if err != nil {
				return
			}
		}
	}()
	for p := range inFlight {
		time.Sleep(time.Until(p.due))
		// A failed write shows as a failed read in the other direction, which ends this one too.
		if sink.table == n.table.Load() {
			_, _ = sink.Write(p.data)
		}
	}
	if sink.table == n.table.Load() {
		sink.Close()
	}
}
