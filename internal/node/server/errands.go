package server

import (
	"sync"
	"time"
)

// errands is what the ordered goroutine has to tell the desk, and has left to another goroutine. In a rush of single writes the
// desk and its lock took a sixth of the leader's turn. At other times the wake-up would only lengthen the wait.
type errands struct {
	mu      sync.Mutex
	waiting []func(now time.Duration)
	running bool
}

// tellDesk is atDesk for the ordered goroutine. The desk hears all in the order of the calls, but in a rush it does so later.
func (s *Server) tellDesk(rush bool, tell func(now time.Duration)) {
	e := &s.errands
	e.mu.Lock()
	later, start := rush || e.running, rush && !e.running
	if later {
		e.waiting, e.running = append(e.waiting, tell), true
	}
	e.mu.Unlock()
	if start {
		s.crew.Go(s.runErrands)
	} else if !later {
		s.atDesk(tell)
	}
}

func (s *Server) runErrands() {
	for waiting := s.errands.take(); len(waiting) > 0; waiting = s.errands.take() {
		for _, tell := range waiting {
			s.atDesk(tell)
		}
	}
}

func (e *errands) take() (waiting []func(now time.Duration)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	waiting, e.waiting, e.running = e.waiting, nil, len(e.waiting) > 0
	return waiting
}
