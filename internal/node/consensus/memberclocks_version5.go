package consensus

import (
	"maps"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// A member need reach only its own node, so the nodes pass on what they hear of the members' clocks. Those clocks are weighed
// in two ways. To hold ledger time back, the later of two counts. To shorten the wait after an outage, the earlier does.

// sameTimeWithin allows for the time that the members' readings take to reach a node.
const sameTimeWithin = time.Second

// membersTraits says in a ping whose time this node passes on. It is 0 if the node has none.
func (d *dater) membersTraits() Traits {
	now := &d.clock.reading
	if now.Members == 0 {
		return 0
	}
	lead, spoke := now.MemberLeads[d.owner]
	return Said | OfSeveral.when(!now.OwnerAlone) | OwnerAgrees.when(spoke && lead.Add(sameTimeWithin) >= 0)
}

// nameMembers adds to a ping what its receiver needs to count each member once.
func (d *dater) nameMembers(ping *Message) {
	now := &d.clock.reading
	heard := slices.Sorted(maps.Keys(now.MemberLeads)) // some may have just left
	ping.Traits, ping.Heard = ping.Traits|Named, heard[:min(len(heard), governance.MaxMembers)]
	if lead, spoke := now.MemberLeads[d.owner]; spoke {
		ping.OwnerClock = now.Members + lead
	}
}

func (d *dater) heardMembers(from string, m *Message) {
	if l := d.peers.link(from); m.Members != 0 {
		l.membersOffset, l.membersUntil, l.membersTraits = d.clock.offsetOf(m.Members), d.clock.reading.Elapsed+membersKeptFor, m.Traits
		l.membersNamed, l.ownerOffset = m.Heard, d.clock.offsetOf(m.OwnerClock)
		d.weighMembers()
	}
}

// weighMembers finds the members' time as all nodes have heard it. Each member's nodes have one word. One member's word alone
// does not count, or it could hold ledger time back after an outage. But a set that bears no dishonest voter believes one
// which says that it has heard two members.
func (d *dater) weighMembers() {
	k, roster := d.clock, d.log.Roster()
	byOwner, byMember := map[string]entry.Time{}, map[string]entry.Time{}
	ofSeveral, trusting := k.reading.Members != 0 && !k.reading.OwnerAlone, !slices.ContainsFunc(setsOf(roster), governance.BearsDishonestMember)
	for _, node := range roster.Directory().Nodes {
		if node.Name == d.peers.own {
			d.owner = node.Owner
		} else if l := d.peers.links[node.Name]; l != nil && node.Role != governance.Retired && k.reading.Elapsed < l.membersUntil {
			byOwner[node.Owner] = l.membersOffset
			ofSeveral = ofSeveral || trusting && l.membersTraits.has(OfSeveral) && isVoter(roster, node.Name)
			if l.membersTraits.has(OwnerAgrees) {
				byMember[node.Owner] = l.membersOffset
			}
		}
	}
	if k.reading.Members != 0 {
		byOwner[d.owner] = k.offsetOf(k.reading.Members)
		for member, lead := range k.reading.MemberLeads {
			byMember[member] = byOwner[d.owner] + lead
		}
	}
	d.memberOffsets = slices.Sorted(maps.Values(byMember))
	if d.membersHeard = ofSeveral || len(byOwner) >= 2; d.membersHeard {
		d.members = slices.Sorted(maps.Values(byOwner))[len(byOwner)/2]
		if most, known := d.notPassedByMost(); known && between(most, d.members) > clockSlack {
			d.members = most
		}
	}
}

// notPassedByMost returns the earliest offset that most of the connected members have not passed, among them the owners of a majority
// of the voters. It caps the median of the nodes' reports, in which a member counts once for every node that it reaches.
func (d *dater) notPassedByMost() (offset entry.Time, known bool) {
	roster := d.log.Roster()
	clocks, connected := d.ownClocks()
	for i, offset := range slices.Sorted(maps.Values(clocks)) {
		ownerIsAmong := func(name string) bool {
			node, _ := roster.Directory().Node(name)
			clock, told := clocks[node.Owner]
			return told && clock <= offset
		}
		if i >= max(1, connected/2) && quorum(roster, ownerIsAmong) {
			return offset, true
		}
	}
	return 0, false
}

// ownClocks returns the latest offset that each member has told this node or a node of its own, and the number of members
// that any node has heard. A node that makes members up only raises that number, which holds no time back.
func (d *dater) ownClocks() (clocks map[string]entry.Time, connected int) {
	k, named := d.clock, map[string]bool{}
	clocks = map[string]entry.Time{}
	for member, lead := range k.reading.MemberLeads {
		clocks[member], named[member] = k.offsetOf(k.reading.Members)+lead, true
	}
	for _, node := range d.log.Roster().Directory().Nodes {
		l := d.peers.links[node.Name]
		if l == nil || node.Role == governance.Retired || k.reading.Elapsed >= l.membersUntil {
			continue
		}
		for _, member := range l.membersNamed {
			if named[member] = true; member == node.Owner {
				clocks[member] = max(clocks[member], l.ownerOffset)
			}
		}
	}
	return clocks, len(named)
}

// reachedByMembers returns the latest offset that most of the members who have told the time have reached, or 0. They must be at
// least two. Each counts once, by its own clock, however many nodes it has spoken to.
func (d *dater) reachedByMembers() entry.Time {
	heard := len(d.memberOffsets)
	if needed := max(2, heard/2+1); needed <= heard {
		return d.memberOffsets[heard-needed]
	}
	return 0
}
