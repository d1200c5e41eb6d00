package wake

import (
	"slices"
	"sync"
)

// Shares is work that one goroutine offers to other cores, and needs done later. It then takes back the shares that no
// helper has begun, so it never waits for a goroutine to get a core. Hand and Finish belong to that goroutine.
type Shares[T any] struct {
	// Do does one share. Several calls may run at once.
	Do func(T)
	// Worth is how many shares are worth waking a core for. Another helper starts once so many wait for it and for each
	// that has been started. Until then only those, Help and Finish take any.
	Worth int

	mutex   sync.Mutex
	waiting []T
	helpers int            // that have been started, and have not yet run out of shares
	running sync.WaitGroup // shares that have left waiting, and are not done
}

// Hand offers a share.
func (s *Shares[T]) Hand(share T) {
	s.mutex.Lock()
	s.waiting = append(s.waiting, share)
	lacking := (s.helpers+1)*max(1, s.Worth) <= len(s.waiting)
	if lacking {
		s.helpers++
	}
	s.mutex.Unlock()
	if lacking {
		go s.work(1)
	}
}

// Help does the shares that wait. Any goroutine that is awake anyway may call it.
func (s *Shares[T]) Help() { s.work(0) }

// Finish returns when all shares are done.
func (s *Shares[T]) Finish() {
	s.work(0)
	s.running.Wait()
}

func (s *Shares[T]) work(helpers int) {
	s.mutex.Lock()
	for ; len(s.waiting) > 0; s.mutex.Lock() {
		share := s.waiting[0]
		s.waiting = slices.Delete(s.waiting, 0, 1)
		s.running.Add(1)
		s.mutex.Unlock()
		s.Do(share)
		s.running.Done()
	}
	s.helpers -= helpers
	s.mutex.Unlock()
}
