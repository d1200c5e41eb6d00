package consensus

import (
	"errors"
	"fmt"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/state"
)

// following is what a node knows of the leader of its term, and what it owes that leader.
type following struct {
	leader string
	lost   bool // it has given the leader up, until it hears from it again

	// matched is how much of the log has been seen to equal the leader's. A leader only appends, so it
	// holds for the whole term. Anything past it may be left from an earlier term.
	matched      uint64
	leaderCommit uint64
	leaderLacks  bool

	round       uint64 // the highest seen
	rejected    uint64 // the highest epoch in which an append did not fit
	refusal     Refusal
	stored      uint64 // as last reported
	ackOwed     bool
	certifiedAt time.Duration // when an ack last carried a certificate
}

// leader returns the node that this one takes for the leader, or "".
func (c *Core) leader() string {
	switch {
	case c.leading != nil:
		return c.name
	case c.following != nil && !c.following.lost:
		return c.following.leader
	}
	return ""
}

func (c *Core) oweAck() {
	if c.following != nil {
		c.following.ackOwed = true
	}
}

func (c *Core) follow(leader string) *following {
	if c.following == nil {
		c.following = &following{leader: leader, ackOwed: true}
		c.eventf("following %s in term %d", leader, c.term)
		c.reads.askAgain()
	}
	c.role, c.following.lost, c.standing.hadLeader = Follower, false, true
	c.heardLeader(leader)
	return c.following
}

func (c *Core) onAppend(from string, m *Message) {
	if c.leading != nil || c.following != nil && c.following.leader != from {
		c.eventf("ignoring %s, which claims term %d though another node won it", from, c.term)
		return
	}
	f := c.follow(from)
	f.leaderCommit, f.leaderLacks = max(f.leaderCommit, m.Commit), m.Lacking
	if m.Round > f.round {
		f.round, f.ackOwed = m.Round, true
	}
	if m.Vouched {
		c.standing.ownDiskAt = c.clock.now + c.timing.OwnDiskWait
	}
	if taken := m.Size == 0 || c.holdsPrefix(m) && c.takeEntries(m); !taken && m.Epoch > f.rejected {
		f.rejected, f.ackOwed = m.Epoch, true
	}
	if m.Certificate != nil {
		c.onCertificate(m)
	}
}

// match is how much of the log is the leader's. Every leader holds all that was committed before it.
func (c *Core) match() uint64 { return max(c.following.matched, c.commit) }

// holdsPrefix tells whether the log begins with all that comes before the message's entries.
func (c *Core) holdsPrefix(m *Message) bool {
	if m.Size <= c.following.matched {
		return true
	}
	if m.Size > c.log.Size() {
		return false
	}
	tree, err := c.treeAt(m.Size)
	if err != nil {
		return m.Size <= c.commit // in a hole; the next append will be compared
	}
	if tree != m.Tree && m.Size <= c.commit {
		c.fatalf("the ledger has forked: the first %d entries of leader %s are not those that this node has committed. "+
			"Keep every node's data folder as it is, and tell the members: this one may hold the only copy of saved writes", m.Size, c.following.leader)
	}
	return tree == m.Tree
}

// takeEntries appends what is new, and truncates only at a real conflict. It stops at the first
// unit that it must refuse.
func (c *Core) takeEntries(m *Message) bool {
	f, position := c.following, m.Size
	f.matched = max(f.matched, position)
	c.waiveCertified(m)
	for _, unit := range m.units {
		end := position + uint64(len(unit.Entries))
		if position >= c.match() {
			if !c.takeUnit(position, unit) {
				return false
			}
			f.matched = end
		}
		position = end
	}
	if m.malformed != nil {
		c.refuse(position, RefusedInvalid, m.malformed)
	}
	return m.malformed == nil
}

func (c *Core) takeUnit(position uint64, unit *state.Unit) bool {
	if position < c.log.Size() {
		if c.log.Holds(position, unit) {
			return true
		}
		c.truncate(position)
	}
	// What a follower lets into its log, the next winner adopts. One bad entry there would halt the
	// ledger for good, and one far-off date would expire every request.
	if position >= c.following.leaderCommit {
		inherited := c.log.Term() < c.term && (unit.Root == nil || unit.Root.Term < c.term)
		if err := c.checkDate(unit.Time, inherited); err != nil {
			c.pingAt = c.clock.now // the others' clocks may show that its own is at fault
			c.refuse(position, RefusedDate, err)
			return false
		}
	}
	if unit.Root != nil && unit.Root.Term > c.term {
		c.refuse(position, RefusedInvalid, fmt.Errorf("it belongs to term %d, which has not begun", unit.Root.Term))
		return false
	}
	if err := c.log.Append(unit); err != nil {
		c.refuse(position, RefusedInvalid, err)
		return false
	}
	c.appended(unit)
	c.disk.dirty = true
	if position >= c.following.leaderCommit || c.following.refusal == RefusedInvalid {
		c.following.refusal = NotRefused
	}
	return true
}

func (c *Core) refuse(position uint64, refusal Refusal, why error) {
	f := c.following
	if errors.Is(why, state.ErrStopped) {
		c.fatalf("%w", why)
		return
	}
	if position < f.leaderCommit {
		c.fatalf("the other nodes have committed entry %d, which this node refuses: %w. "+
			"Upgrade it if it runs an old release; otherwise move its data folder aside while the other voters commit, and keep that until the node is ready again", position, why)
	}
	if f.refusal != refusal {
		f.refusal = refusal
		c.eventf("refusing entry %d from leader %s: %v", position, f.leader, why)
	}
}

// acknowledge answers the leader, if there is anything new to say.
func (c *Core) acknowledge() {
	f := c.following
	if f == nil {
		return
	}
	signed := c.signCheckpoints(f.leaderCommit)
	// The leader's window follows this number, so holding it back is what slows the stream.
	if stored := min(c.match(), c.disk.size); stored != f.stored && !c.log.Congested() {
		f.stored, f.ackOwed = stored, true
	}
	if !f.ackOwed && len(signed) == 0 {
		return
	}
	f.ackOwed = false
	fresh := len(signed) > 0
	if n := c.tail.through(c.tail.considered); !fresh && n > 0 && c.tail.checkpoints[n-1].root.Term == c.term {
		signed = c.tail.checkpoints[n-1 : n] // again, in case it was lost
	}
	m := &Message{
		Kind: KindAck, Round: f.round, Epoch: f.rejected, Refusal: f.refusal,
		Size: c.match(), Stored: f.stored, Commit: c.commit, Clock: c.clock.reading.Wall,
		Confirmed: c.counts(), Retired: c.standing.erased, Whole: c.log.Whole(),
		Unfit: c.election.stopping || c.unfit(), Reach: c.reach, Unreached: c.unreached(),
	}
	if !c.standing.confirmed {
		m.Nonce = c.config.Nonce
	}
	for _, p := range signed[max(0, len(signed)-maxSignatures):] {
		if p.own != nil {
			m.Signatures = append(m.Signatures, Signed{p.Size, entry.Signer{Node: c.name, Signature: *p.own}})
		}
	}
	// This node signs nothing that it has committed, so the leader may need its certificate. That is rare, and
	// a far follower is ahead all the time, so once a heartbeat is enough.
	if c.commit > f.leaderCommit && c.clock.since(f.certifiedAt) >= c.timing.Heartbeat/2 {
		m.Certificate, f.certifiedAt = c.certificate, c.clock.now
	}
	if fresh {
		c.shareSignatures(m.Signatures)
	}
	c.send(f.leader, m)
}
