package consensus

import (
	"errors"
	"fmt"
	"time"

	"tidewater.example/tidewater/entry"
)

// following is what a node knows of the leader of its term, and what it owes that leader.
type following struct {
	leader    string
	lost      bool          // it has given the leader up, until it hears from it again
	deafUntil time.Duration // until then a heartbeat can only be one that the news of its end has overtaken

	// matched is how much of the log has been seen to equal the leader's. A leader only appends, so it
	// holds for the whole term. Anything past it may be left from an earlier term.
	matched      uint64
	leaderCommit uint64
	leaderLacks  bool
	leaderStalls bool
	beside       bool // see Beside
	watch        watch

	round         uint64 // the highest seen
	received      uint64 // the highest number of an append that came directly
	rejected      uint64 // the highest epoch in which an append did not fit
	direct        bool   // it has rejected a relayed append, which it must have from the leader itself
	gap           gap
	stillness     stillness
	asking        asking
	toil          toil
	trial         trial
	orders        []order // of the neighbours that it supplies
	refusal       Refusal
	stored        uint64 // as last reported
	ackOwed       bool
	audience      []string // who gets its signatures, besides the leader
	audienceUntil time.Duration
	audienceSize  uint64        // of the log when that was chosen
	certifiedAt   time.Duration // when an ack last carried a certificate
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
		c.following = &following{leader: leader, ackOwed: true, toil: toil{periodAt: c.clock.reading.Elapsed}}
		c.following.watch = watch{timeAt: c.clock.now + c.timing.Ping, periodAt: c.clock.now, appended: c.tail.appended}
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
	// Entries can come after the news that their leader has died or resigned. Only a heartbeat undoes that.
	if f := c.following; f == nil || m.Origin == "" && (!f.lost || m.Size == 0 && c.clock.now >= f.deafUntil) {
		c.follow(from)
	}
	if m.Origin == "" {
		c.heardDirectly(m)
	} else if m.fromSupplier() {
		c.following.asking.through, c.following.asking.at = m.Commit, c.clock.now
	}
	if len(m.Entries) > 0 {
		c.beginToil(m)
	}
	if !c.putOff(m) {
		c.placeAppend(m)
	}
}

func (c *Core) placeAppend(m *Message) {
	if matched := c.following.matched; !c.keepEarly(m) {
		if c.takeAppend(m); c.following.matched > matched {
			c.closeGap()
		}
	}
}

// heardDirectly takes what counts only on the direct link.
func (c *Core) heardDirectly(m *Message) {
	f := c.following
	if f.leaderCommit = max(f.leaderCommit, m.Commit); m.Size == 0 {
		f.leaderLacks, f.leaderStalls, f.beside = m.Lacking, m.Traits.has(Stalled), m.Traits.has(Beside)
		f.watch.excused = m.Traits.has(Excused)
		f.heardSupplier(m.Supplier)
		if decisive := m.Traits.has(Decisive); !decisive || !c.pastOnset() {
			c.beginTrial(m.Trial, decisive)
		}
	}
	if f.received = max(f.received, m.Number); m.Round > f.round {
		f.round, f.ackOwed = m.Round, true
	}
	if m.Vouched {
		c.standing.ownDiskAt = c.clock.now + c.timing.OwnDiskWait
	}
}

func (c *Core) takeAppend(m *Message) {
	f := c.following
	if m.Size > 0 && (!c.holdsPrefix(m) || !c.takeEntries(m)) {
		f.reject(m)
	} else if m.Origin == "" && len(m.Entries) > 0 {
		f.direct = false
	}
	if m.Certificate != nil {
		c.onCertificate(m)
	}
}

func (f *following) reject(m *Message) {
	if m.Epoch > f.rejected {
		f.rejected, f.ackOwed = m.Epoch, true
	}
}

// secondHand tells whether an append was relayed, and if so asks for it directly. A follower truncates, refuses
// and stops on the leader's own word only.
func (f *following) secondHand(m *Message) bool {
	f.direct = f.direct || m.Origin != ""
	return m.Origin != ""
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
	if tree != m.Tree && !c.following.secondHand(m) && m.Size <= c.commit {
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
	for _, unit := range m.units {
		end := position + uint64(len(unit.Parts().Entries))
		if position >= c.match() {
			if !c.takeUnit(m, position, unit) {
				return false
			}
			f.matched = end
		}
		position = end
	}
	if m.malformed != nil {
		c.refuse(m, position, RefusedInvalid, m.malformed)
	}
	return m.malformed == nil
}

func (c *Core) takeUnit(m *Message, position uint64, unit Unit) bool {
	parts := unit.Parts()
	if position < c.log.Size() {
		if c.log.Holds(position, parts.Leaves) {
			return true
		}
		if c.following.secondHand(m) {
			return false
		}
		c.truncate(position)
	}
	// What a follower lets into its log, the next winner adopts. One bad entry there would halt the
	// ledger for good, and one far-off date would expire every request.
	if position >= c.following.leaderCommit {
		inherited := c.log.Term() < c.term && (parts.Root == nil || parts.Root.Term < c.term)
		if err := c.checkDate(parts.Time, inherited); err != nil {
			c.pingAt = c.clock.now // the others' clocks may show that its own is at fault
			c.refuse(m, position, RefusedDate, err)
			return false
		}
	}
	if parts.Root != nil && parts.Root.Term > c.term {
		c.refuse(m, position, RefusedInvalid, fmt.Errorf("it belongs to term %d, which has not begun", parts.Root.Term))
		return false
	}
	if err := c.log.Append(unit); err != nil {
		c.refuse(m, position, RefusedInvalid, err)
		return false
	}
	c.Appended(parts)
	// Nothing can be signed before a root entry, so writes wait for its sync, unless they could fill the leader's window.
	if parts.Kind != entry.KindWrite || c.tail.appended-c.disk.bytes > uint64(c.limits.leastWindow()) {
		c.disk.dirty = true
	}
	if position >= c.following.leaderCommit || c.following.refusal == RefusedInvalid {
		c.following.refusal = NotRefused
	}
	return true
}

func (c *Core) refuse(m *Message, position uint64, refusal Refusal, why error) {
	f := c.following
	if errors.Is(why, ErrOwnFault) {
		c.fatalf("%w", why)
		return
	}
	if f.secondHand(m) {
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
