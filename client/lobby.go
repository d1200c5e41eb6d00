package client

import "sync"

// lobbyBytes bounds the lobby, at about 100 ms of a busy member's writes. Each write counts for its size and lobbyWriteBytes.
const lobbyBytes, lobbyWriteBytes = 2 << 20, 512

// lobby holds, in their order, the submissions that a signer has yet to hand to the outbox.
type lobby struct {
	mu      sync.Mutex
	waiting []*submission
	bytes   int
	closed  bool
}

// enter reports false if the lobby is full or closed.
func (l *lobby) enter(s *submission) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || l.bytes > lobbyBytes {
		return false
	}
	for i := range s.Writes {
		l.bytes += len(s.Writes[i].Body) + lobbyWriteBytes
	}
	l.waiting = append(l.waiting, s)
	return true
}

// leave returns all that waits. If that is the last, the lobby takes no more.
func (l *lobby) leave(last bool) []*submission {
	l.mu.Lock()
	defer l.mu.Unlock()
	waiting := l.waiting
	l.waiting, l.bytes, l.closed = nil, 0, last
	return waiting
}
