package check

import (
	"cmp"
	"slices"
	"sort"

	"tidewater.example/tidewater/internal/lab/faults/record"
)

// tenure is the stretch of the ledger in which one version of a bill is on its holder's list.
type tenure struct {
	record.Held
	from, until uint64 // the positions that began and ended it
}

// holdings are the tenures of a run's bills.
type holdings struct {
	of      map[string][]*tenure // by holder
	present map[string]*tenure   // by bill
	older   map[string]bool      // the bills that were issued before the run, of which the books know nothing
}

func (h *holdings) note(position uint64, id string, b bill) {
	if last := h.present[id]; last != nil {
		last.until = position
	}
	if b.state == replaced {
		return
	}
	t := &tenure{record.Held{ID: id, State: record.BillState(b.holder, b.version, b.locked)}, position, never}
	h.present[id], h.of[b.holder] = t, append(h.of[b.holder], t)
}

// checkLists demands that each page is exactly what its member held, in that range of ids, at the page's position.
func (c *run) checkLists() {
	if len(c.record.Lists) == 0 {
		return
	}
	h := c.books.holdings
	for _, tenures := range h.of {
		slices.SortStableFunc(tenures, func(a, b *tenure) int { return cmp.Compare(a.ID, b.ID) })
	}
	for _, list := range c.record.Lists {
		c.Lists++
		c.checkFresh("list", list.Answer)
		tenures := h.of[list.Member]
		var want []record.Held
		for _, t := range tenures[sort.Search(len(tenures), func(i int) bool { return tenures[i].ID > list.After }):] {
			if list.Through != "" && t.ID > list.Through {
				break
			}
			if t.from < list.Size && list.Size <= t.until {
				want = append(want, t.Held)
			}
		}
		got := slices.DeleteFunc(slices.Clone(list.Bills), func(held record.Held) bool { return h.older[held.ID] })
		if i := agreeing(got, want); i < max(len(got), len(want)) || list.Size > c.Entries {
			c.broke(ExactReads, "the list of %s at %v (node %q) has %v where the state at its size, %d, has %v", list.Member, list.Return, list.Node,
				got[i:min(i+1, len(got))], list.Size, want[i:min(i+1, len(want))])
		}
	}
}

// checkCheckpointReads holds checkpoints to their sessions. checkRoots has their certificates.
func (c *run) checkCheckpointReads() {
	for _, answer := range c.record.Checkpoints {
		c.Checkpoints++
		c.checkFresh("checkpoint", answer)
	}
}

// agreeing returns for how many items two lists are the same.
func agreeing[T comparable](a, b []T) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}
