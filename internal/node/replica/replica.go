// Package replica joins the consensus core to a ledger and a state machine. The result is all of a
// node that decides anything. It starts no goroutine and waits for nothing, so the node's pipeline and
// the simulator run the same code.
package replica

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sig"
)

// The core's types, so that an owner needs only this package.
type (
	// Now is a reading of both of a node's clocks.
	Now = consensus.Now
	// Timing sets the pace.
	Timing = consensus.Timing
	// Limits bounds messages and queues.
	Limits = consensus.Limits
	// Message is what nodes tell each other.
	Message = consensus.Message
	// Envelope is a message and its addressee.
	Envelope = consensus.Envelope
	// Fetch asks for committed entries to be read with Load.
	Fetch = consensus.Fetch
	// Loaded answers a Fetch.
	Loaded = consensus.Loaded
	// Status is a node's view of itself.
	Status = consensus.Status
	// PeerStatus is a node's view of another.
	PeerStatus = consensus.PeerStatus
	// Width is what a link takes.
	Width = consensus.Width
)

// Takes returns these. Both are worth a retry.
var (
	ErrNotLeader = consensus.ErrNotLeader
	ErrBusy      = consensus.ErrBusy
)

// Config describes one start of a node. Every Open is a start, even within one process: it needs a
// new Nonce, and a new Start from the platform counter.
type Config struct {
	Name    string
	Key     *sig.PrivateKey // nil once erased
	Genesis *governance.Genesis
	Ledger  *ledger.Ledger
	State   *state.Machine
	// Installed has the recovery orders that the operator has installed. It may be nil.
	Installed *receipt.Trust
	Nonce     entry.Nonce
	Seed      uint64
	Start     uint64
	Trusted   bool // the platform counter trusts the ledger's stamp
	// Unproven says that the stamp may be this node's own, or another's.
	Unproven bool
	// Lost is the counter's reach, if the ledger has lost its last frames.
	Lost platform.Extent
	// Vouched says that the operator has declared that the counter is not restored.
	Vouched bool
	// VotedIn is the term of the vote that the platform counter has noted, or 0.
	VotedIn uint64
	// FromSnapshot says that this start follows the installing of a snapshot.
	FromSnapshot bool
	Release      governance.Release // what this node runs
	Timing       Timing
	Limits       Limits
}

// Replica belongs to one ordered goroutine, except for Prepare. Its other inputs are the core's.
type Replica struct {
	*consensus.Core
	id        entry.ID
	log       *log
	committed atomic.Uint64 // as of the last Ready, for Prepare
}

// Effects is the work owed to the replica.
type Effects struct {
	consensus.Effects
	// Sync, if not nil, must be written after all earlier batches. Then the platform counter must
	// advance to its stamp, and only then may Synced be called.
	Sync *ledger.Batch
}

// Open brings the state up to the ledger's tip, and starts the node unconfirmed.
func Open(config Config, now Now) (*Replica, error) {
	l := &log{ledger: config.Ledger, state: config.State, maxBacklog: maxBacklogBytes, installed: config.Installed}
	l.stamp.Start = config.Start
	found, err := l.replay(config.Genesis)
	if err != nil {
		return nil, fmt.Errorf("replaying the ledger into the state: %w", err)
	}
	l.ledger = l.ledger.OnDisk() // From here on a commit may wait for it.
	id := config.Genesis.ID()
	core := consensus.New(consensus.Config{
		Name: config.Name, Key: config.Key, Ledger: id, Nonce: config.Nonce, Seed: config.Seed,
		Trusted: config.Trusted && !config.Ledger.Damaged(), Unproven: config.Unproven && !config.Trusted && !config.Ledger.Damaged(),
		Lost: consensus.Extent(config.Lost), ByMark: config.Lost != platform.Extent{} && (config.Vouched || config.Lost.Switched && (config.Ledger.Damaged() || config.Ledger.AwaitsLog())),
		VotedIn: config.VotedIn, FromSnapshot: config.FromSnapshot, Release: config.Release, Timing: config.Timing, Limits: config.Limits,
	}, l, found, now)
	return &Replica{Core: core, id: id, log: l}, nil
}

// Decode parses a peer's message, which shares memory with b.
func Decode(b []byte) (*Message, error) { return consensus.Decode(b) }

// Prepare parses a received message's entries, checks their signatures and its certificate, and
// prefetches their rows. Any goroutine may call it, to take that work off Step.
func (r *Replica) Prepare(m *Message) {
	m.Prepare(r.id, r.log, r.committed.Load())
	r.CheckSignatures(m)
}

