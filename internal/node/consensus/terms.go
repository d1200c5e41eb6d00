package consensus

import (
	"maps"
	"slices"

	"tidewater.example/tidewater/governance"
)

// A dishonest node could use up all terms with one message. So past the terms that honest elections could ever reach, a node
// takes one peer's word only a little beyond the term of a majority. Nodes may then differ in how far they go, so each also
// enters any term that voters of two other members have reached. No clock has a part in that.

const (
	freeTerms = 1 << 32
	termStep  = 1024
)

// takesTerm notes the term of a peer's message, and tells whether this node may act on that message.
func (c *Core) takesTerm(from string, m *Message) bool {
	term := m.Term
	if m.Origin == "" { // a relay vouches for no term
		c.peers.link(from).term = term
	}
	if term <= max(c.term, freeTerms) {
		return true
	}
	roster := c.log.Roster()
	if reached := c.termOfTwoMembers(); reached > c.term {
		c.onHigherTerm(from, &Message{Kind: KindOutdated, Term: reached})
	}
	termOf := func(voter string) uint64 {
		if voter == c.name {
			return c.term
		}
		return c.peers.link(voter).term
	}
	for voter := range voters(roster) {
		if told := termOf(voter); told > c.agreedTerm && quorum(roster, func(other string) bool { return termOf(other) >= told }) {
			c.agreedTerm = told
		}
	}
	return term <= max(c.term, max(c.agreedTerm, c.log.Term(), freeTerms)+termStep) || !roster.Has(governance.VotersClocks) && term <= c.dater.highestTerm()
}

// termOfTwoMembers returns the highest term that the nodes of two members have told. A voter that this node's log does
// not list yet counts as a member of its own.
func (c *Core) termOfTwoMembers() uint64 {
	byOwner := map[string]uint64{}
	for name, l := range c.peers.links {
		owner := "?" + name
		if node, listed := c.log.Roster().Directory().Node(name); listed {
			owner = node.Owner
		}
		byOwner[owner] = max(byOwner[owner], l.term)
	}
	if terms := slices.Sorted(maps.Values(byOwner)); len(terms) >= 2 {
		return terms[len(terms)-2]
	}
	return 0
}
