package state

import (
	"tidewater.example/tidewater/internal/node/feedindex"
	"tidewater.example/tidewater/rules"
)

// checkConcerned compares all that the machine has noted for the feeds with what its entries say.
func (c *chain) checkConcerned() {
	view := c.View()
	defer view.Release()
	noted := make([]rules.MemberSet, min(view.Size(), c.concerns.kept))
	first := view.Size() - uint64(len(noted))
	if first > 0 && c.Concerned(first-1, noted) || c.Concerned(first+1, noted) || !c.Concerned(first, noted) {
		c.t.Fatalf("the notes do not reach just from %d to %d", first, view.Size())
	}
	for i, members := range noted {
		var want rules.MemberSet
		position := first + uint64(i)
		check(c.t, feedindex.EachConcerned(position, c.entries[position], view.Get, func(member string) { want |= view.Roster().SetOf(member) }))
		if members != want {
			c.t.Fatalf("entry %d concerns the members %b, and %b were noted", position, want, members)
		}
	}
}
