package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"tidewater.example/tidewater/internal/lab/faults/record"
)

// version is a value, and the position from which a key holds it.
type version struct {
	position uint64
	value    record.Fingerprint
}

// checkReads checks each read by the position that it carries.
func (c *run) checkReads() {
	versions := c.versions()
	for _, r := range c.record.Reads {
		all := versions[r.Key]
		if r.Replayed {
			all = c.books.versions[r.Key]
		}
		next, _ := slices.BinarySearchFunc(all, r.Size, func(v version, size uint64) int { return cmp.Compare(v.position, size) })
		var want version
		if next > 0 {
			want = all[next-1]
		}
		if r.Size > c.Entries || r.Value != want.value {
			c.broke(ExactReads, "a read at %v (node %q) is not the state at its size, %d, which position %d wrote", r.Return, r.Node, r.Size, want.position)
		}
		c.checkFresh("read", r.Answer())
	}
}

func (c *run) checkFresh(what string, r record.Answer) {
	if size := c.history.known.before(r.Call); r.Linearizable && r.Size < size {
		c.broke(FreshReads, "a linearizable %s begun at %v (node %q) shows size %d, after size %d was seen", what, r.Call, r.Node, r.Size, size)
	}
	if size := c.seenBy[r.Session].before(r.Call); r.Size < size {
		c.broke(SessionsAdvance, "session %d went back from size %d to %d with a %s at %v (node %q)", r.Session, size, r.Size, what, r.Return, r.Node)
	}
}

// answers yields every read, list and checkpoint.
func (c *run) answers(yield func(record.Answer) bool) {
	for i := range c.record.Reads {
		if !yield(c.record.Reads[i].Answer()) {
			return
		}
	}
	for _, list := range c.record.Lists {
		if !yield(list.Answer) {
			return
		}
	}
	slices.Values(c.record.Checkpoints)(yield)
}

// versions returns the history of each key that was read, in the ledger's order.
func (c *run) versions() map[record.Fingerprint][]version {
	versions := map[record.Fingerprint][]version{}
	for _, r := range c.record.Reads {
		versions[r.Key] = nil
	}
	for _, w := range c.record.Writes {
		if all, read := versions[w.Key]; read {
			if position, ok := c.history.positions[w.ID]; ok {
				versions[w.Key] = append(all, version{position, w.Value})
			}
		}
	}
	for _, all := range versions {
		slices.SortFunc(all, func(a, b version) int { return cmp.Compare(a.position, b.position) })
	}
	return versions
}

// sessions returns what each session had seen, from its reads and its receipts.
func (c *run) sessions() map[int]floor {
	sightings := map[int][]sighting{}
	for _, w := range c.record.Writes {
		if w.Session != 0 && w.Result == record.Saved {
			sightings[w.Session] = append(sightings[w.Session], sighting{w.Return, w.Position + 1})
		}
	}
	for r := range c.answers {
		if r.Session != 0 {
			sightings[r.Session] = append(sightings[r.Session], sighting{r.Return, r.Size})
		}
	}
	floors := map[int]floor{}
	for session, seen := range sightings {
		floors[session] = newFloor(seen)
	}
	return floors
}

// register is Porcupine's model of one key. A put has an input, and a get an output.
var register = porcupine.Model{
	Init: func() any { return record.Fingerprint(0) },
	Step: func(state, input, output any) (bool, any) {
		if input != nil {
			return true, input
		}
		return state == output, state
	},
}

// checkRegisters looks for a linearization from values and times alone, so it does not rest on the
// positions that nodes report. The ledger only settles whether an unanswered put happened.
func (c *run) checkRegisters() {
	puts := map[record.Fingerprint]record.Write{}
	for _, w := range c.record.Writes {
		if _, present := c.history.positions[w.ID]; !w.Register || w.Result != record.Saved && !present {
			continue
		}
		if w.Result != record.Saved {
			w.Return = math.MaxInt64
		}
		if other, again := puts[w.ID]; again {
			w.Call, w.Return = min(w.Call, other.Call), min(w.Return, other.Return)
		}
		puts[w.ID] = w
	}
	histories := map[record.Fingerprint][]porcupine.Operation{}
	for _, w := range puts {
		histories[w.Key] = append(histories[w.Key], porcupine.Operation{Input: w.Value, Call: int64(w.Call), Return: int64(w.Return)})
	}
	for _, r := range c.record.Reads {
		if operations, ok := histories[r.Key]; ok && r.Linearizable {
			histories[r.Key] = append(operations, porcupine.Operation{Output: r.Value, Call: int64(r.Call), Return: int64(r.Return)})
		}
	}
	for key, operations := range histories {
		c.Linearized += len(operations)
		// A search that runs out of time has shown nothing, so it does not count as a pass.
		if result := porcupine.CheckOperationsTimeout(register, operations, time.Minute); result != porcupine.Ok {
			c.broke(Linearizable, "the %d operations on key %x around %v: %s", len(operations), key, record.Instant(operations[0].Call), result)
		}
	}
}
