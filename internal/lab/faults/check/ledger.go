package check

import (
	"errors"
	"fmt"
	"iter"
	"math"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/merkle"
)

// never is the position of a change that has not happened.
const never = math.MaxUint64

// era is a node set, with the positions of the entries that brought it in.
type era struct {
	entry.NodeSet
	transition, handover uint64
}

// reign is a term's leader, and the position of its first root entry.
type reign struct {
	leader   string
	position uint64
}

// slot is what is kept of each entry.
type slot struct {
	kind  entry.Kind
	leaf  record.Fingerprint
	write record.Fingerprint
}

// history is what the checks need to know of the ledger.
type history struct {
	id        entry.ID
	slots     []slot                        // by position
	positions map[record.Fingerprint]uint64 // of each write
	roots     map[uint64]merkle.Hash        // by size, wherever something claims one
	eras      []era
	leaders   []signature // of the root entries
	reigns    []reign
	known     floor
	calls     []record.Instant // when the write at each position was first sent

	tree      record.Tree
	used      map[record.Fingerprint]uint64 // the position that used each reference or version
	assembly  *assembly
	time      entry.Time // ledger time
	lastDate  entry.Time // the latest of any write
	held      bool       // by the last clock entry, the dates of writes do not move ledger time
	term      uint64
	termOwner string
}

// setsAt returns the sets that count for the entry at a position: one, or two during a transition.
func (h *history) setsAt(position uint64) []era {
	last := len(h.eras) - 1
	for last > 0 && h.eras[last].transition > position {
		last--
	}
	if last > 0 && position < h.eras[last].handover {
		return h.eras[last-1 : last+1]
	}
	return h.eras[last : last+1]
}

// readLedger streams the ledger once, and checks what it must satisfy whatever clients saw.
func (c *run) readLedger(ledger iter.Seq2[[]byte, error]) error {
	h := &history{
		tree: record.NewTree(), roots: map[uint64]merkle.Hash{},
		positions: make(map[record.Fingerprint]uint64, len(c.record.Writes)),
		used:      make(map[record.Fingerprint]uint64, len(c.record.Writes)),
	}
	c.history = h
	claimed := map[uint64]bool{}
	for _, copied := range c.record.Copies {
		claimed[copied.Size] = true
	}
	for _, audit := range c.record.Audits {
		claimed[audit.Size], claimed[audit.Exported.Size] = true, true
	}
	for data, err := range ledger {
		position := h.tree.Size()
		h.slots = append(h.slots, slot{kind: entry.KindOf(data), leaf: record.FingerprintOf(string(data))})
		if err == nil {
			err = c.readEntry(position, data)
		}
		if err != nil {
			return fmt.Errorf("the ledger at position %d: %w", position, err)
		}
		h.tree.Append(data)
		c.checkDenials(position + 1)
		if claimed[position+1] || entry.KindOf(data) == entry.KindRoot {
			h.roots[position+1] = h.tree.Root()
		}
	}
	if c.Entries = h.tree.Size(); c.Entries == 0 {
		return errors.New("the ledger is empty")
	}
	return nil
}

func (c *run) readEntry(position uint64, data []byte) error {
	if position == 0 {
		return c.readGenesis(data)
	}
	switch kind := entry.KindOf(data); kind {
	case entry.KindWrite:
		return c.readWrite(position, data)
	case entry.KindRoot:
		return c.readRoot(position, data)
	case entry.KindElection:
		_, err := entry.ParseElection(data)
		return err
	case entry.KindClocks:
		clocks, err := entry.ParseClocks(data)
		c.history.held = clocks.Held
		return err
	case entry.KindEnlistments:
		_, err := entry.ParseEnlistments(data)
		return err
	case entry.KindTransition:
		return c.readTransition(position, data)
	case entry.KindHandover:
		return c.readHandover(position, data)
	default:
		return fmt.Errorf("an entry of %v", kind)
	}
}

func (c *run) readGenesis(data []byte) error {
	document, err := entry.ParseGenesis(data)
	if err != nil {
		return err
	}
	genesis, err := governance.ParseGenesis(document)
	if err != nil {
		return err
	}
	c.history.id, c.history.eras = genesis.ID(), []era{{NodeSet: genesis.FirstSet()}}
	c.history.assembly = found(genesis)
	return nil
}

