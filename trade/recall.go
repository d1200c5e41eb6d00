package trade

import (
	"slices"
	"sort"
	"strings"
	"sync"
)

const (
	// recallEvery is the most changes of a bill that a Witness replays again, once one has been through them.
	recallEvery = 64
	// maxRecalled bounds a Recall to about 30 MB.
	maxRecalled = 1 << 18
)

// Recall keeps, for all the Witnesses of a ledger, who had each long-lived bill at points of its past. Without it
// every page of any member's feed would replay all that past. The zero value is ready, and any goroutine may use it.
type Recall struct {
	mutex  sync.Mutex
	points map[string][]ownership // by bill, in order
	count  int
}

// latest returns the last point of a bill that is not past a position, or the zero one.
func (r *Recall) latest(bill string, position uint64) ownership {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	points := r.points[bill]
	if i := sort.Search(len(points), func(i int) bool { return points[i].end > position }); i > 0 {
		return points[i-1]
	}
	return ownership{}
}

func (r *Recall) keep(bill string, point ownership) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.points == nil || r.count == maxRecalled {
		r.points, r.count = map[string][]ownership{}, 0
	}
	points := r.points[bill]
	// The names would otherwise hold on to the entries that they were read from.
	point.holder, point.endorsee = strings.Clone(point.holder), strings.Clone(point.endorsee)
	point.skipped = slices.Clip(point.skipped) // Several witnesses may go on from it.
	if i := sort.Search(len(points), func(i int) bool { return points[i].end >= point.end }); i < len(points) && points[i].end == point.end {
		points[i] = point // The old one may have skipped an entry that has come back.
	} else {
		r.points[strings.Clone(bill)] = slices.Insert(points, i, point)
		r.count++
	}
}
