package consensus

import (
	"slices"
	"time"
)

// Where all nodes are near, commit needs only the quickest few. The other voters are spares: they get entries once those
// are committed, many rounds' worth in a message. So a spare signs nothing and seldom
// syncs, which leaves the network and any shared disk to the others. See journal/decisions/round.md.

const (
	// newsWait is how long a near follower at which nobody waits may go without news of a commit.
	newsWait = 8 * time.Millisecond
	// stallRounds is by how many of the shortest root intervals a commit may be overdue before the spares are fed too.
	stallRounds = 3
	// stallMemory is how many times as long as it has stood still they are fed afterwards. A busy disk
	// causes a short stall many times a second, and that must not cost the spares for good.
	stallMemory = 4
)

// sparing is what a replicator keeps for that.
type sparing struct {
	prompt    int           // how many followers must be fed at once, or 0 if there are no spares
	moved     uint64        // the commit point when it last looked
	movedAt   time.Duration // since when commit has waited there; 0 if nothing is uncommitted
	feedUntil time.Duration // the spares are fed like the others until then
}

// chooseSpares runs at each heartbeat. Beyond the followers that commit needs, it keeps one prompt for each four voters, so that
// neither a failure nor the housekeeping of a few holds a commit up. They are the first in the order of campaigns,
// since a spare's log would lose an election.
func (c *Core) chooseSpares() {
	l := c.leading
	l.spareNone()
	var fit []*progress
	var took []time.Duration
	for _, p := range l.followers {
		if p.voter && p.link.roundTrip >= leastFarTrip {
			return
		}
		if p.voter && p.confirmed && p.refusal == NotRefused && c.keepsPace(p) {
			fit, took = append(fit, p), append(took, l.syncTime(p))
		}
	}
	set := &l.roster.Current
	prompt := set.Majority() - 1 + max(1, len(set.Voters)/4) // the leader signs too
	if len(fit) <= prompt || l.roster.Next != nil || c.inSurge() {
		return
	}
	slices.Sort(took)
	slow := 2*took[prompt-1] + c.timing.RootInterval
	l.prompt = prompt
	for _, p := range fit {
		if prompt > 0 && l.syncTime(p) <= slow {
			prompt--
		} else {
			p.spare = c.clock.now >= p.usedUntil
		}
	}
}

// syncTime is how long a follower has lately taken to sync what it is sent.
func (r *replicator) syncTime(p *progress) time.Duration {
	if len(p.window) == 0 {
		return p.took
	}
	return max(p.took, r.clock.since(p.window[0].sentAt))
}

func (r *replicator) spareNone() {
	r.prompt = 0
	for _, p := range r.followers {
		p.spare = false
	}
}

// watchSpares feeds everyone once a link is lost, the lead is being passed, or commit has stood still.
func (r *replicator) watchSpares() {
	if r.commit >= r.voterEnd {
		r.movedAt = 0
	} else if r.movedAt == 0 || r.moved != r.commit {
		r.moved, r.movedAt = r.commit, r.clock.now
	}
	if r.movedAt > 0 && r.clock.due(r.movedAt+r.patience) {
		r.feedUntil = max(r.feedUntil, r.clock.now+stallMemory*min(r.clock.since(r.movedAt), r.timing.Heartbeat))
	}
	linked := 0
	for _, p := range r.followers {
		if p.voter && !p.spare && p.link.up {
			linked++
		}
	}
	if linked < r.prompt || r.linger == 0 {
		r.spareNone()
	}
}

// spares tells whether a follower gets only committed entries just now.
func (r *replicator) spares(p *progress) bool { return p.spare && r.clock.now >= r.feedUntil }

// await notes that a follower's clients wait for a certificate of at least that size. A lone read leaves it a spare,
// since every node tries one now and then for its health check.
func (r *replicator) await(p *progress, size uint64, write bool) {
	if memory := 2 * r.timing.ElectionTimeout; write || p.awaited > 0 && r.clock.since(p.awaitedAt) < memory {
		p.spare, p.usedUntil = false, r.clock.now+memory
	}
	p.awaited, p.awaitedAt = max(p.awaited, size), r.clock.now
}
