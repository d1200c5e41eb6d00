// Package consensus decides the order of the ledger. It is Raft with four changes: a follower's
// acknowledgement is its signature, so the round trip that commits also yields the proof; logs are
// matched by Merkle root; a leader proves its election; and a node that starts counts for nothing
// until it is confirmed. docs/protocol.md gives the rules and the reasons.
//
// The core is pure. It has no goroutine, reads no clock and waits for no disk or socket. Its owner
// feeds it inputs (Step, Appended, Read, Synced, Fetched, LinkUp, LinkDown), and after every burst of
// them calls Ready, which returns the work that is owed. Inputs only take note; Ready decides what to
// send, so that one message answers a whole burst.
package consensus

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/placement"
)

// Core is one start of one node. It is not safe for concurrent use.
type Core struct {
	name   string
	config Config
	timing Timing
	limits Limits
	log    Log
	random *rand.Rand
	clock  clock

	term       uint64
	votedFor   string
	agreedTerm uint64 // the highest that a majority has told, if that is past freeTerms
	role       Role
	// At most one of these is set, and only for the present term.
	leading   *leadership
	following *following

	commit          uint64             // the size of the committed log
	certificate     *entry.Certificate // the newest; nil or short of commit only at genesis or after a snapshot
	commitTerm      uint64             // of the root entry that ends there; 0 until this start has committed one
	committedAt     time.Duration      // when commit last moved
	committedRoster *governance.Roster
	tail            tail
	tallying        tallying
	awaiting        awaiting
	near            map[string][]string // by far voter, those that it last said were near it

	election  electing
	record    placement.Record
	disowning disowning
	standing  standing
	disk      disk
	reading   reading
	reads     reads
	peers     peers
	pingAt    time.Duration
	pingedAt  time.Duration
	pingedFor uint64        // the position of the last vote for a target whose nodes it has pinged
	reach     time.Duration // see measureReach
	span      time.Duration // the round trip to the farthest voter; 0 while one has never answered

	surge    surge
	dater    dater
	keeper   timekeeper
	knewTime bool
	members  memberClocks

	catchUp      catchUp
	forage       forage
	questions    []question // of the nodes that it supplies
	wantSnapshot bool       // the owner has asked for a snapshot point, and no leader has been told yet
	effects      Effects
}

// Effects is the work owed to the core. Messages may leave at once: the core itself holds back any
// that must wait for a sync. The slices are valid until the next call of any method.
type Effects struct {
	Send  []Envelope
	Fetch []Fetch
	// Committed is set if the commit point has moved.
	Committed bool
	// ReadsThrough is the highest ticket that the committed state may now answer. It never falls.
	ReadsThrough uint64
	// NeedSnapshot stays set for as long as the log is a poor way, or no way, for this node to catch up.
	// The owner must fetch one meanwhile, and call SnapshotArrives as that gets on.
	NeedSnapshot bool
	// EraseKey is set once, when the disk holds the proof that this node is retired.
	EraseKey bool
	// Events are changes worth a line in the operator's log.
	Events []string
	// Fatal tells the owner to stop the node.
	Fatal error
	// Wake is the value of Now.Elapsed at which Ready is due if no input comes first.
	Wake time.Duration
}

// Envelope is a message and its addressee.
type Envelope struct {
	To      string
	Message *Message
}

// Recovered is what a start found on its disk.
type Recovered struct {
	Term        uint64
	VotedFor    string
	Heard       entry.Time // what the voters' clocks had reached before the log showed it, or 0
	Commit      uint64
	Certificate *entry.Certificate
	Roster      *governance.Roster // at Commit
	Tail        []RootEnd          // the root entries past Commit
}

// New returns an unconfirmed follower.
func New(config Config, log Log, found Recovered, now Now) *Core {
	c := &Core{
		name: config.Name, config: config, log: log,
		timing: config.Timing.withDefaults(), limits: config.Limits.withDefaults(),
		random: rand.New(rand.NewPCG(config.Seed, 0)),
		term:   found.Term, votedFor: found.VotedFor,
		commit: found.Commit, certificate: found.Certificate, committedRoster: found.Roster,
		near: map[string][]string{},
	}
	c.clock = clock{reading: now, longestStep: 2 * c.timing.Heartbeat, log: log}
	c.peers = peers{own: c.name, clock: &c.clock, timing: c.timing, links: map[string]*link{}}
	c.dater = dater{log: log, clock: &c.clock, peers: &c.peers, timing: c.timing, eventf: c.eventf}
	c.members = memberClocks{clock: &c.clock, reports: map[string]report{}}
	c.keeper = timekeeper{log: log, clock: &c.clock, peers: &c.peers, members: &c.members, timing: c.timing, peak: found.Heard, stored: found.Heard}
	offset := c.clock.offsetOf(now.Wall)
	c.clock.wall = steadyWall{wait: c.timing.JumpWait, believed: offset, latest: offset, base: offset}
	c.clock.startedBy = c.clock.offsetOf(log.Time())
	c.disk.size, c.catchUp.byLog = log.Size(), config.FromSnapshot
	c.standing = standing{key: config.Key, erased: config.Key == nil, ownDiskAt: c.timing.OwnDiskWait}
	for _, end := range found.Tail {
		c.countUnrooted(end.Size)
		c.tail.add(end, c.clock.now)
	}
	c.countUnrooted(log.Size())
	if term := max(log.Term(), config.Lost.Term); term > c.term { // a snapshot can be newer than the vote
		c.enterTerm(term)
	}
	if config.VotedIn > 0 && config.VotedIn >= c.term {
		c.enterTerm(config.VotedIn)
		c.spendVote()
	}
	c.retireIfListed(found.Roster)
	return c
}

