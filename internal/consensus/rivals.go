package consensus

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// On long links campaigns overlap despite the stagger, and each split vote costs several round trips.
// So all nodes rank campaigns alike, and give way to the best. No safety rule depends on the ranking.

type campaign struct {
	name           string
	lastTerm, size uint64 // of its log
}

// rival is a campaign that this node has let go first. It does so once in a term, and for a limited
// time, since the rival may be unable to hear its answers.
type rival struct {
	campaign
	since time.Duration
}

func (c *Core) ownCampaign() campaign { return campaign{c.name, c.log.Term(), c.log.Size()} }

func campaignOf(name string, ask *Message) campaign { return campaign{name, ask.LastTerm, ask.Size} }

// compareLog orders logs as Raft does. Votes go by this alone.
func (a campaign) compareLog(b campaign) int {
	return cmp.Or(cmp.Compare(a.lastTerm, b.lastTerm), cmp.Compare(a.size, b.size))
}

// outranks goes by log, and then by the order of the voters.
func (c *Core) outranks(a, b campaign) bool {
	if order := a.compareLog(b); order != 0 {
		return order > 0
	}
	for name := range voters(c.log.Roster()) {
		if name == a.name || name == b.name {
			return name != b.name
		}
	}
	return false
}

// meetRival acts on having granted a pre-vote.
func (c *Core) meetRival(other campaign) {
	e := &c.election
	known := slices.ContainsFunc(e.rivals, func(r rival) bool { return r.name == other.name })
	if !known && (c.role != PreCandidate || c.outranks(other, c.ownCampaign())) {
		c.role, e.rivals = Follower, append(e.rivals, rival{other, c.clock.now + c.jitter(c.timing.Heartbeat)})
	}
}

// onSplit acts on meeting another candidate of the same term. The better of the two waits only until
// it would have heard of a winner, and needs no new pre-votes. The other leaves it time for that.
func (c *Core) onSplit(other campaign) {
	if e := &c.election; c.outranks(other, c.ownCampaign()) {
		e.rivals = append(e.rivals, rival{other, c.clock.now + c.timing.Heartbeat})
	} else if e.splitAt == 0 {
		e.splitAt = c.clock.now
	}
}

// rerunDue allows for the farthest voter, since the rival's majority may be further than this node's.
func (c *Core) rerunDue() bool {
	splitAt := c.election.splitAt
	return splitAt > 0 && c.clock.due(splitAt+c.timing.Heartbeat+c.ballotTrip(slices.Collect(c.otherVoters())...))
}

// awaits tells whether a rival's request for votes could still be on its way. The time is worked out
// anew at each call, since a node that has just started learns its distances only meanwhile.
func (c *Core) awaits(r rival) bool {
	return !c.clock.due(r.since + c.timing.Heartbeat + 2*c.ballotTrip(r.name))
}

func (c *Core) givesWay() bool { return slices.ContainsFunc(c.election.rivals, c.awaits) }

// awaitsBetter keeps apart two campaigns that cannot hear each other.
func (c *Core) awaitsBetter(other campaign) bool {
	return slices.ContainsFunc(c.election.rivals, func(r rival) bool {
		return r.name != other.name && c.outranks(r.campaign, other) && c.awaits(r)
	})
}

// ballotTrip is the round trip to the named nodes, and to the voters that an election needs. It can be
// longer than the reach, which counts nodes that may not vote, and only one set.
func (c *Core) ballotTrip(names ...string) time.Duration {
	trip := c.reach
	for _, name := range slices.AppendSeq(names, maps.Keys(c.election.preVotes)) {
		if name != c.name {
			trip = max(trip, c.link(name).roundTrip)
		}
	}
	return trip
}
