package consensus

import (
	"slices"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
)

// Greeted reports what a peer runs. It comes before the LinkUp of the connection on which the peer said so.
func (c *Core) Greeted(name string, release governance.Release) {
	l := c.peers.link(name)
	l.release, l.greetedAt = release, c.clock.now
}

func (c *Core) releaseOf(name string) governance.Release {
	if name == c.name {
		return c.config.Release
	}
	return c.peers.link(name).release
}

// CheckVote returns why the leader must not append a vote that makes the roster at its tip into after, or nil.
// What a client has found out is stale when its vote arrives. Only the leader knows the voters at that very position.
func (c *Core) CheckVote(after *governance.Roster) error {
	if own := c.config.Release.Supports; after.ApplyVersion > c.log.Roster().ApplyVersion && after.ApplyVersion > own {
		return rules.NotNow(governance.RuleWouldHalt, "it would stop the leader, %s, whose release runs apply only up to version %d; upgrade that node first", c.name, own)
	}
	goesOnWithout := func(unreached []string) error {
		return c.log.Roster().CheckMajorities(after, func(name string) (governance.Release, bool) {
			return c.releaseOf(name), (name == c.name || c.couldSign(c.leading.byName[name])) && !slices.Contains(unreached, name)
		})
	}
	if err := goesOnWithout(nil); err != nil || after.Admits(c.config.Release) {
		return err
	}
	// This node's links end with the vote, so another must be able to gather the majority over its own.
	for _, p := range c.leading.followers {
		if c.log.Roster().Current.Has(p.name) && c.couldSign(p) && after.Admits(p.link.release) && goesOnWithout(p.unreached) == nil {
			return nil
		}
	}
	return rules.NotNow(governance.RuleWouldHalt, "it would shut out the leader, %s, and none of the voters that would go on reaches a majority without it; mend their links first", c.name)
}

// couldSign tells whether a follower has shown that it takes this leader's entries, and is confirmed. What it
// said before its last greeting may have come from an earlier start.
func (c *Core) couldSign(p *progress) bool {
	if p == nil || !c.up(p) || p.heardAt <= p.link.greetedAt {
		return false
	}
	stuck := p.refusal != NotRefused || len(p.window) > 0 && c.clock.since(p.window[0].sentAt) > c.timing.ElectionTimeout+p.link.roundTrip
	return p.confirmed && p.match >= c.leading.began && !stuck && !p.fetching && p.failedLoads == 0
}