// Step takes a message from an authenticated peer. It tolerates loss, repeats and reordering.
func (c *Core) Step(now Now, from string, m *Message) {
	c.clock.advance(now)
	c.peers.link(from).up = true
	if !c.takesTerm(from, m) {
		if m.Kind == KindPing || m.Kind == KindPong { // the others' clocks may show that its own is slow
			c.peers.heardClock(from, m)
			c.compareClocks()
		}
		return
	}
	if m.Traits.has(Foraged) && m.Kind == KindAppend {
		c.forage.keep(from, m, c.limits)
		return
	}
	if m.Origin != "" {
		from = m.Origin
	}
	if m.Term > c.term && m.Kind.raisesTerm() {
		c.onHigherTerm(from, m)
	}
	switch m.Kind {
	case KindAskPreVote:
		c.onAskPreVote(from, m)
	case KindPreVote:
		c.onPreVote(from, m)
	case KindAskRead:
		c.onAskRead(from, m)
	case KindReadIndex:
		if from == c.election.lastLeader && m.Term <= c.term { // every voter knows the nonce, from pings
			c.onReadIndex(m)
		}
	case KindAskSnapshot:
		c.onAskSnapshot()
	case KindAskEntries:
		c.onAskEntries(from, m)
	case KindAskDisown:
		c.onAskDisown(from, m)
	case KindDisown:
		c.onDisown(from, m)
	case KindPing:
		c.near[from] = m.Near
		c.onPing(from, m)
	case KindMemberClocks:
		c.members.heard(from, m.MemberClocks)
		c.compareClocks()
	case KindPong:
		c.onPong(from, m)
	default:
		if m.Term == c.term {
			c.stepInTerm(from, m)
		} else if m.Kind == KindAppend {
			c.sayOutdated(from)
		}
	}
}

// stepInTerm handles the messages that mean something only within their term.
func (c *Core) stepInTerm(from string, m *Message) {
	switch m.Kind {
	case KindAppend:
		c.onAppend(from, m)
	case KindAck:
		c.onAck(from, m)
	case KindSignatures:
		c.onSignatures(m)
	case KindAskVote:
		c.onAskVote(from, m)
	case KindVote:
		c.onVote(from, m)
	case KindBallast:
		c.send(from, &Message{Kind: KindWeighed, SentAt: m.SentAt})
	case KindWeighed:
		c.onWeighed(from, m)
	case KindPrefix:
		c.onPrefix(m)
	case KindEnlistment:
		c.onEnlistment(from, m)
	case KindAskReading:
		c.onAskReading(from)
	case KindReading:
		c.onReading(from, m)
	case KindOust:
		c.onOust()
	case KindInvite:
		c.onInvite(from)
	case KindCanLead:
		c.onCanLead(from)
	case KindTakeLead:
		c.onTakeLead(from, m)
	case KindResign:
		if f := c.following; f != nil && f.leader == from {
			f.beside, f.deafUntil = f.beside || m.Traits.has(Beside), math.MaxInt64
			c.leaveLeader("it resigned")
		}
	}
}

// Ready runs the timers, and returns all that the inputs since its last call have made due.
func (c *Core) Ready(now Now) Effects {
	c.clock.advance(now)
	c.clock.wake = c.clock.now + c.timing.Heartbeat
	c.surge.note(c.clock.now, c.tail.appended, c.timing, c.limits)
	c.noteLeader()
	c.confirmByOwnDisk()
	c.confirmByComparison()
	c.askLeader()
	if c.leading != nil {
		c.lead()
	}
	if c.leading == nil {
		c.endStillness()
		c.takeHeld()
		c.goOnForaging()
		c.watchLag()
		c.watchDispute()
		c.acknowledge()
		c.certify()
		c.askSupplier()
		c.watchLateness()
		c.askDisownings()
		c.watchLeader()
	}
	c.serveQuestions()
	if c.doubts() {
		c.probe()
	}
	c.ping()
	c.flush()

	effects := c.effects
	effects.ReadsThrough = c.releaseReads()
	effects.NeedSnapshot = c.needsSnapshot()
	effects.Wake = now.Elapsed + c.clock.wake - c.clock.now
	c.effects = Effects{Send: effects.Send[:0], Fetch: effects.Fetch[:0], Fatal: effects.Fatal}
	return effects
}

// send queues a message of the present term.
func (c *Core) send(to string, m *Message) {
	m.Term = c.term
	c.effects.Send = append(c.effects.Send, Envelope{to, m})
}

func (c *Core) eventf(format string, args ...any) {
	c.effects.Events = append(c.effects.Events, fmt.Sprintf(format, args...))
}

func (c *Core) fatalf(format string, args ...any) {
	if c.effects.Fatal == nil {
		c.effects.Fatal = fmt.Errorf(format, args...)
	}
}
