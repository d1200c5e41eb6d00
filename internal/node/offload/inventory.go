package offload

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
)

// inventory is the full packs, or the parts, that the bucket is known to have.
type inventory struct {
	mutex   sync.Mutex
	byFirst map[uint64][]item
	taken   bool // there has been a listing
}

type item struct {
	pack.Object
	seenAt  time.Time
	damaged bool // it failed its last check
	checked bool
}

// note adds a pack that is in the bucket now, or changes what is known of it.
func (v *inventory) note(o pack.Object, damaged bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	it := v.see(o, time.Now())
	it.damaged, it.checked = damaged, true
}

// passed tells whether a pack has passed a check against the node's tree.
func (v *inventory) passed(o pack.Object) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.ContainsFunc(v.byFirst[o.Name.First], func(it item) bool { return it.Object == o && it.checked && !it.damaged })
}

func (v *inventory) see(o pack.Object, at time.Time) *item {
	items := v.byFirst[o.Name.First]
	i := slices.IndexFunc(items, func(it item) bool { return it.Object == o })
	if i < 0 {
		i, items = len(items), append(items, item{Object: o})
		v.byFirst[o.Name.First] = items
	}
	if at.After(items[i].seenAt) {
		items[i].seenAt = at
	}
	return &items[i]
}

// replace takes a listing, which may lack the packs that were uploaded after it began.
func (v *inventory) replace(listed []pack.Object, began time.Time) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, o := range listed {
		v.see(o, began)
	}
	for first, items := range v.byFirst {
		if v.byFirst[first] = slices.DeleteFunc(items, func(it item) bool { return it.seenAt.Before(began) }); len(v.byFirst[first]) == 0 {
			delete(v.byFirst, first)
		}
	}
	v.taken = true
}

func (v *inventory) isTaken() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.taken
}

// of returns the packs of the segment that begins at a position.
func (v *inventory) of(first uint64) (sound, damaged []pack.Object) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, it := range v.byFirst[first] {
		if it.damaged {
			damaged = append(damaged, it.Object)
		} else {
			sound = append(sound, it.Object)
		}
	}
	return sound, damaged
}

func anyOf(objects []pack.Object) pack.Object { return objects[rand.IntN(len(objects))] }

// lacks returns the pieces of a span that no sound pack has.
func (v *inventory) lacks(span copies.Span, onlyChecked bool) []copies.Span {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	var held []copies.Span
	for first, items := range v.byFirst {
		for _, it := range items {
			if !it.damaged && (it.checked || !onlyChecked) {
				held = append(held, copies.Span{First: first, End: it.Name.End})
			}
		}
	}
	return copies.Without([]copies.Span{span}, copies.Union(held))
}

// within returns the packs that begin in a span.
func (v *inventory) within(span ledger.Span) (objects []pack.Object) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for first, items := range v.byFirst {
		for _, it := range items {
			if span.First <= first && first < span.End {
				objects = append(objects, it.Object)
			}
		}
	}
	return objects
}
