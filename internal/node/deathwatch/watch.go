// Package deathwatch hangs up a process's connections as soon as it dies.
//
// Linux frees a dead process's memory before it closes its sockets, and that takes about 200 ms for each
// gigabyte. Meanwhile peers cannot tell a dead node from one that has stalled. So a small second process, the
// watcher, holds a copy of each socket, and shuts them all down at the first sign of the death. It reads and
// writes nothing on them, and a node works without it.
package deathwatch

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// stuckAfter is how long a watcher may leave its messages unread before it is ended.
const stuckAfter = 250 * time.Millisecond

// Watch is a process's end of its watcher. It is safe for concurrent use, and a nil one does nothing.
type Watch struct {
	stop  func()
	lost  func(error)
	ended atomic.Bool

	mu      sync.Mutex
	control *net.UnixConn // each message is a number, with a socket to hold under it or none to let that go
	last    uint64
}

// Stop ends the watcher, which hangs nothing up.
func (w *Watch) Stop() {
	if w != nil {
		w.ended.Store(true)
		w.stop()
	}
}

// Hold has the watcher hold a connection until ctx ends. Only then does closing it reach the other side.
func (w *Watch) Hold(ctx context.Context, conn syscall.Conn) {
	raw, err := conn.SyscallConn()
	if w == nil || err != nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.last++
	number := w.last
	_ = raw.Control(func(fd uintptr) { w.tell(number, syscall.UnixRights(int(fd))) }) // it fails once conn is closed
	context.AfterFunc(ctx, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.tell(number, nil)
	})
}

// tell ends a watcher that does not listen, since it would keep closed connections open.
// It tries twice, since a pause of this process can use up the time of one try.
func (w *Watch) tell(number uint64, rights []byte) {
	var err error
	for range 2 {
		_ = w.control.SetWriteDeadline(time.Now().Add(stuckAfter / 2))
		if _, _, err = w.control.WriteMsgUnix(binary.NativeEndian.AppendUint64(nil, number), rights, nil); err == nil {
			return
		}
	}
	if !w.ended.Swap(true) {
		w.stop()
		w.lost(err)
	}
}

// Listener returns a listener that refuses callers as soon as the process has died.
func (w *Watch) Listener(l *net.TCPListener) net.Listener {
	if w == nil {
		return l
	}
	ctx, release := context.WithCancel(context.Background())
	w.Hold(ctx, l)
	return &heldListener{l, release}
}

type heldListener struct {
	*net.TCPListener
	release func()
}

// Close frees the port at once, though the watcher lets go a moment later.
func (l *heldListener) Close() error {
	defer l.release()
	if raw, err := l.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_RDWR) })
	}
	return l.TCPListener.Close()
}
