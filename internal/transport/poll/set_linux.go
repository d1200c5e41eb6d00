package poll

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// turnBytes is the most that is read from a socket before the others have had their turn.
	turnBytes = 64 << 10
	maxEvents = 128
	// A socket that was closed before it was removed stays in the set, and ready, for as long as another process holds it.
	// After so many turns with nothing else, the set is looked at only every vainPause.
	mostVainTurns = 100
	vainPause     = time.Millisecond
)

// Set is an epoll set that tells one goroutine which sockets have input. That waits for the set through Go's
// own poller, so it holds no thread meanwhile.
type Set struct {
	set syscall.RawConn

	mu      sync.Mutex
	members map[int32]member // by a number of their own, since descriptors are soon used again
	lastID  int32
}

type member struct {
	socket syscall.RawConn
	take   func(input []byte)
}

// NewSet returns a set that works until ctx ends. It must be Run.
func NewSet(ctx context.Context) (*Set, error) {
	set, err := NewEpoll(ctx)
	if err != nil {
		return nil, err
	}
	return &Set{set: set, members: map[int32]member{}}, nil
}

// NewEpoll returns an empty epoll set, for which a goroutine can wait through Go's poller until ctx ends.
func NewEpoll(ctx context.Context) (syscall.RawConn, error) {
	fd, err := syscall.EpollCreate1(syscall.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("making an epoll set: %w", err)
	}
	err = syscall.SetNonblock(fd, true)
	file := os.NewFile(uintptr(fd), "epoll")
	context.AfterFunc(ctx, func() { _ = file.Close() })
	// NewFile keeps quiet if Go's poller turns the set down. The first wait would then fail.
	unpolled := file.SetDeadline(time.Time{})
	set, rawErr := file.SyscallConn()
	return set, errors.Join(err, unpolled, rawErr)
}

// Add has take called with a socket's input, which is valid only during the call, or with nil once it has ended.
// That goes on until remove, which take may call.
func (s *Set) Add(socket syscall.RawConn, take func(input []byte)) (remove func(), err error) {
	s.mu.Lock()
	for s.lastID++; s.members[s.lastID].take != nil; {
		s.lastID++
	}
	id := s.lastID
	s.members[id] = member{socket, take}
	s.mu.Unlock()
	remove = sync.OnceFunc(func() {
		_ = s.control(syscall.EPOLL_CTL_DEL, id, socket) // closing the socket takes it out too
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.members, id)
	})
	if err = s.control(syscall.EPOLL_CTL_ADD, id, socket); err != nil {
		remove()
	}
	return remove, err
}

func (s *Set) control(op int, id int32, socket syscall.RawConn) error {
	var inner, call error
	outer := s.set.Control(func(set uintptr) {
		inner = socket.Control(func(fd uintptr) {
			call = syscall.EpollCtl(int(set), op, int(fd), &syscall.EpollEvent{Events: syscall.EPOLLIN, Fd: id})
		})
	})
	return errors.Join(outer, inner, call)
}

// Run reads until the set's context ends.
func (s *Set) Run() {
	events, buffer := make([]syscall.EpollEvent, maxEvents), make([]byte, turnBytes)
	var ready, n int
	var failed error
	look := func(set uintptr) bool {
		ready, failed = syscall.EpollWait(int(set), events, 0)
		return ready > 0 || failed != nil // only a signal can fail it
	}
	read := func(fd uintptr) { n, failed = syscall.Read(int(fd), buffer) }
	for vain := 0; s.set.Read(look) == nil; vain++ {
		if vain > mostVainTurns {
			time.Sleep(vainPause)
		}
		for _, event := range events[:max(ready, 0)] {
			s.mu.Lock()
			m := s.members[event.Fd]
			s.mu.Unlock()
			if m.take == nil {
				continue
			}
			vain = 0
			switch closed := m.socket.Control(read); {
			case closed == nil && n > 0:
				m.take(buffer[:n])
			case closed != nil || !errors.Is(failed, syscall.EAGAIN) && !errors.Is(failed, syscall.EINTR):
				m.take(nil)
			}
		}
	}
}
