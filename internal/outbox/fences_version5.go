package outbox

import (
	"hash/maphash"
	"maps"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

// fences takes the place of guards until version 6 of the rules is in force.
//
// It remembers the writes that have ended while a copy of them may still be saved. Two kinds of write then leave only in a
// fence, which keeps that copy from saving anything behind them: those that were behind it in its request, and all later ones
// on its subjects.
type fences struct {
	until   entry.Time            // the latest expiry of any such copy
	byHash  map[uint64]entry.Time // the same for each subject, and for each body, since a later call may repeat it
	sweepAt int
	// fence is the latest expiry of a fence on a stray's subject. None expires earlier than the one before it, or that one
	// would have it taken for a stray.
	fence entry.Time
	// renewed is the expiry with which a write has last gone again because the leader may have taken it for a stray.
	// No request expires earlier, or each of a backlog would have to be stopped in turn.
	renewed entry.Time
}

// fenceState is what fences need to know of one write.
type fenceState struct {
	fenced  bool       // a copy has left without a serial
	stopped bool       // the leader may have taken its last copy for a stray, so the next must expire as late as it can
	epoch   entry.Time // once it has been stopped, the ledger time at which the outbox's clock began
}

// launch returns the expiry of a request without a serial.
func (s *fences) launch(now time.Duration, writes []*Write, wanted, ledgerTime entry.Time) entry.Time {
	for _, w := range writes {
		if w.fenced = true; w.stopped { // Its expiry must come to pass the fence's, even while ledger time waits for the clocks.
			w.epoch = max(w.epoch, ledgerTime.Add(-now))
			s.renewed = max(s.renewed, w.epoch.Add(now+protocol.RequestLifetime))
		}
	}
	return s.expiry(writes, wanted, ledgerTime)
}

// mayLive tells whether a copy may yet be saved. It allows for a next leader whose clock is behind.
func mayLive(expiry, now entry.Time) bool { return now <= expiry.Add(protocol.RequestLifetime) }

// note takes a write that has ended while a copy has had no answer.
func (s *fences) note(w *Write) {
	if s.byHash == nil {
		s.byHash = map[uint64]entry.Time{}
	}
	body := maphash.Bytes(hashSeed, w.Body)
	s.until, s.byHash[body] = max(s.until, w.until), max(s.byHash[body], w.until)
	for _, at := range w.touches {
		s.byHash[at.subject] = max(s.byHash[at.subject], w.until)
	}
}

// expiry returns that of a request of these writes, which is about the wanted one unless the request must be a fence.
// A fence holds up other requests that share a write or a subject with it and expire earlier, so it expires as early as it can.
func (s *fences) expiry(writes []*Write, wanted, now entry.Time) entry.Time {
	wanted = max(wanted, s.renewed)
	earliest := max(now.Add(protocol.RequestLifetime/3), s.renewed)
	if !mayLive(s.until, now) {
		s.byHash, s.sweepAt, s.fence = nil, 0, 0
		return protocol.PlainExpiry(wanted)
	}
	if len(s.byHash) > s.sweepAt {
		maps.DeleteFunc(s.byHash, func(_ uint64, until entry.Time) bool { return !mayLive(until, now) })
		s.sweepAt = 2 * len(s.byHash)
	}
	var covered, passed entry.Time // the latest expiry of a copy of these writes, and of a stray on their subjects
	for _, w := range writes {
		if covered = max(covered, s.byHash[maphash.Bytes(hashSeed, w.Body)]); w.unanswered > 0 {
			covered = max(covered, w.until)
		}
		for _, at := range w.touches {
			passed = max(passed, s.byHash[at.subject])
		}
	}
	fence := protocol.FenceExpiry(max(covered, protocol.PlainExpiry(earliest)))
	switch {
	case passed > 0:
		s.fence = max(s.fence, fence, protocol.FenceExpiry(passed+1))
		return s.fence
	case covered > 0:
		return fence
	}
	return protocol.PlainExpiry(wanted)
}
