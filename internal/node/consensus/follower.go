package consensus

import (
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/placement"
)

// following is what a node knows of the leader of its term, and what it owes that leader.
type following struct {
	leader    string
	lost      bool          // it has given the leader up, until it hears from it again
	deafUntil time.Duration // until then a heartbeat can only be one that the news of its end has overtaken

	// matched is how much of the log has been seen to equal the leader's. A leader only appends, so it
	// holds for the whole term. Anything past it may be left from an earlier term.
	matched      uint64
	sure         uint64 // how much of that rests on no relay's word; the rest is compared again
	leaderCommit uint64 // as it claims; only a certificate proves it
	aside        *aside // nil unless entries wait there
	tooMuchAside bool
	foundFull    bool // it has logged that its tail is full
	dispute      dispute
	electedOn    *entry.Certificate // from an election entry that has just been appended
	leaderLacks  bool
	leaderStalls bool
	beside       bool // see Beside
	watch        watch

	round         uint64 // the highest seen
	received      uint64 // the highest number of an append that came directly
	rejected      uint64 // the highest epoch in which an append did not fit
	direct        bool   // it has rejected a relayed append, which it must have from the leader itself
	early         earlyAppends
	stillness     stillness
	asking        asking
	toil          toil
	trial         trial
	trickle       trickle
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
		c.following.watch = watch{timeAt: c.clock.now + c.timing.Ping, Watch: placement.NewWatch(c.clock.now, c.tail.appended)}
		c.following.dispute.agreedAt = c.clock.now
		c.eventf("following %s in term %d", leader, c.term)
		c.reads.askAgain()
	}
	c.role, c.following.lost, c.standing.hadLeader = Follower, false, true
	c.heardLeader(leader)
	return c.following
}

func (c *Core) onAppend(from string, m *Message) {
	if f := c.following; f != nil && f.lost && f.leader != from && m.Origin == "" {
		c.following, c.election.invited = nil, false // the first to claim this term may not have won it
	}
	if c.leading != nil || c.following != nil && c.following.leader != from {
		c.eventf("ignoring %s, which claims term %d though another node leads it", from, c.term)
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
		c.following.toil.begin(m)
	}
	if !c.putOff(m) {
		c.placeAppend(m)
	}
}

func (c *Core) placeAppend(m *Message) {
	if received := c.received(); !c.keepEarly(m) {
		if c.takeAppend(m); c.received() > received {
			c.takeEarlyAppends()
		}
	}
}

// heardDirectly takes what counts only on the direct link.
func (c *Core) heardDirectly(m *Message) {
	f := c.following
	if f.leaderCommit = max(f.leaderCommit, m.Commit); m.Size == 0 {
		f.leaderLacks, f.leaderStalls, f.beside = m.Lacking, m.Traits.has(Stalled), m.Traits.has(Beside)
		f.watch.overdue = m.Traits.has(Overdue)
		f.watch.excused = m.Traits.has(Excused)
		f.heardSupplier(m.Supplier)
		c.enlist()
		if decisive := m.Traits.has(Decisive); !decisive || !f.watch.PastOnset(c.clock.now, c.timing.ofPlacement()) {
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
	if f.aside != nil && f.aside.from < c.commit {
		f.aside = nil // the tail that it would replace has committed
	}
	if m.Size > 0 && (!c.holdsPrefix(m) || !c.takeEntries(m)) || !c.settleAside(m) {
		f.reject(m)
		c.pursueInvalid(f.dispute.invalid, m)
	} else if m.Origin == "" && len(m.Entries) > 0 {
		f.direct = false
	}
	// Whoever signs after an election entry must have committed what its certificate covers: see state.Machine.AwaitsElection.
	if f.electedOn != nil {
		c.onCertificate(&Message{Certificate: f.electedOn})
		f.electedOn = nil
	}
	if m.Certificate != nil {
		c.onCertificate(m)
	}
}

func (f *following) reject(m *Message) {
	if m.Epoch > f.rejected && m.Epoch < maxEpoch {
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

// received is how much of the leader's log this node has, in its own or aside.
func (c *Core) received() uint64 { return max(c.match(), c.following.aside.end()) }