func (c *run) readWrite(position uint64, data []byte) error {
	h := c.history
	header, body, err := entry.ParseHeader(data)
	if err != nil {
		return err
	}
	write, err := entry.ParseWrite(body)
	if err != nil {
		return err
	}
	if header.Seal.HasExtras() && !governance.Guards.In(h.assembly.apply) {
		return fmt.Errorf("it has a clock or a guard under version %d of the rules", h.assembly.apply)
	}
	c.readDate(position, header.Time)
	id := record.Identify(header.Member, body)
	h.slots[position].write = id
	if _, again := h.positions[id]; !again {
		h.positions[id] = position
	}
	// The same write twice names the same reference or version twice, so this covers duplicates too.
	claim := record.Claim(header.Member, write)
	if first, again := h.used[claim]; again {
		c.broke(OneEntry, "positions %d and %d both use reference %q or version %d of %q", first, position, write.Ref, write.Version, write.Document)
	}
	h.used[claim] = position
	if err := errors.Join(c.readTrade(position, header, write), c.readOffers(position, header, write)); err != nil {
		return err
	}
	if write.Op >= entry.FirstGovernanceOp {
		return c.readGovernance(position, header, write)
	}
	return nil
}

// readDate lets a date be ahead of ledger time during a hold, and never behind it.
func (c *run) readDate(position uint64, date entry.Time) {
	h := c.history
	if h.lastDate = max(h.lastDate, date); !h.held || date < h.time {
		c.readTime(position, date)
	}
}

func (c *run) readTime(position uint64, time entry.Time) {
	if time < c.history.time {
		c.broke(TimeAdvances, "position %d is dated %v, after an entry dated %v", position, time, c.history.time)
	}
	c.history.time = time
}

func (c *run) readRoot(position uint64, data []byte) error {
	h := c.history
	root, err := entry.ParseRoot(data)
	if err != nil {
		return err
	}
	c.readTime(position, root.Time)
	if root.Tree != h.tree.Root() {
		c.broke(RootsConsistent, "the root entry at %d signs a root that is not that of the entries before it", position)
	}
	switch {
	case root.Term > h.term:
		c.Terms++
		c.Interrupted += len(h.setsAt(position)) - 1
	case root.Term < h.term || root.Leader != h.termOwner:
		c.broke(OneOrder, "%s leads term %d at position %d, after %s led term %d", root.Leader, root.Term, position, h.termOwner, h.term)
	}
	if root.Term != h.term {
		h.reigns = append(h.reigns, reign{root.Leader, position})
	}
	h.term, h.termOwner = root.Term, root.Leader
	if voter, ok := findVoter(h.setsAt(position), root.Leader); ok {
		h.leaders = append(h.leaders, signature{voter, position, root.Message(h.id, position), root.Signature})
	} else {
		c.broke(OnlyVotersSign, "%s leads at position %d, where it is no voter", root.Leader, position)
	}
	return nil
}

func (c *run) readTransition(position uint64, data []byte) error {
	h := c.history
	next, err := entry.ParseTransition(data)
	if err != nil {
		return err
	}
	if last := h.eras[len(h.eras)-1]; last.handover == never || next.Number != last.Number+1 {
		c.broke(ChangesVoted, "the transition to set %d at %d does not follow a finished change to the set before it", next.Number, position)
	}
	if !h.assembly.approves(next) {
		c.broke(ChangesVoted, "no recorded vote asks for the transition at %d to %v", position, names(next))
	}
	h.eras = append(h.eras, era{NodeSet: next, transition: position, handover: never})
	c.Transitions++
	return nil
}

func (c *run) readHandover(position uint64, data []byte) error {
	link, err := entry.ParseHandover(data)
	if err != nil {
		return err
	}
	last := &c.history.eras[len(c.history.eras)-1]
	if last.handover != never || !link.Set.Equal(last.NodeSet) || link.Position != last.transition || link.Certificate.Size <= last.transition {
		c.broke(ChangesVoted, "the handover at %d does not prove that an open transition is committed", position)
		return nil
	}
	last.handover = position
	c.checkCheckpoint(link.Certificate.Checkpoint)
	c.verify(c.checkQuorum(link.Certificate, nil))
	return nil
}

func findVoter(sets []era, name string) (entry.Voter, bool) {
	for _, set := range sets {
		if voter, ok := set.Voter(name); ok {
			return voter, true
		}
	}
	return entry.Voter{}, false
}

func names(set entry.NodeSet) []string {
	var all []string
	for _, voter := range set.Voters {
		all = append(all, voter.Name)
	}
	return all
}
