package check

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/record"
)

// checkWrites compares each answer to a write with the ledger.
func (c *run) checkWrites() {
	h := c.history
	sendings := make([]int32, len(h.slots))
	firsts := map[record.Fingerprint]bool{}
	for _, w := range c.record.Writes {
		c.Results[w.Result.String()]++
		position, present := h.positions[w.ID]
		if present {
			if sendings[position]++; sendings[position] > 1 {
				c.Duplicates++
			}
		}
		switch w.Result {
		case record.Saved:
			if w.Position >= c.Entries || h.slots[w.Position].write != w.ID || h.slots[w.Position].leaf != w.Leaf {
				c.broke(SavedSurvives, "the write saved at %v is not at position %d (elsewhere: %t, %d)", w.Return, w.Position, present, position)
			}
			if w.First && firsts[w.ID] {
				c.broke(OneEntry, "two answers each claim to be the first for position %d", w.Position)
			} else if w.First {
				firsts[w.ID] = true
			}
		case record.Refused:
			if present {
				c.broke(RefusedAbsent, "position %d was refused at %v: %s", position, w.Return, w.Reason)
			} else if !w.Contested {
				c.broke(ValidWritesSaved, "a valid write was refused at %v: %s", w.Return, w.Reason)
			} else if _, won := h.used[w.Race]; w.Race != 0 && !won {
				c.broke(OneEntry, "a write lost a race at %v that no write won: %s", w.Return, w.Reason)
			}
		case record.NotNow:
			if present && position < w.AsOf {
				c.broke(RefusedAbsent, "position %d was called not saved as of size %d: %s", position, w.AsOf, w.Reason)
			}
		}
	}
	for position := c.record.Before; position < c.Entries; position++ {
		if id := h.slots[position].write; id != 0 && sendings[h.positions[id]] == 0 {
			c.broke(OnlySent, "no client sent the write at position %d", position)
		}
	}
}

// clockTolerance is how far the voters' clocks may be ahead of the driver's. A node believes a smaller jump.
const clockTolerance = 5 * time.Minute

// checkDates demands that no wrong clock has carried ledger time ahead. That time never runs backward, so the
// last entry tells. No write may be dated ahead either, unless the voters have started with wrong clocks. A run that no client saw end has nothing to compare it with.
func (c *run) checkDates() {
	var end record.Instant
	for _, certificate := range c.record.Certificates {
		end = max(end, certificate.Seen)
	}
	latest := c.history.time
	if !slices.ContainsFunc(c.record.Faults, func(f record.Fault) bool { return f.Kind == record.WrongStart }) {
		latest = max(latest, c.history.lastDate)
	}
	if dated := record.Instant(latest) * record.Instant(time.Millisecond); end > 0 && dated.Sub(end) > clockTolerance {
		c.broke(TimeNotAhead, "the last entry is dated %v after the last certificate was seen", dated.Sub(end))
	}
}

// sighting is a client learning that the ledger has at least size committed entries.
type sighting struct {
	at   record.Instant
	size uint64
}

// floor answers how large the ledger was known to be at any time.
type floor []sighting

func newFloor(sightings []sighting) floor {
	slices.SortFunc(sightings, func(a, b sighting) int { return cmp.Compare(a.at, b.at) })
	var rising floor
	for _, s := range sightings {
		if len(rising) == 0 || s.size > rising[len(rising)-1].size {
			rising = append(rising, s)
		}
	}
	return rising
}

// before returns the largest size that was seen strictly before an instant.
func (f floor) before(at record.Instant) uint64 {
	i, _ := slices.BinarySearchFunc(f, at, func(s sighting, at record.Instant) int { return cmp.Compare(s.at, at) })
	if i == 0 {
		return 0
	}
	return f[i-1].size
}

// known returns what all clients together had seen: every receipt and every read.
func (c *run) known() floor {
	var sightings []sighting
	for _, w := range c.record.Writes {
		if w.Result == record.Saved {
			sightings = append(sightings, sighting{w.Return, w.Position + 1})
		}
	}
	for r := range c.answers {
		sightings = append(sightings, sighting{r.Return, r.Size})
	}
	return newFloor(sightings)
}

// firstCalls returns when the write at each position was first sent, or 0.
func (c *run) firstCalls() []record.Instant {
	calls := make([]record.Instant, c.Entries)
	for _, w := range c.record.Writes {
		if position, ok := c.history.positions[w.ID]; ok && (calls[position] == 0 || w.Call < calls[position]) {
			calls[position] = w.Call
		}
	}
	return calls
}

// checkOrder demands that the ledger's order respects real time: a write never lands among entries
// that somebody had seen committed before it was sent.
func (c *run) checkOrder() {
	for position, call := range c.history.calls {
		if size := c.history.known.before(call); uint64(position) < size {
			c.broke(OneOrder, "position %d was first sent at %v, when size %d was already committed", position, call, size)
		}
	}
}
