package admission

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
)

// After a stall every member hands over all that has piled up. Those writes have what is left of 2 s, and new
// ones have the whole of it. Equal turns would leave the busiest member's old writes behind the others' new
// ones, and "busy" would only have them sent twice. So for a moment the oldest write goes first, whoever's it
// is. The SDK reckons a request's expiry from when its writes were submitted, so that tells its age.
//
// Only a stall begins such a surge, and it lasts a limited time, so a flood cannot keep its larger share.

const (
	stallAfter = 400 * time.Millisecond // with nothing taken
	// longestSurge outlasts the 2 s, or a drain that is a little late would be told "busy" just then.
	longestSurge = 4 * time.Second
	backlogWait  = 50 * time.Millisecond
	// A member chooses its own expiries, so they put off no request that has waited this long.
	longestPutOff = time.Second
	// Of a backlog, a member's turn is this many writes. Side by side they share the work of their proofs,
	// and the workers have more in hand when the ordered goroutine pauses.
	surgeRun = 64
	// It may also have this many times as much unapplied, or it could not get the turns that are its due.
	surgeDepth = 4
)

type surge struct{ tookAt, beganAt time.Time }

func (s *surge) noteTake(now time.Time) {
	if now.Sub(s.tookAt) > stallAfter {
		s.beganAt = now
	}
	s.tookAt = now
}

func (s *surge) lasts(now time.Time) bool { return now.Sub(s.beganAt) < longestSurge }

// mostUrgent returns the line whose turn it is in a surge. It spoils its argument.
func mostUrgent[T any](lines []*line[T], now time.Time) *line[T] {
	earliest := slices.MinFunc(lines, func(a, b *line[T]) int { return cmp.Compare(a.expiry(), b.expiry()) })
	if late := slices.DeleteFunc(lines, func(l *line[T]) bool { return now.Sub(l.waiting.first.since) <= longestPutOff }); len(late) > 0 {
		return leastTaken(late)
	}
	return earliest
}

// expiry is how far a line has got. Its first request alone could be a new one from another connection,
// with many old ones behind it.
func (l *line[T]) expiry() entry.Time { return min(l.waiting.first.expiry, l.lastExpiry) }
