package bench

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bench/load"
	"tidewater.example/tidewater/internal/lab/workload"
	"tidewater.example/tidewater/trade"
)

// floodGroup is how many of the flood's writes are scheduled together, to keep offering them cheap.
const floodGroup = 100

// write is the target of the main load.
func (s *session) write(ticket load.Ticket) {
	stream := s.streams[s.turn.Add(1)%uint64(len(s.streams))]
	steps := stream.request(s.Batch)
	s.submit(s.clients[steps[0].Member], stream, steps, ticket)
}

// request returns the next writes of one member.
func (t *stream) request(size int) []workload.Step {
	t.mu.Lock()
	defer t.mu.Unlock()
	for {
		step := t.Next()
		steps := t.waiting[step.Member]
		if steps == nil {
			steps = make([]workload.Step, 0, size)
		}
		if steps = append(steps, step); len(steps) == size {
			t.waiting[step.Member] = nil
			return steps
		}
		t.waiting[step.Member] = steps
	}
}

func (s *session) submit(c *client.Client, stream *stream, steps []workload.Step, ticket load.Ticket) {
	var room [1]entry.Write
	writes := slices.Grow(room[:0], len(steps))
	for i := range steps {
		writes = append(writes, steps[i].Write)
	}
	c.Submit(s.calls, writes, func(i int, saved *client.Saved, err error) {
		step, result, outcome, position := &steps[i], workload.Saved, load.Saved, uint64(0)
		if err == nil {
			position = saved.Position
		} else {
			result, outcome = classify(err)
		}
		stream.mu.Lock()
		wrong := stream.Done(step, result, position)
		stream.mu.Unlock()
		if wrong != nil {
			outcome = load.Wrong
		}
		if outcome == load.Wrong || outcome == load.Unknown && c != s.flooder {
			s.complain(outcome, func() string {
				return fmt.Sprintf("%s, %s: %v", c.Profile().Name, trade.Describe(step.Write), errors.Join(wrong, err))
			})
		}
		ticket.Done(outcome, 1)
	})
}

func classify(err error) (workload.Result, load.Outcome) {
	e, _ := errors.AsType[*client.Error](err)
	switch {
	case isConflict(err):
		return workload.Conflict, load.Refused
	case e.Result == client.Refused || e.Position > 0 || e.Rule == client.RuleBadAnswer:
		return workload.Denied, load.Wrong
	}
	return workload.Lost, load.Unknown
}

func isConflict(err error) bool {
	e, ok := errors.AsType[*client.Error](err)
	return ok && e.Result == client.Refused && e.Rule == trade.RuleConflict
}

// flood returns a target that writes small new records as the flooding member.
func (s *session) flood(group int) load.Target {
	records, value := &stream{Generator: s.newGenerator(0xf0)}, make([]byte, 100)
	return func(ticket load.Ticket) {
		steps := make([]workload.Step, group)
		records.mu.Lock()
		for i := range steps {
			steps[i] = records.Record(0, value)
		}
		records.mu.Unlock()
		s.submit(s.flooder, records, steps, ticket)
	}
}

// depart returns a target that issues all of a vessel's bills at once, hundreds to a request.
func (s *session) depart() load.Target {
	vessels := &stream{Generator: s.newGenerator(0xde)}
	return func(ticket load.Ticket) {
		vessels.mu.Lock()
		steps := vessels.Departure()
		vessels.mu.Unlock()
		ticket.Grow(len(steps) - 1)
		s.submit(s.bulk[steps[0].Member], vessels, steps, ticket)
	}
}
