package admission

import "time"

// Old writes are those that a client sends out of its backlog. A member has a second line for them, which is served only
// while no line of new writes can be. Nothing overtakes within the pipeline, so old writes may fill only a short stretch of it.
const (
	// maxOldUnapplied is for all members together, so the last backlog drains as fast as many.
	// It is enough to prepare two full requests while a third is applied.
	maxOldUnapplied = 3072
	// A quick leader needs more to keep its workers busy. It may have half of what it has taken in about this long.
	paceMemory = 50 * time.Millisecond
	// maxOldTaken is how many may be uncommitted, beyond those that fill what new writes leave of the round trip to a majority.
	maxOldTaken = 16 << 10
	// drainTrips is how many round trips a commit takes in a drain. The entries of one reach far followers in a burst, and the
	// slowest that the majority needs takes longer than that to check them. See journal/decisions/cold-start.md.
	drainTrips = 2.5
	// A line of old writes that has had no turn for this long goes before a flood of new ones, which
	// could otherwise take all of a narrow link, so that no other member's backlog would ever drain.
	starvedAfter = 500 * time.Millisecond
	// longestSearch bounds the time for which Hurry holds the queue's lock.
	longestSearch = 1024
)

// Hurry moves those of a member's old batches that a new one awaits to the end of its line for new writes.
func (q *Queue[T]) Hurry(member string, awaited func(*T) bool) {
	now := q.now()
	q.mu.Lock()
	defer q.mu.Unlock()
	old, fresh := q.lineOf(Line{member, true}), q.lineOf(Line{member, false})
	var before *Ticket[T]
	for t, seen := old.waiting.first, 0; t != nil && seen < longestSearch && fresh.waitingWeight <= maxWaiting; seen++ {
		next := t.next
		if awaited(&t.Batch) {
			t.since = now
			q.push(fresh, q.pull(old, before))
		} else {
			before = t
		}
		t = next
	}
}

// hasRoomForOld tells whether the pipeline takes more old writes.
func (q *Queue[T]) hasRoomForOld(now time.Duration) bool {
	reach, first := time.Duration(q.reach.Load()), q.old.taken.first
	return first == nil || !q.linksAreFull() && now-first.since < reach+maxDelay && q.old.unapplied.Load() < max(maxOldUnapplied, q.old.lately.at(now)/2) &&
		float64(q.old.weight) < maxOldTaken+drainTrips*max(0, drainPerSecond*reach.Seconds()-float64(q.fresh.weight))
}

// fading is a sum of weights that fades, so that a steady rate settles at what comes in paceMemory.
type fading struct {
	weight  int64
	addedAt time.Duration
}

func (f *fading) at(now time.Duration) int64 {
	return f.weight * int64(max(0, paceMemory-(now-f.addedAt))) / int64(paceMemory)
}

func (f *fading) add(weight int, now time.Duration) { *f = fading{f.at(now) + int64(weight), now} }

// handicap is how much more than a line of old writes a line of new ones may have in the pipeline, and still go first.
func (l *line[T]) handicap(now time.Duration) int {
	switch {
	case !l.old:
		return 0
	case now-l.servedAt >= starvedAfter:
		return floodShare
	}
	return 2 * maxTaken
}