// Step takes a message from an authenticated peer.
func (r *Replica) Step(now Now, from string, m *Message) {
	r.Prepare(m)
	r.Core.Step(now, from, m)
}

// Judge runs a request against the state at the log's tip, and appends the writes that the rules allow, as one
// unit, which is nil if there are none. Takes must have let its batch in, and Time sets its clock. No outcome may
// be told to a client before the log that it rests on has committed.
func (r *Replica) Judge(turn *state.Turn, request *state.Request) (*state.Unit, []state.Outcome) {
	built, outcomes := r.log.state.BuildFor(leader{r}, turn, request, r.Date())
	if built != nil {
		r.log.ledger.AppendUnhashed(built.Entries)
		r.Appended(unit{built}.Parts())
	}
	return built, outcomes
}

// leader is the replica as a state.Leader.
type leader struct{ *Replica }

func (l leader) Entries() state.Entries { return l.log.ledger }

// Synced reports that the batches through sequence are on disk, and that the platform counter has
// durably advanced to their stamps.
func (r *Replica) Synced(now Now, sequence uint64) {
	r.log.synced(sequence)
	r.Core.Synced(now, sequence)
}

// Ready runs the timers, and returns the work that is due. Call it after every burst of inputs, and
// at Effects.Wake.
func (r *Replica) Ready(now Now) Effects {
	effects := Effects{Effects: r.Core.Ready(now)}
	if !r.Leads() { // A leader's tree trails until a root is needed, so that other cores hash most of it.
		r.log.ledger.Hash()
	}
	effects.Sync, r.log.cut = r.log.cut, nil
	if effects.Committed {
		r.committed.Store(r.Status().Commit)
	}
	return effects
}

// LastBatch returns the changes that no Ready has handed out, or nil. No Ready may follow it.
func (r *Replica) LastBatch() *ledger.Batch {
	r.SyncRest()
	return r.log.cut
}

// Load reads what a Fetch asks for. A follower that needs a remote pack takes a snapshot. Any goroutine may call it.
func Load(l *ledger.Ledger, f Fetch) Loaded {
	l = l.OnDisk()
	first := loadMessage(l, f)
	for last := &first; last.Err == nil; last = last.Next {
		var wanted bool
		if f, wanted = f.Rest(last.Entries); !wanted {
			break
		}
		next := loadMessage(l, f)
		if next.Err != nil {
			break // the next Fetch begins there, and reports it
		}
		last.Next = &next
	}
	return first
}

func loadMessage(l *ledger.Ledger, f Fetch) (loaded Loaded) {
	if loaded.Entries, loaded.Err = l.Read(f.From, f.End, f.MaxBytes); len(loaded.Entries) == 0 {
		loaded = Loaded{Err: cmp.Or(loaded.Err, ledger.ErrBeyond)}
		loaded.Resume, loaded.After = pastHole(l, f)
		return loaded
	}
	// A message stops at a waypoint, so that the follower can commit all that it holds.
	end := f.From + uint64(len(loaded.Entries))
	weight, weighed := 0, uint64(0)
	for next := l.Waypoint(f.From); next != nil && next.Size <= end && weight < manyEntries; next = l.Waypoint(next.Size) {
		weight += ledger.Weight(loaded.Entries[weighed : next.Size-f.From]...)
		loaded.Waypoint, weighed = next, next.Size-f.From
	}
	if loaded.Waypoint != nil {
		end = loaded.Waypoint.Size
		loaded.Entries = slices.Clone(loaded.Entries[:end-f.From]) // or the rest would stay in memory, and no window counts that
	} else {
		loaded.Waypoint = l.Milestone(f.From, end)
	}
	if loaded.Before, loaded.Err = l.RootAt(f.From); loaded.Err == nil {
		loaded.After, loaded.Err = l.RootAt(end)
	}
	return loaded
}

// pastHole returns where the first unit after a Fetch's hole begins, and the root there, or 0.
func pastHole(l *ledger.Ledger, f Fetch) (uint64, merkle.Hash) {
	holes := l.Missing()
	i := slices.IndexFunc(holes, func(hole ledger.Span) bool { return hole.End > f.From })
	if i < 0 || holes[i].End > f.End {
		return 0, merkle.Hash{}
	}
	position := holes[i].End
	for ; position < f.End && !startsUnit(l, position); position++ { // a hole may end within a unit
		if _, err := l.Entry(position); err != nil {
			return 0, merkle.Hash{}
		}
	}
	root, err := l.RootAt(position)
	if err != nil {
		return 0, merkle.Hash{}
	}
	return position, root
}
