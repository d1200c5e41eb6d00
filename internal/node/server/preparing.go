package server

import (
	"sync"
	"sync/atomic"
)

// preparing has a place for each goroutine that may prepare batches. It shows which batches they are reading rows for, so
// that the replica can tell if a read hangs.
type preparing struct {
	workers []atomic.Uint64 // for each place the number of its batch, or 0
	full    atomic.Bool

	mu     sync.Mutex
	free   []int
	issued uint64
}

func (p *preparing) start(places int) {
	p.workers = make([]atomic.Uint64, places)
	for place := range places {
		p.free = append(p.free, place)
	}
}

// enter takes a place if one is free, and find then finds a batch. Whoever leaves a place must try to enter again, so
// one who finds none free need not.
func (p *preparing) enter(find func() bool) (place int, entered bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := len(p.free) - 1
	if last < 0 || !find() {
		return 0, false
	}
	place, p.free = p.free[last], p.free[:last]
	p.full.Store(last == 0)
	p.issued++
	p.workers[place].Store(p.issued)
	return place, true
}

func (p *preparing) hasPlace() bool { return !p.full.Load() }

// end says that a place's batch is prepared.
func (p *preparing) end(place int) { p.workers[place].Store(0) }

func (p *preparing) leave(place int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free = append(p.free, place)
	p.full.Store(false)
}

// oldest returns the lowest number, or 0.
func (p *preparing) oldest() (oldest uint64) {
	for i := range p.workers {
		if number := p.workers[i].Load(); number > 0 && (oldest == 0 || number < oldest) {
			oldest = number
		}
	}
	return oldest
}
