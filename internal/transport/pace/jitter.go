package pace

import "time"

// A queue grows and drains smoothly. The delays of a busy machine, or of a path that jitters, jump up and down instead.
type jitter struct {
	size       time.Duration // of the usual jump
	last, step time.Duration // the last delay, and how it differed from the one before
}

func (j *jitter) note(s sample) {
	const memory = 8 // samples
	step, jump := s.delay-j.last, time.Duration(0)
	if (step < 0) != (j.step < 0) {
		jump = min(step.Abs(), j.step.Abs(), longQueue)
	}
	j.size, j.last, j.step = j.size+(jump-j.size)/memory, s.delay, step
}

// shortQueue returns the least delay that passes for a queue.
func (p *Pacer) shortQueue() time.Duration { return max(p.queue, 6*p.jitter.size) }
