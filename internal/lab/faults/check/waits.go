package check

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/faults/record"
)

// Bound is the longest that a write may wait while the needed majorities are up and connected.
const Bound = 2 * time.Second

// span is a stretch of time.
type span struct{ from, to record.Instant }

func (s span) overlap(other span) span { return span{max(s.from, other.from), min(s.to, other.to)} }
func (s span) length() time.Duration   { return s.to.Sub(s.from) }

// need is a node set, and when writes may have needed a majority of it.
type need struct {
	set entry.NodeSet
	span
}

// needs dates the node sets as narrowly as a client can. A set is not needed before the writes that
// precede its transition were sent, nor once a certificate of a later set alone has been seen.
func (c *run) needs() []need {
	var needs []need
	for _, era := range c.history.eras {
		n := need{era.NodeSet, span{0, math.MaxInt64}}
		n.from = slices.Max(append(c.history.calls[:era.transition:era.transition], 0))
		for _, certificate := range c.record.Certificates {
			if certificate.Set > era.Number {
				n.to = min(n.to, certificate.Seen)
			}
		}
		needs = append(needs, n)
	}
	return needs
}

// able tells whether one group of nodes, with a majority of each needed set, was up and fully
// connected throughout a span.
func (c *run) able(needs []need, during span) bool {
	out := map[string]bool{}
	var cuts [][2]string
	for _, fault := range c.record.Faults {
		if during.overlap(span{fault.From, fault.To}).length() > 0 {
			for _, name := range fault.Down {
				out[name] = true
			}
			cuts = append(cuts, fault.Cut...)
		}
	}
	var sets []entry.NodeSet
	for _, n := range needs {
		if during.overlap(n.span).length() > 0 {
			sets = append(sets, n.set)
		}
	}
	// Leaving out a node that is in no set costs nothing, and would only multiply the search.
	outside := func(name string) bool {
		return !slices.ContainsFunc(sets, func(set entry.NodeSet) bool { return set.Has(name) })
	}
	return quorumExists(sets, out, slices.DeleteFunc(cuts, func(cut [2]string) bool { return outside(cut[0]) || outside(cut[1]) }))
}

// inBacklog tells whether a write was submitted with no majority up, in a fault that lets such writes wait.
func (c *run) inBacklog(spans []span, call record.Instant) bool {
	return slices.ContainsFunc(c.record.Faults, func(f record.Fault) bool { return f.Backlog && f.From <= call && call < f.To }) &&
		longestOverlap(spans, span{call, call + 1}).length() == 0
}

// quorumExists leaves out one end of each cut link, in every way, until the rest are connected.
func quorumExists(sets []entry.NodeSet, out map[string]bool, cuts [][2]string) bool {
	for _, set := range sets {
		if !hasMajority(set, func(name string) bool { return !out[name] }) {
			return false
		}
	}
	i := slices.IndexFunc(cuts, func(cut [2]string) bool { return !out[cut[0]] && !out[cut[1]] })
	if i < 0 {
		return true
	}
	for _, name := range cuts[i] {
		out[name] = true
		exists := quorumExists(sets, out, cuts[i+1:])
		delete(out, name)
		if exists {
			return true
		}
	}
	return false
}

// ableSpans returns the longest spans of the run that are able, in ascending order of both ends.
func (c *run) ableSpans(whole span) []span {
	needs := c.needs()
	edges := []record.Instant{whole.from, whole.to}
	for _, fault := range c.record.Faults {
		edges = append(edges, fault.From, fault.To)
	}
	for _, n := range needs {
		edges = append(edges, n.from, n.to)
	}
	edges = slices.DeleteFunc(edges, func(at record.Instant) bool { return at < whole.from || at > whole.to })
	slices.Sort(edges)
	edges = slices.Compact(edges)
	var spans []span
	end := 0
	for start := range edges {
		end = max(end, start)
		reached := end
		for end+1 < len(edges) && c.able(needs, span{edges[start], edges[end+1]}) {
			end++
		}
		if end > reached {
			spans = append(spans, span{edges[start], edges[end]})
		}
	}
	return spans
}

// checkWaits holds every write to the bound. The SDK sends a write again until it is saved or the
// rules answer, so a write that ends as busy or unknown has waited in vain, however soon it ends.
func (c *run) checkWaits() {
	if len(c.record.Writes) == 0 {
		return
	}
	whole := span{math.MaxInt64, 0}
	var waits []time.Duration
	for _, w := range c.record.Writes {
		if whole = (span{min(whole.from, w.Call), max(whole.to, w.Return)}); !w.Flood {
			waits = append(waits, w.Return.Sub(w.Call))
		}
	}
	all := spreadOf(waits)
	c.Duration = whole.length()
	c.MedianWait, c.P99Wait, c.WorstWait = all.P50, all.P99, all.Worst

	spans := c.ableSpans(whole)
	c.listOutages(spans, whole)
	c.listSlow(spans)
	var worst span
	var late []span
	for _, w := range c.record.Writes {
		wait := span{w.Call, w.Return}
		gaveUp := !w.Contested && (w.Result == record.Unknown || w.Result == record.NotNow)
		if w.Flood || !gaveUp && (wait.length() <= min(worst.length(), Bound) || c.inBacklog(spans, w.Call)) {
			continue
		}
		able := longestOverlap(spans, wait)
		if able.length() > worst.length() {
			worst = able
		}
		if able.length() > Bound {
			late = append(late, able)
		} else if gaveUp && able == wait {
			c.broke(ValidWritesSaved, "a valid write sent at %v ended as %v with the majorities up: %s", w.Call, w.Result, w.Reason)
		}
	}
	c.WorstAbleWait, c.WorstAbleWhen = worst.length(), c.circumstances(worst)
	c.reportLate(late)
	for _, fault := range c.record.Faults {
		if fault.Trickle {
			c.checkTrickle(span{fault.From, fault.To})
		}
	}
}

