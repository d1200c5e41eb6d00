package wake

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// maxWaitingShares is far more than helpers leave waiting, unless they get no core.
const maxWaitingShares = 512

// Shares is work that one goroutine offers to other cores, and needs done later. It then takes back the shares that no
// helper has begun, so it never waits for a goroutine to get a core. Hand and Finish belong to that goroutine.
type Shares[T any] struct {
	do    func(T)
	worth int

	waiting   chan T         // At a sync.Mutex the owner could lose its core, and wait long for another.
	helpers   atomic.Int32   // that have been started, and have not yet run out of shares
	undone    sync.WaitGroup // shares
	finishing atomic.Bool    // the owner waits for those that helpers have begun
}

// NewShares takes the function that does one share, of which several calls may run at once. worth is how many shares are worth
// waking a core for. Another helper starts once so many wait for it and for each that has been started.
func NewShares[T any](worth int, do func(T)) *Shares[T] {
	return &Shares[T]{do: do, worth: worth, waiting: make(chan T, maxWaitingShares)}
}

// Hand offers a share.
func (s *Shares[T]) Hand(share T) {
	if len(s.waiting) == cap(s.waiting) {
		s.do(share)
		return
	}
	s.undone.Add(1)
	if s.waiting <- share; int(s.helpers.Load()+1)*s.worth <= len(s.waiting) {
		s.helpers.Add(1)
		go func() {
			s.work()
			s.helpers.Add(-1)
		}()
	}
}

// Help does the shares that wait. Any goroutine that is awake anyway may call it.
func (s *Shares[T]) Help() {
	if s.work() && s.finishing.Load() {
		runtime.Gosched() // Go has queued the owner behind this goroutine, which has more to do.
	}
}

// Finish returns when all shares are done.
func (s *Shares[T]) Finish() {
	s.work()
	s.finishing.Store(true)
	s.undone.Wait()
	s.finishing.Store(false)
}

func (s *Shares[T]) work() (didAny bool) {
	for ; ; didAny = true {
		select {
		case share := <-s.waiting:
			s.do(share)
			s.undone.Done()
		default:
			return didAny
		}
	}
}
