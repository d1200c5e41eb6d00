package placement

import "time"

// When a leader's links turn slow or fill up, all that it says waits in them, its request for a trial and its resignation too.
// So its followers time it themselves. Once those that find it late are a quorum, the first of them makes the trial unasked.
// A voter that has passed a decisive trial, and finds the leader's answers late, ousts it.

// Sight is what a follower knows at a moment when its leader's answers are late.
type Sight struct {
	Timing
	Now        time.Duration
	Idle       bool          // it spends most of its time waiting for entries
	Silence    time.Duration // since it last heard the leader
	LongerBack time.Duration // how much longer than usual the leader's last message was under way

	Overdue    bool // the leader says that of a commit
	FindsLate  bool // it tells the others that the leader's messages wait in their link
	QuorumLate bool // a quorum says so
	FirstLate  bool // of those, this node comes first in the order of campaigns

	// Its last trial under this leader.
	Tried         bool
	TrialAge      time.Duration
	TrialRate     uint64 // that it had to beat
	TrialReceived uint64 // the bytes of entries that have come since it began
	Unasked       bool
	Decided       bool // it was decisive, and has just been passed
}

// Verdict is what a follower should do. It is zero if the follower should follow on.
type Verdict struct {
	Try  uint64 // begin a decisive trial against this rate
	Oust bool
}

// Watch is what a follower carries from one call of Judge to the next.
type Watch struct {
	periodAt time.Duration
	appended uint64 // the count of bytes at periodAt
	// In bytes a second: what came in the last period, and the most that has lately come, fading.
	rate, load uint64
	// The first and last moment of the latest spell in which a quorum found the leader late; 0 if none has.
	lateSince, lateAt time.Duration
}

// NewWatch is for a new leader. It takes the count of bytes that the follower has appended in all.
func NewWatch(now time.Duration, appended uint64) Watch {
	return Watch{periodAt: now, appended: appended}
}

// Measure takes that count again. It is due at least once a heartbeat, late or not.
func (w *Watch) Measure(now time.Duration, appended uint64, timing Timing) {
	if period := now - w.periodAt; period >= timing.ratePeriod() {
		w.rate = uint64(float64(appended-min(w.appended, appended)) / period.Seconds())
		w.periodAt, w.appended, w.load = now, appended, max(w.rate, w.load*7/8)
	}
}

// PastOnset tells whether a request for a decisive trial has waited too long in the leader's links. The followers have made
// that trial by now, and a path that has widened since would pass another.
func (w *Watch) PastOnset(now time.Duration, timing Timing) bool {
	return w.lateAt > 0 && now-w.lateAt < timing.FailAfter() && now-w.lateSince > timing.ElectionTimeout
}

// Judge judges a leader whose answers are late. It changes neither argument.
func Judge(s *Sight, w Watch) (Verdict, Watch) {
	// Only a trial at the onset of the trouble decides by itself.
	if s.FindsLate && s.QuorumLate && w.noteLate(s.Now) {
		// Links that have stopped carry little. The ballast must then still be a third more than the load.
		rate := max(w.rate, w.load*4/3/TrialFactor)
		if rate > 0 && rate <= MostTrialRate && s.FirstLate && (!s.Tried || s.TrialAge > recoveryTime) {
			return Verdict{Try: max(rate, leastTrialRate)}, w
		}
	}
	return Verdict{Oust: s.Decided && s.Idle && (s.failsWrites(w) || s.waitsInLink())}, w
}

func (w *Watch) noteLate(now time.Duration) (onset bool) {
	if onset = w.lateAt == 0 || now-w.lateAt > recoveryTime; onset {
		w.lateSince = now
	}
	w.lateAt = now
	return onset
}

// failsWrites asks for no cause. But the trouble must have lasted, since a trial passes at once after a short outage of all paths.
func (s *Sight) failsWrites(w Watch) bool {
	return s.Overdue && s.FindsLate && s.QuorumLate && s.Now-w.lateSince >= s.ElectionTimeout
}

func (s *Sight) waitsInLink() bool {
	// A leader that is paused or busy answers late too. But it falls silent, or what it does say arrives promptly.
	inLink := s.Silence <= s.Heartbeat && s.LongerBack >= s.SuddenDelay()
	onlyCold := float64(s.TrialReceived) > 2*float64(s.TrialRate)*s.TrialAge.Seconds()
	return inLink && (s.QuorumLate || !s.Unasked && !onlyCold)
}
