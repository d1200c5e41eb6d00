package consensus

import (
	"fmt"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// Until the log has a clock entry, a date cannot be turned back, and credits expire by it. So it goes only where most voters' clocks
// agree, and only once they have kept to that for a while.

const (
	// longestIdle is how old the log of a working leader can be: one that puts a leap off, or one of release 0.4.0.
	longestIdle = time.Hour
	// A pause that is longer than this is a leap. The network may have been off, or its clocks may be wrong.
	longestPause = 24 * time.Hour
	// The wait for a leap is in seconds, and grows with the square of its length: an outage of a month is
	// plausible, and one of a year is not.
	month             = 30 * 24 * time.Hour
	leapWaitForAMonth = 10
	// The members' clocks can cut the wait short for a pause up to this long. That wait is too short for an operator to act in.
	longestBorneOut = 2 * month
)

// dater chooses the dates of a leader's entries, and judges those of the entries that a follower is sent.
type dater struct {
	log    Log
	clock  *clock
	peers  *peers
	timing Timing
	eventf func(format string, args ...any)

	leap          leap
	refusingSince time.Duration // when it first refused a date since its last commit; 0 if it has not

	informedSince, informedUntil time.Duration // the present stretch in which it has known a majority's clocks

	owner         string       // the member that owns this node
	memberOffsets []entry.Time // of the clock of each member that has told the time, in order
	members       entry.Time   // the offset of their clocks; see weighMembers
	membersHeard  bool
	toldMembers   Traits // what its last pings said of the members' time
	toldHeard     int    // and how many members they named
}

// leap is the wait before ledger time crosses a long pause. Every node counts it, so that a new leader need not begin anew.
type leap struct {
	from   entry.Time // the log's time, which stays while the wait lasts; 0 if there is no pause
	seenAt time.Duration
	wait   time.Duration // what is left of it
	logged bool
}

// compareClocks weighs the voters' clocks, so that no minority of them matters. A leader knows a
// majority of them from the votes that elected it; other nodes learn them from pings.
//
// Each set of a transition is weighed by itself, and the earlier one counts. Two minorities can be most of
// the voters of both sets together.
func (d *dater) compareClocks(leads bool) {
	k, roster := d.clock, d.log.Roster()
	early, late := entry.Time(math.MaxInt64), entry.Time(math.MaxInt64)
	for _, set := range setsOf(roster) {
		// The latest time that a majority of the set is known to have reached is the median once every clock is
		// known; the median of only some could be a minority's. A follower judges by the later median of those
		// that it knows, so that it refuses no date which a leader could fairly have chosen.
		if offsets := d.peers.knownOffsets(&set); len(offsets) > 0 {
			reached, middle := offsets[max(0, len(offsets)-set.Majority())], offsets[len(offsets)/2]
			// In a bare majority that is the slowest clock. It must not stop the pace that the ledger has kept, nor outweigh
			// half of an even set, which is no minority either.
			borneOut := k.pace
			if half := (len(set.Voters) + 1) / 2; half <= len(offsets) && len(offsets) < len(set.Voters) {
				borneOut = max(borneOut, offsets[len(offsets)-half])
			}
			reached = max(reached, min(borneOut, middle))
			early, late = min(early, reached), min(late, middle)
			if len(offsets) < min(3, set.Majority()) {
				late = min(late, k.lateMedian) // the later of two clocks is one voter's word
			}
		}
	}
	if late == math.MaxInt64 {
		return // it is no voter, and hears none
	}
	informed := quorum(roster, d.peers.knowsClock)
	if !informed {
		early = min(early, k.earlyMedian) // so few clocks may slow time down, but not move it on
	} else {
		d.noteInformed()
	}
	k.earlyMedian, k.lateMedian = k.check.limit(early, k.pace, d.members, d.membersHeard), late
	if informed || d.leaps() {
		d.watchLeap(leads)
	}
}

// medianTime is the latest time that a majority is known to have reached.
func (d *dater) medianTime() entry.Time { return d.clock.earlyMedian.Add(d.clock.reading.Elapsed) }

// undated is how far the voters' clocks are past the log.
func (d *dater) undated() time.Duration { return between(d.log.Time(), d.medianTime()) }

func (d *dater) leaps() bool { return d.undated() > longestPause && d.log.Time() >= undatedBefore }

func (d *dater) watchLeap(leads bool) {
	l, undated := &d.leap, d.undated()
	if !d.leaps() {
		*l = leap{}
		return
	}
	if l.from != d.log.Time() { // a node that was only behind has waited for another pause than this
		*l = leap{from: d.log.Time(), seenAt: d.clock.now}
	}
	months := float64(undated) / float64(month)
	wait := min(d.timing.JumpWait, max(hearMembersFor, time.Duration(leapWaitForAMonth*months*months)*time.Second))
	if undated <= longestBorneOut && between(d.reachedByMembers(), d.clock.earlyMedian) <= clockSlack {
		wait = min(wait, hearMembersFor)
	}
	l.wait = max(0, wait-d.clock.since(l.seenAt))
	if leads && l.wait > 0 && !l.logged {
		l.logged = true
		d.eventf("the clocks are %v past the last entry: taking no writes for %v, in case they are wrong", undated.Round(time.Hour), l.wait.Round(time.Second))
	}
}

// timeToTell believes the leader as far as this node's own clocks or an idle log bear it out.
func (d *dater) timeToTell(leaders entry.Time) entry.Time {
	credible := max(d.clock.timeOf(d.clock.latestFair()), d.log.Time().Add(longestIdle)).Add(d.timing.MaxAhead)
	return max(d.date(), min(leaders, credible))
}

func (d *dater) holdsWrites() bool {
	return d.leap.wait > 0 || d.awaitsMembers() || d.awaitsFirstClocks()
}

// awaitsFirstClocks tells whether the ledger is new, and is about to get its first clock entry. An earlier date would rest on the
// leader's word alone, and voters whose clocks have since gone back would refuse it.
func (d *dater) awaitsFirstClocks() bool {
	return d.log.Time() < undatedBefore && d.log.Roster().Has(governance.VotersClocks) && d.clock.since(d.informedSince) < d.timing.failAfter()
}

// highestTerm is the last term that release 0.5.0 enters on another's word, and so this node too while such nodes may run: the
// number of milliseconds since 1970. The other voters' clocks count only as far as a majority's do.
func (d *dater) highestTerm() uint64 { return uint64(max(d.clock.reading.Wall, d.medianTime())) }

// medianToTell is the time that a ping passes on, or 0.
func (d *dater) medianToTell() uint64 {
	if d.leaps() || d.medianTime() < undatedBefore {
		return 0
	}
	return uint64(d.medianTime())
}

func (d *dater) date() entry.Time {
	if d.leap.wait > 0 {
		return d.log.Time()
	}
	return max(d.log.Time(), d.medianTime())
}

// isStale tells whether an idle leader owes a root entry of that date. The next write's date must be within MaxAhead of a
// certified one, since a voter that starts with a slow clock has nothing else to judge it by.
func (d *dater) isStale(date entry.Time) bool {
	return between(d.log.Time(), date) > d.timing.MaxAhead/2
}

// latestFair is the offset of this node's own clock or of the voters' median, whichever is later.
func (k *clock) latestFair() entry.Time { return max(k.offsetOf(k.reading.Wall), k.lateMedian) }

// committed notes the clocks by which a commit was judged. A start goes by the date of its log, and that holds too for the
// certified entries on which it first catches up. It must not hold once the node signs, or each election could move ledger time on.
func (k *clock) committed(date entry.Time, hasSigned bool) {
	if k.lastAgreed, k.startedBy = k.latestFair(), 0; !hasSigned {
		k.startedBy = k.offsetOf(date)
	}
}

// checkDate refuses a date that is too late to accept on the leader's word. A date that the log has
// reached already is not. Nor is one that most clocks agree with, when this node's own is slow.
//
// An entry that the leader has inherited from an earlier term may be committed, so it can never drop that. It was
// dated by that term's clocks, which may be gone, so those count too. If it is too late even by them, voters that lack
// it are given time to elect one of their own. If they have not, the ledger cannot go on without it.
func (d *dater) checkDate(date entry.Time, inherited bool, leader string) error {
	if d.log.Clocks().InLog() {
		return nil // apply checks it
	}
	k := d.clock
	offset := k.latestFair()
	if inherited && date > offset.Add(k.reading.Elapsed) {
		offset = max(offset, k.lastAgreed, min(k.startedBy, d.secondClock(leader)))
	}
	if date <= d.log.Time() || date <= offset.Add(k.reading.Elapsed+d.timing.MaxAhead) {
		return nil
	}
	if d.refusingSince == 0 {
		d.refusingSince = k.now
	}
	if inherited && k.since(d.refusingSince) > 10*d.timing.ElectionTimeout && d.secondHolder(date, leader) {
		d.eventf("taking an entry that is dated %v, since nothing has committed without it", date)
		return nil
	}
	return fmt.Errorf("it is dated %v, but this node's clock says %v", date, k.reading.Wall)
}

// secondHolder tells whether a voter of another member than the leader's says that its log has reached a date, or needs not say so. The
// wait alone proves nothing, since a dishonest node can keep the others from electing anyone. In a set that bears such a
// node, every majority has two holders of a saved entry.
func (d *dater) secondHolder(date entry.Time, leader string) bool {
	holds := func(name string) bool { return d.peers.link(name).logTime >= date }
	return !d.bearsLiar() || slices.ContainsFunc(d.thirdParties(leader), holds)
}

// secondClock is the offset of the latest clock of a voter of another member than the leader's. The date of a log stands in for
// lost clocks only as far as that, since a dishonest leader may have put it ahead, and would then go on from there.
func (d *dater) secondClock(leader string) (latest entry.Time) {
	if !d.bearsLiar() {
		return math.MaxInt64
	}
	for _, name := range d.thirdParties(leader) {
		if d.peers.knowsClock(name) {
			latest = max(latest, d.peers.link(name).clockOffset)
		}
	}
	return latest
}

// thirdParties returns the other voters that the leader's member does not own.
func (d *dater) thirdParties(leaderName string) (names []string) {
	roster := d.log.Roster()
	leader, listed := roster.Directory().Node(leaderName)
	for name := range voters(roster) {
		if voter, _ := roster.Directory().Node(name); listed && name != d.peers.own && voter.Owner != leader.Owner {
			names = append(names, name)
		}
	}
	return names
}

func (d *dater) bearsLiar() bool {
	roster := d.log.Roster()
	return roster.ProvesElections() && slices.ContainsFunc(setsOf(roster), governance.BearsDishonestMember)
}

func (d *dater) clockHealth(follows bool) ClockHealth {
	h := ClockHealth{PastMembers: d.clock.check.held}
	if wait := d.leap.wait; wait > 0 && !follows { // a follower may just be behind
		h.Leap, h.LeapWait = d.undated(), wait
	}
	return h
}
