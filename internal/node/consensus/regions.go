package consensus

import (
	"slices"
	"time"
)

// Nobody configures regions. Each voter tells every far voter, in its pings, which others are near it. So whoever
// wins an election knows the regions already.

const (
	// leastFarTrip is the round trip from which it pays to treat a node as far.
	leastFarTrip = 10 * time.Millisecond
	// A node is near if it is this many times nearer than the far one.
	nearFactor = 4
)

// region is some followers that vote, and are near each other.
type region []*progress

func (r region) has(name string) bool {
	return slices.ContainsFunc(r, func(p *progress) bool { return p.name == name })
}

// nearerThan returns the voters that are much nearer than the named node, if that is far.
func (c *Core) nearerThan(name string) (near []string) {
	for other := range c.otherVoters() {
		if c.peers.muchNearer(other, name) {
			near = append(near, other)
		}
	}
	return near
}

// nearToTell adds those that are about to vote. Each would otherwise be sent its own copy of the entries until the next ping.
func (c *Core) nearToTell(name string) []string {
	near := c.nearerThan(name)
	if roster := c.log.Roster(); roster.Target != nil {
		for _, voter := range roster.Target.Voters {
			if !isVoter(roster, voter.Name) && c.peers.muchNearer(voter.Name, name) {
				near = append(near, voter.Name)
			}
		}
	}
	return near
}

// findRegions groups the far voters. Two share a region only if each says that the other is near.
func (r *replicator) findRegions(near map[string][]string, surging bool) {
	r.regions, r.home = nil, nil
	for _, p := range r.followers {
		if p.region = nil; !p.voter || p.link.roundTrip < leastFarTrip {
			continue
		}
		apart := func(q *progress) bool {
			return !slices.Contains(near[p.name], q.name) || !slices.Contains(near[q.name], p.name)
		}
		i := slices.IndexFunc(r.regions, func(group region) bool { return !slices.ContainsFunc(group, apart) })
		if i < 0 {
			i, r.regions = len(r.regions), append(r.regions, nil)
		}
		r.regions[i] = append(r.regions[i], p)
	}
	for _, group := range r.regions {
		for _, p := range group {
			p.region = group
		}
	}
	r.findHome(surging)
}

// findHome lets the leader's neighbours share a relay too, since in a backlog its uplink is what limits all regions.
// reviewRelays decides when they do.
func (r *replicator) findHome(surging bool) {
	var home region
	far := 0
	for _, p := range r.followers {
		if p.region != nil {
			far++
		} else if p.voter && p.link.roundTrip > 0 {
			home = append(home, p)
		}
	}
	if far > len(home) {
		r.home = home
		for _, p := range home {
			p.region = home
		}
	} else if surging {
		r.spreadLoad(home)
	}
}