// checkTrickle is for a span in which not all writes can keep the bound. None may wait it out while no other is saved.
func (c *run) checkTrickle(during span) {
	receipts := []record.Instant{during.from, during.to}
	for _, w := range c.record.Writes {
		if w.Result == record.Saved && during.from < w.Return && w.Return < during.to {
			receipts = append(receipts, w.Return)
		}
	}
	slices.Sort(receipts)
	for i := range len(receipts) - 1 {
		stall := span{receipts[i], receipts[i+1]}
		waitsItOut := func(w record.Write) bool { return stall.overlap(span{w.Call, w.Return}).length() > Bound }
		if stall.length() > Bound && slices.ContainsFunc(c.record.Writes, waitsItOut) {
			c.broke(TwoSeconds, "no write was saved for %v %s", stall.length().Round(time.Millisecond), c.circumstances(stall))
		}
	}
}

// countDistant shows whether a run has used the quick path to a receipt. It judges nothing.
func (c *run) countDistant() {
	h := c.history
	for _, w := range c.record.Writes {
		if c.record.RoundTrip == 0 || w.Region == 0 || w.Result != record.Saved || w.Position >= c.Entries || w.Call != h.calls[w.Position] {
			continue
		}
		next, _ := slices.BinarySearchFunc(h.reigns, w.Position, func(r reign, position uint64) int { return cmp.Compare(r.position, position) })
		if next > 0 && c.record.Regions[h.reigns[next-1].leader] != w.Region {
			if c.Distant++; w.Return.Sub(w.Call) < c.record.RoundTrip*3/2 {
				c.Quick++
			}
		}
	}
}

func longestOverlap(spans []span, wait span) (longest span) {
	i, _ := slices.BinarySearchFunc(spans, wait.from, func(s span, at record.Instant) int { return cmp.Compare(s.to, at) })
	for ; i < len(spans) && spans[i].from < wait.to; i++ {
		if shared := spans[i].overlap(wait); shared.length() > longest.length() {
			longest = shared
		}
	}
	return longest
}

// reportLate counts waits that overlap as one violation, since they share a cause.
func (c *run) reportLate(late []span) {
	for worst, count := range overlapping(late, func(s span) span { return s }) {
		c.broke(TwoSeconds, "%d writes waited up to %v %s", count, worst.length().Round(time.Millisecond), c.circumstances(worst))
	}
}

// overlapping sorts waits, and yields the longest of each group that overlaps, with the size of the group.
func overlapping[T any](waits []T, spanOf func(T) span) iter.Seq2[T, int] {
	slices.SortFunc(waits, func(a, b T) int { return cmp.Compare(spanOf(a).from, spanOf(b).from) })
	return func(yield func(T, int) bool) {
		for rest := waits; len(rest) > 0; {
			worst, end, count := rest[0], spanOf(rest[0]).to, 0
			for ; count < len(rest) && spanOf(rest[count]).from <= end; count++ {
				next := spanOf(rest[count])
				if end = max(end, next.to); next.length() > spanOf(worst).length() {
					worst = rest[count]
				}
			}
			if !yield(worst, count) {
				return
			}
			rest = rest[count:]
		}
	}
}

// circumstances says which faults and what backlog a wait met, and how busy the driver's machine was.
func (c *run) circumstances(wait span) string {
	around := span{wait.from.Add(-time.Second), wait.to.Add(time.Second)}
	faults := map[string][]string{}
	for _, fault := range c.record.Faults {
		if fault.From <= wait.to && fault.To >= around.from {
			faults[fault.Kind] = append(faults[fault.Kind], fault.Nodes...)
		}
	}
	var worst record.Pressure
	for _, p := range c.record.Pressure {
		if around.from <= p.At && p.At <= around.to {
			worst.Load, worst.Stall, worst.Sync = max(worst.Load, p.Load), max(worst.Stall, p.Stall), max(worst.Sync, p.Sync)
		}
	}
	backlog := 0
	for i := range c.record.Writes {
		if w := &c.record.Writes[i]; w.Call <= wait.from && wait.from < w.Return {
			backlog++
		}
	}
	return fmt.Sprintf("(from %v, with %d pending; faults %v; load average %.0f, driver stalled %v, its sync took %v)",
		wait.from, backlog, faults, worst.Load, worst.Stall.Round(time.Millisecond), worst.Sync.Round(time.Millisecond))
}
