package consensus

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/node/placement"
)

// On long links campaigns overlap despite the stagger, and each split vote costs several round trips.
// So all nodes rank campaigns alike, and give way to the best. No safety rule depends on the ranking.

type campaign struct {
	name           string
	lastTerm, size uint64 // of its log
	remoteness     uint64 // from its last leader, in steps of placement.ClearGain
	leaving        bool   // by that log
}

// rival is another node's campaign in this term. Every wait for one is bounded, since it may be unable to win.
type rival struct {
	campaign
	stood          bool // it has asked for votes, at metAt
	metAt, heardAt time.Duration
	blockingSince  time.Duration // since when this node could have stood but for it; 0 if it could not yet
}

func (c *Core) ownCampaign() campaign {
	return campaign{c.name, c.log.Term(), c.log.Size(), c.election.remoteness, isLeaving(c.log.Roster(), c.name)}
}

// remoteness counts only for the first election after a leader is lost. Later it gives nobody a head start.
func (c *Core) remoteness() uint64 {
	l := c.peers.links[c.election.lastLeader]
	if l == nil || c.clock.since(c.election.heardAt) > 3*c.timing.ElectionTimeout {
		return 0
	}
	return uint64(l.roundTrip / placement.ClearGain)
}

// campaignOf reads a request for a vote or a pre-vote.
func campaignOf(name string, ask *Message) campaign {
	return campaign{name, ask.LastTerm, ask.Size, ask.Remoteness, ask.Leaving}
}

// ask makes a request for a vote or a pre-vote.
func (a campaign) ask(kind Kind) *Message {
	return &Message{Kind: kind, LastTerm: a.lastTerm, Size: a.size, Remoteness: a.remoteness, Leaving: a.leaving}
}

// compareLog orders logs as Raft does. Votes go by this alone.
func (a campaign) compareLog(b campaign) int {
	return cmp.Or(cmp.Compare(a.lastTerm, b.lastTerm), cmp.Compare(a.size, b.size))
}

// outranks goes by log. Then the one that was nearer to the lost leader comes first, since it has noticed
// sooner, and that leader was placed near a majority. Then come those that stay, and then the lower name.
// It must not ask this node's roster. A voter that lacks a transition would hold back the campaign to which
// the other gives way, until both waits end together and split the vote, time after time.
func (a campaign) outranks(b campaign) bool {
	if order := a.compareLog(b); order != 0 {
		return order > 0
	}
	if a.remoteness != b.remoteness {
		return a.remoteness < b.remoteness
	}
	if a.leaving != b.leaving {
		return b.leaving
	}
	return a.name < b.name
}

// meetRival acts on a request for a vote or a pre-vote.
func (c *Core) meetRival(other campaign) *rival {
	e := &c.election
	at := slices.IndexFunc(e.rivals, func(r *rival) bool { return r.name == other.name })
	if at < 0 {
		at, e.rivals = len(e.rivals), append(e.rivals, &rival{metAt: c.clock.now})
	}
	e.rivals[at].campaign, e.rivals[at].heardAt = other, c.clock.now
	return e.rivals[at]
}

func (c *Core) meetCandidate(other campaign) {
	r := c.meetRival(other)
	r.stood, r.metAt = true, c.clock.now
}

// contends tells whether a rival may still stand, and could have this node's vote.
func (c *Core) contends(r *rival) bool {
	return c.peers.inTouch(r.name) && !c.shuns(r.name) && !c.disowning.accuses(r.name) &&
		c.clock.since(r.heardAt) < c.timing.ElectionTimeout+c.syncTime()
}

// rivalTime is how long a rival that can win needs to show it. It is worked out anew at each call, since a
// node that has just started learns its distances only meanwhile.
func (c *Core) rivalTime() time.Duration { return c.timing.Heartbeat + c.syncTime() + c.ballotTrip() }

// syncTime guesses for how long a rival is silent while it stores its vote. It goes by this node's own disk,
// unless a stall of that is long over.
func (c *Core) syncTime() time.Duration {
	if took := c.disk.syncTook; took <= c.timing.SlowSync || c.slowWithin(2*took) {
		return took
	}
	return 0
}

// givesWay is for a node that has the pre-votes to stand. It waits one turn for the worse rivals that it has
// asked, until their pre-votes show that they wait for it. It waits two for a better rival, so that it outlasts
// that one's wait. The time counts from now, since whatever has made this node electable may have done the same for them.
func (c *Core) givesWay() bool {
	turns, since := 1, time.Duration(0)
	for _, r := range c.election.rivals {
		better := r.outranks(c.ownCampaign())
		unanswered := !c.election.preVotes[r.name] && isVoter(c.log.Roster(), r.name)
		if c.contends(r) && (better || unanswered) {
			r.blockingSince = cmp.Or(r.blockingSince, c.clock.now)
			if since = max(since, r.blockingSince); better {
				turns = 2
			}
		}
	}
	return since > 0 && !c.clock.due(since+time.Duration(turns)*c.rivalTime())
}

// awaitsBetter keeps apart two campaigns that cannot hear each other.
func (c *Core) awaitsBetter(other campaign) bool {
	return slices.ContainsFunc(c.election.rivals, func(r *rival) bool {
		return r.name != other.name && r.outranks(other) && c.contends(r) && !c.clock.due(r.metAt+c.headStart(r))
	})
}

// headStart is for how long a voter holds worse campaigns back for a rival. For one that has stood, it lasts
// until that one has had time to find the vote split, and to stand again. Two that split a vote are in step,
// and would otherwise split the next too. That time depends on the rival's farthest voter, which may be far
// from it though all are near to this node.
func (c *Core) headStart(r *rival) time.Duration {
	if r.stood {
		return 2*c.timing.resultTime(max(c.ballotTrip(), c.timing.farTrip())) + c.syncTime()
	}
	return c.rivalTime()
}

// ballotTrip is the round trip to the farthest voter in touch. Any of them may be needed: the reach counts
// nodes that may not vote, and only one set, and a rival's majority may be further than this node's.
// A rival counts too, since it may be a voter by a transition that this node lacks.
func (c *Core) ballotTrip() time.Duration {
	trip := c.reach // which outlasts a short partition
	count := func(name string) {
		if c.peers.inTouch(name) {
			trip = max(trip, c.peers.likelyTrip(name))
		}
	}
	for name := range c.otherVoters() {
		count(name)
	}
	for _, r := range c.election.rivals {
		count(r.name)
	}
	return trip
}

// backs tells whether the node that has had this one's pre-vote may yet ask for its vote.
func (c *Core) backs() bool {
	return c.election.backed != "" && c.clock.since(c.election.backedAt) < c.timing.ElectionTimeout
}

func (c *Core) outranksBacked(other campaign) bool {
	return !slices.ContainsFunc(c.election.rivals, func(r *rival) bool { return r.name == c.election.backed && r.outranks(other) })
}

// chosen returns the node that leads or is likely to, and in which term. Writes that are sent there before the
// election is over have crossed the distance by then, and warmed the link.
func (c *Core) chosen() (name string, term uint64) {
	switch {
	case c.leader() != "":
		return c.leader(), c.term
	case c.backs():
		return c.election.backed, c.term + 1
	case c.following == nil && (c.votedFor != c.name || c.role == Candidate):
		return c.votedFor, c.term
	}
	return "", c.term
}
