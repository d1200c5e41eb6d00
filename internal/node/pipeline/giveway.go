package pipeline

import "tidewater.example/tidewater/internal/node/replica"

// GiveWay asks a leader to pass the lead and go on as a follower. The log says what comes of it.
func (p *Pipeline) GiveWay() {
	p.do(func(now replica.Now) {
		if err := p.Replica.GiveWay(now); err != nil {
			p.Log.Warn("asked to pass the lead, but cannot", "reason", err)
		}
	})
}
