package pipeline

import (
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/replica"
)

// maxReadWait is how long a linearizable read waits for a leader and its majority.
const maxReadWait = time.Second

// round is one read barrier, shared by all reads that came before it began.
type round struct {
	done      chan struct{}
	confirmed bool // valid once done is closed
	ticket    uint64
	deadline  time.Duration
}

// Barrier waits until the committed state reflects every write that was saved before the call. It
// returns false if no leader and majority confirm that in time.
func (p *Pipeline) Barrier() bool {
	r := p.joinRound()
	select {
	case <-r.done:
		return r.confirmed
	case <-p.stopped:
		return false
	}
}

// AskDate has the next Barrier ask the leader for an entry that is dated past a deadline.
func (p *Pipeline) AskDate(deadline entry.Time) {
	p.do(func(now replica.Now) {
		p.Replica.AskDate(deadline)
		p.Replica.Read(now) // The barrier may join a round that is ahead of this in the queue.
	})
}

// Hurry tells the leader that someone waits here, so that it holds back no news of a commit.
func (p *Pipeline) Hurry() { p.joinRound() }

func (p *Pipeline) joinRound() *round {
	for {
		if r := p.round.Load(); r != nil {
			return r
		}
		if r := (&round{done: make(chan struct{})}); p.round.CompareAndSwap(nil, r) {
			p.do(p.beginRound)
			return r
		}
	}
}

func (p *Pipeline) beginRound(now replica.Now) {
	r := p.round.Swap(nil) // from here on, a read that arrives needs a later round
	r.ticket, r.deadline = p.Replica.Read(now), now.Elapsed+maxReadWait
	p.rounds = append(p.rounds, r)
}

func (p *Pipeline) finishRounds(now replica.Now, through uint64) {
	p.served = max(p.served, through)
	for len(p.rounds) > 0 && (p.rounds[0].ticket <= p.served || p.rounds[0].deadline < now.Elapsed) {
		r := p.rounds[0]
		r.confirmed = r.ticket <= p.served
		close(r.done)
		p.rounds = p.rounds[1:]
	}
}
