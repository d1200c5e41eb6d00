package hub

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"

	"tidewater.example/tidewater/internal/transport/poll"
)

const maxEvents = 128

// watched is an epoll set of sockets, for which a goroutine waits through Go's poller. That poller cannot be told to
// ignore a descriptor for a while, so it is given a second set, which holds only the first and can be muted.
type watched struct {
	sockets int
	gate    syscall.RawConn
}

func newWatched(ctx context.Context) (*watched, error) {
	gate, err := poll.NewEpoll(ctx)
	if err != nil {
		return nil, err
	}
	w := &watched{gate: gate}
	if w.sockets, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, fmt.Errorf("making an epoll set: %w", err)
	}
	if err := w.setGate(unix.EPOLL_CTL_ADD, unix.EPOLLIN); err != nil {
		return nil, errors.Join(err, w.close())
	}
	return w, nil
}

// close must follow every other call.
func (w *watched) close() error { return unix.Close(w.sockets) }

func (w *watched) setGate(op int, events uint32) (err error) {
	closed := w.gate.Control(func(gate uintptr) { err = unix.EpollCtl(int(gate), op, w.sockets, &unix.EpollEvent{Events: events}) })
	return errors.Join(closed, err)
}

// mute keeps events from ending await, until unmute. Neither can fail before the context has ended.
func (w *watched) mute()   { _ = w.setGate(unix.EPOLL_CTL_MOD, 0) }
func (w *watched) unmute() { _ = w.setGate(unix.EPOLL_CTL_MOD, unix.EPOLLIN) }

// add has each change of a socket reported once, under a number, until the socket is closed.
func (w *watched) add(socket *detached, number int32) error {
	event := &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: number}
	return socket.control(func(fd int) error { return unix.EpollCtl(w.sockets, unix.EPOLL_CTL_ADD, fd, event) })
}

// look fills room with events that have not been reported yet. It does not wait.
func (w *watched) look(room []unix.EpollEvent) []unix.EpollEvent {
	n, _ := unix.EpollWait(w.sockets, room, 0)
	return room[:max(n, 0)]
}

// await calls each whenever there may be events, until the context ends. each must look until it finds no more.
func (w *watched) await(each func()) {
	_ = w.gate.Read(func(uintptr) bool {
		each()
		return false
	})
}
