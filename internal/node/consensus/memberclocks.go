package consensus

import (
	"maps"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// The members' clocks never move a date. They only say how far ledger time may follow a jump of the voters' clocks, and which
// deadlines are not open once those have fallen back. A member need reach only its own node, so each node passes on what
// it has been told. That is hearsay, so of two reports the more cautious counts, and a false one can only make a deadline wait.

// membersKeptFor is how long another node's word of the members' clocks counts. It outlasts that node's restart.
const membersKeptFor = 10 * time.Minute

// MemberClock is what a member's client has said of the time.
type MemberClock struct {
	Member string
	Clock  entry.Time
}

// memberClocks is what all nodes have been told.
type memberClocks struct {
	clock   *clock
	reports map[string]report // by node
	told    int               // how many members this node's last report named
}

// report has offsets in place of clocks.
type report struct {
	offsets []MemberClock
	until   time.Duration // a reading of Now.Elapsed
}

// own returns the clocks that members have told this node.
func (m *memberClocks) own() (clocks []MemberClock) {
	for _, member := range slices.Sorted(maps.Keys(m.clock.reading.Told)) {
		clocks = append(clocks, MemberClock{member, m.clock.reading.ToldBase + m.clock.reading.Told[member]})
	}
	return clocks[:min(len(clocks), governance.MaxMembers)]
}

func (m *memberClocks) heard(from string, clocks []MemberClock) {
	r := report{until: m.clock.reading.Elapsed + membersKeptFor}
	for _, c := range clocks {
		r.offsets = append(r.offsets, MemberClock{c.Member, m.clock.offsetOf(c.Clock)})
	}
	m.reports[from] = r
}

func earlierOf(a, b entry.Time) entry.Time { return min(a, b) }
func laterOf(a, b entry.Time) entry.Time   { return max(a, b) }

// offsets has one offset for each member, which choose picks among the reports.
func (m *memberClocks) offsets(choose func(a, b entry.Time) entry.Time) map[string]entry.Time {
	offsets := map[string]entry.Time{}
	for member, lead := range m.clock.reading.Told {
		offsets[member] = m.clock.offsetOf(m.clock.reading.ToldBase + lead)
	}
	maps.DeleteFunc(m.reports, func(_ string, r report) bool { return r.until <= m.clock.reading.Elapsed })
	for _, r := range m.reports {
		for _, c := range r.offsets {
			if other, has := offsets[c.Member]; has {
				c.Clock = choose(c.Clock, other)
			}
			offsets[c.Member] = c.Clock
		}
	}
	return offsets
}

// bearOut returns the latest offset that some member has reached, and the latest that has fewer than so many opponents.
func (m *memberClocks) bearOut(opponents int) (latest, unopposed entry.Time) {
	offsets := slices.Sorted(maps.Values(m.offsets(earlierOf)))
	switch {
	case len(offsets) == 0:
		return 0, entry.MaxClock
	case len(offsets) < opponents:
		return offsets[len(offsets)-1], entry.MaxClock
	}
	return offsets[len(offsets)-1], offsets[opponents-1]
}

// reached returns the latest offsets that one member and that two have reached, or 0.
func (m *memberClocks) reached() (byOne, byTwo entry.Time) {
	offsets := append([]entry.Time{0, 0}, slices.Sorted(maps.Values(m.offsets(laterOf)))...)
	return offsets[len(offsets)-1], offsets[len(offsets)-2]
}

// behind returns the members whose clocks have not reached an offset.
func (m *memberClocks) behind(offset entry.Time) []string {
	offsets := m.offsets(earlierOf)
	maps.DeleteFunc(offsets, func(_ string, own entry.Time) bool { return own >= offset })
	return slices.Sorted(maps.Keys(offsets))
}

// past returns the members whose clocks are past an offset.
func (m *memberClocks) past(offset entry.Time) []string {
	offsets := m.offsets(laterOf)
	maps.DeleteFunc(offsets, func(_ string, own entry.Time) bool { return own <= offset })
	return slices.Sorted(maps.Keys(offsets))
}

// tellMemberClocks goes with each round of pings.
func (c *Core) tellMemberClocks(to string) {
	if len(c.clock.reading.Told) > 0 && c.log.Roster().Has(governance.VotersClocks) && c.peers.link(to).readsClocks() {
		c.send(to, &Message{Kind: KindMemberClocks, MemberClocks: c.members.own()})
	}
}
