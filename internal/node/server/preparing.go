package server

import "sync/atomic"

// preparing shows which batches the workers are reading rows for, so that the replica can tell if a read hangs.
type preparing struct {
	issued  atomic.Uint64
	workers []atomic.Uint64 // the number of each one's batch, or 0
}

func (p *preparing) begin(worker int) { p.workers[worker].Store(p.issued.Add(1)) }

func (p *preparing) end(worker int) { p.workers[worker].Store(0) }

// oldest returns the lowest number, or 0.
func (p *preparing) oldest() (oldest uint64) {
	for i := range p.workers {
		if number := p.workers[i].Load(); number > 0 && (oldest == 0 || number < oldest) {
			oldest = number
		}
	}
	return oldest
}
