package admission

import "time"

// After a stall every member hands over all that has piled up, and each of those writes has the same 2 s.
// Equal turns would leave the busiest member's for last: behind the others' new writes, and then at the
// pace of its one connection. "Busy" would only have them sent twice. So for a moment the line goes first that
// has had the least part of its writes taken, and all come to the end of their old ones together.
//
// Only a stall begins such a surge, and it lasts a limited time, so a flood cannot keep its larger share.

const (
	stallAfter   = 400 * time.Millisecond // with nothing taken
	longestSurge = 2 * time.Second
	backlogWait  = 50 * time.Millisecond
	// Of a backlog, a member's turn is this many writes. Side by side they share the work of their proofs,
	// and the workers have more in hand when the ordered goroutine pauses.
	surgeRun = 64
)

type surge struct{ tookAt, beganAt time.Time }

func (s *surge) noteTake(now time.Time) (began bool) {
	if began = now.Sub(s.tookAt) > stallAfter; began {
		s.beganAt = now
	}
	s.tookAt = now
	return began
}

func (s *surge) lasts(now time.Time) bool { return now.Sub(s.beganAt) < longestSurge }
