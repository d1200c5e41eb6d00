package pipeline

import (
	"time"

	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/replica"
)

// Health returns the replica's health, or false once the pipeline has stopped.
func (p *Pipeline) Health(patience time.Duration) (consensus.Health, bool) {
	p.inspecting.Lock()
	defer p.inspecting.Unlock()
	seen := make(chan consensus.Health, 1)
	p.do(func(replica.Now) { seen <- p.Replica.Health(patience) })
	select {
	case health := <-seen:
		return health, true
	case <-p.stopped:
		return consensus.Health{}, false
	}
}
