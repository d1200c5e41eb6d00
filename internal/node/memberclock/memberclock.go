// Package memberclock keeps what the members' systems have lately told a node of the time. The voters' clocks may all
// be wrong together, as after a power cut, and the members' are the only others that a node can see.
package memberclock

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/entry"
)

// keptFor is how long a reading counts. A client that stays connected sends another long before that.
const keptFor = 10 * time.Minute

// reading is a member's clock at a moment of the node's monotonic one.
type reading struct {
	taken time.Time
	clock entry.Time
}

func (r reading) at(moment time.Time) entry.Time { return r.clock.Add(moment.Sub(r.taken)) }

// summary is the median of the readings, and how far each member's is ahead of it.
type summary struct {
	reading
	leads map[string]entry.Time
}

// Table has the last reading of each member. The zero value is empty, and it is safe for concurrent use.
type Table struct {
	mu       sync.Mutex
	byMember map[string]reading
	median   atomic.Pointer[summary] // nil while too few members have spoken
	all      atomic.Pointer[summary] // around no median, however few they are
}

// Note takes a member's clock.
func (t *Table) Note(member string, clock entry.Time, owner string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if t.byMember == nil {
		t.byMember = map[string]reading{}
	}
	t.byMember[member] = reading{now, clock}
	maps.DeleteFunc(t.byMember, func(_ string, r reading) bool { return now.Sub(r.taken) > keptFor })
	clocks := map[string]entry.Time{}
	for name, r := range t.byMember {
		clocks[name] = r.at(now)
	}
	t.all.Store(&summary{reading{now, 0}, clocks})
	if median, leads := Weigh(clocks, owner); leads != nil {
		t.median.Store(&summary{reading{now, median}, leads})
	} else {
		t.median.Store(nil)
	}
}

// Weigh returns the median of the members' clocks and how far each is ahead of it, or nothing if they are too few. A lone member counts
// only if it owns the node, since it could otherwise hold every voter's clock back after an outage, and so use a credit that has expired.
func Weigh(clocks map[string]entry.Time, owner string) (median entry.Time, leads map[string]entry.Time) {
	if _, spoke := clocks[owner]; len(clocks) < 2 && !spoke {
		return 0, nil
	}
	// Of two in the middle the later counts, so that no one member holds time back.
	median, leads = slices.Sorted(maps.Values(clocks))[len(clocks)/2], map[string]entry.Time{}
	for name, clock := range clocks {
		leads[name] = clock - median
	}
	return median, leads
}

// Median returns the members' time at a moment, or 0 if it is not known. With it comes how far each member's clock is
// ahead of that, which the caller must not change. The table may be nil.
func (t *Table) Median(moment time.Time) (median entry.Time, leads map[string]entry.Time) {
	if t == nil {
		return 0, nil
	}
	return t.median.Load().read(moment)
}

// All is like Median, but around any base, and has even a lone member.
func (t *Table) All(moment time.Time) (base entry.Time, leads map[string]entry.Time) {
	if t == nil {
		return 0, nil
	}
	return t.all.Load().read(moment)
}

func (s *summary) read(moment time.Time) (entry.Time, map[string]entry.Time) {
	if s != nil && moment.Sub(s.taken) <= keptFor {
		return s.at(moment), s.leads
	}
	return 0, nil
}
