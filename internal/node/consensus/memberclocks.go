package consensus

import (
	"maps"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// The members' clocks never move a date. They only say how far ledger time may follow a jump of the voters' clocks.
// A member need reach only its own node, so each node passes on what it has been told. That is hearsay, so of two
// reports the earlier counts, and a false one can only make a lapse wait.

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

func (m *memberClocks) offsets() map[string]entry.Time {
	offsets := map[string]entry.Time{}
	for member, lead := range m.clock.reading.Told {
		offsets[member] = m.clock.offsetOf(m.clock.reading.ToldBase + lead)
	}
	maps.DeleteFunc(m.reports, func(_ string, r report) bool { return r.until <= m.clock.reading.Elapsed })
	for _, r := range m.reports {
		for _, c := range r.offsets {
			if earlier, has := offsets[c.Member]; !has || c.Clock < earlier {
				offsets[c.Member] = c.Clock
			}
		}
	}
	return offsets
}

// bearOut returns the latest offset that some member has reached, and the latest that at most one has not.
func (m *memberClocks) bearOut() (latest, unopposed entry.Time) {
	offsets := slices.Sorted(maps.Values(m.offsets()))
	switch len(offsets) {
	case 0:
		return 0, entry.MaxClock
	case 1:
		return offsets[0], entry.MaxClock
	}
	return offsets[len(offsets)-1], offsets[1]
}

// behind returns the members whose clocks have not reached an offset.
func (m *memberClocks) behind(offset entry.Time) []string {
	offsets := m.offsets()
	maps.DeleteFunc(offsets, func(_ string, own entry.Time) bool { return own >= offset })
	return slices.Sorted(maps.Keys(offsets))
}

// tellMemberClocks goes with each round of pings.
func (c *Core) tellMemberClocks(to string) {
	if len(c.clock.reading.Told) > 0 && c.log.Roster().Has(governance.VotersClocks) && c.peers.link(to).readsClocks() {
		c.send(to, &Message{Kind: KindMemberClocks, MemberClocks: c.members.own()})
	}
}
