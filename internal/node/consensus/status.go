package consensus

import (
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// Role is a node's part in its term.
type Role int

// The roles. Observers and joiners are always followers.
const (
	Follower Role = iota
	PreCandidate
	Candidate
	Leader
)

func (r Role) String() string {
	return [...]string{"follower", "pre-candidate", "candidate", "leader"}[r]
}

// Status is a node's view of itself.
type Status struct {
	Role        Role
	Term        uint64
	Leader      string // "" if none is known
	Leads       bool   // Role is Leader
	Passing     bool   // it leads, but takes no writes while it hands the lead on
	Impaired    bool   // its links have just cost it the lead, or its storage hangs, so clients do better at another node
	Confirmed   bool   // until it is, it must answer no read
	KnowsTime   bool   // until it does, it must give clients no time to sign by
	Retired     bool   // it no longer votes or signs
	Size        uint64
	Commit      uint64
	Certificate *entry.Certificate // the newest, or nil
	CommitTerm  uint64             // of the last committed root entry; 0 if this start has committed none
	Sealed      uint64             // at the leader, the end of its last root entry
	SealedRoot  merkle.Hash        // the Merkle root there
	Reach       time.Duration      // the round trip to a majority
	Room        int                // at the leader, how many more bytes of entries the links to a majority take
	Headroom    int                // and how many fill the short ones among them, which have no limit
	Chosen      string             // the leader or, while there is none, whom this node has last given a vote or a pre-vote
	ChosenTerm  uint64             // in which that node leads, or would
	Campaigns   bool               // it has asked for votes or pre-votes, and knows no leader
	ChosenTrip  time.Duration      // the round trip to that node, as it is just now
	Waiting     string             // at the leader, what a change of nodes waits for
}

// Status is cheap enough to call after every Ready.
func (c *Core) Status() Status {
	s := Status{
		Role: c.role, Term: c.term, Leader: c.leader(), Confirmed: c.standing.confirmed, Retired: c.standing.erased,
		Size: c.log.Size(), Commit: c.commit, Certificate: c.certificate, CommitTerm: c.commitTerm, Reach: c.reach, Room: c.room(),
		Headroom: c.headroom(), KnowsTime: c.knowsTime(),
		Campaigns: c.role == Candidate || c.role == PreCandidate,
		Impaired:  c.leading == nil && (c.record.Impaired(c.clock.now) || c.storageHangs()),
	}
	s.Chosen, s.ChosenTerm = c.chosen()
	if l := c.peers.links[s.Chosen]; l != nil {
		s.ChosenTrip = max(l.roundTrip, l.recentTrip)
	}
	if l := c.leading; l != nil {
		s.Leads, s.Passing, s.Waiting = true, l.halted(), l.waiting
		s.Sealed, s.SealedRoot = l.sealed, l.sealedRoot
	}
	return s
}

// PeerStatus is a node's view of another. Only the leader knows more than Up and RoundTrip.
type PeerStatus struct {
	Name      string
	Up        bool
	RoundTrip time.Duration // 0 until measured
	Match     uint64        // how much of the leader's log it holds
	Confirmed bool
	Whole     bool // it holds the whole history
}

// Peers describes the other nodes of the directory at the log's tip.
func (c *Core) Peers() []PeerStatus {
	var peers []PeerStatus
	for _, node := range c.log.Roster().Directory().Nodes {
		if node.Name == c.name {
			continue
		}
		l := c.peers.link(node.Name)
		s := PeerStatus{Name: node.Name, Up: l.up, RoundTrip: l.roundTrip}
		if c.leading != nil {
			if p := c.leading.byName[node.Name]; p != nil {
				s.Up, s.Match = c.up(p) || p.gone && l.up, p.match
				s.Confirmed, s.Whole = p.confirmed, p.whole
			}
		}
		peers = append(peers, s)
	}
	return peers
}
