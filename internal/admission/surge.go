package admission

import "time"

// After a stall every member hands over all that has piled up, and each of those writes has the same 2 s.
// Equal turns would leave the busiest member's for last: behind the others' new writes, and then at the
// pace of its one connection. "Busy" would only have them sent twice. So for a moment each line is served
// in proportion to its length, and all end together.
//
// Only a stall begins such a surge, and it lasts a limited time, so a flood cannot keep its larger share.

const (
	stallAfter   = 400 * time.Millisecond // with nothing taken
	longestSurge = 2 * time.Second
)

type surge struct{ tookAt, beganAt time.Time }

func (s *surge) noteTake(now time.Time) {
	if now.Sub(s.tookAt) > stallAfter {
		s.beganAt = now
	}
	s.tookAt = now
}

func (s *surge) lasts(now time.Time) bool { return now.Sub(s.beganAt) < longestSurge }
