package state

import (
	"time"

	"tidewater.example/tidewater/rules"
)

const (
	// MaxTurnWork is less than a heartbeat. A turn can pass it by the write that is under way.
	MaxTurnWork = 40 * time.Millisecond
	// changedByteWork is what a byte of a row's old or new value costs every node later, in the digest and the store.
	changedByteWork = 8 * time.Nanosecond
	// A turn's longest step counts for at most this, since the process may have been paused in it.
	longestStepWork = MaxTurnWork / 2
)

// CutShort stands for the outcome of a write that its turn did not reach. No rule has seen that write, so it may
// be a duplicate. All later writes of the turn have it too, unless it stands for one that would be out of order.
var CutShort = rules.NotNow("busy", "the writes before this one have used up their turn at the leader")

// Turn measures what one batch of requests costs the leader, and ends once that is MaxTurnWork. A write's size says
// little of that: a vote decodes its proposal, and a presentation rewrites a hundred rows. So no kind of write has
// a price, and saved, denied and repeated ones count alike. Followers see only what a turn has saved, which spares
// them too. A nil Turn never ends.
type Turn struct {
	clock                  func() time.Duration
	last, elapsed, longest time.Duration
	changed                int64 // bytes
	saved, savedBytes      int
	ended                  bool
}

// BeginTurn starts a turn by a monotonic clock.
func BeginTurn(clock func() time.Duration) Turn { return Turn{clock: clock, last: clock()} }

// Work returns the time that the turn has taken, or what its changes will take if that is more.
func (t *Turn) Work() time.Duration {
	return max(t.elapsed-max(0, t.longest-longestStepWork), time.Duration(t.changed)*changedByteWork)
}

// Saved returns how many writes the turn has saved, and the bytes of their bodies.
func (t *Turn) Saved() (writes, bytes int) { return t.saved, t.savedBytes }

func (t *Turn) save(body []byte) {
	if t != nil {
		t.saved, t.savedBytes = t.saved+1, t.savedBytes+len(body)
	}
}

// step counts the time since the last step, and the bytes that were changed in it.
func (t *Turn) step(changed int64) {
	if t == nil {
		return
	}
	now := t.clock()
	took := now - t.last
	t.last, t.elapsed, t.longest, t.changed = now, t.elapsed+took, max(t.longest, took), t.changed+changed
	t.ended = t.ended || t.Work() >= MaxTurnWork
}

func (t *Turn) isOver() bool { return t != nil && t.ended }

func (t *Turn) end() {
	if t != nil {
		t.ended = true
	}
}

// halfway returns the work at which half of what the turn has left now is gone.
func (t *Turn) halfway() time.Duration {
	if t == nil {
		return 0
	}
	return (t.Work() + MaxTurnWork) / 2
}

func (t *Turn) isPast(work time.Duration) bool { return t != nil && (t.ended || t.Work() >= work) }
