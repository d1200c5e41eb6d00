package sim

import (
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/election"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// tale is a log in the hands of a dishonest voter, who may add to it whatever apply accepts, and sign anything.
type tale struct {
	*world
	name    string // of that voter
	entries [][]byte
	tree    merkle.Tree
	state   *state.Machine
	roots   []entry.Checkpoint
	last    *entry.Root // nil before the first
}

// entriesOf returns a log's entries.
func entriesOf(r *record) [][]byte {
	entries := make([][]byte, r.size)
	for ; r != nil; r = r.parent {
		entries[r.size-1] = r.data
	}
	return entries
}

// unitEnds returns the sizes at which a log may be cut.
func unitEnds(entries [][]byte) (ends []int) {
	for end := 0; end < len(entries); {
		end += entry.UnitLength(entries[end])
		ends = append(ends, end)
	}
	return ends
}

func (w *world) newTale(id int, entries [][]byte) *tale {
	t := &tale{world: w, name: nameOf(id), state: state.NewInMemory(w.consortium.Genesis, state.NewMemoryStore())}
	must(t.add(entries...))
	return t
}

func (t *tale) size() uint64 { return uint64(len(t.entries)) }

func (t *tale) sign(message []byte) sig.Signature { return t.consortium.Node(t.name).Key.Sign(message) }

func (t *tale) add(entries ...[]byte) error {
	units, err := t.state.PrepareEntries(entries, false)
	for _, u := range units {
		if err := t.state.Apply(u, &t.tree); err != nil {
			return err
		}
		t.note(u)
	}
	return err
}

func (t *tale) note(u *state.Unit) {
	t.entries = append(t.entries, u.Entries...)
	for _, leaf := range u.Leaves {
		t.tree.Append(leaf)
	}
	if roster := t.state.Roster(); u.Root != nil {
		t.last = u.Root
		t.roots = append(t.roots, entry.Checkpoint{Size: t.size(), Root: t.tree.Root(), Set: roster.Current.Number, Joint: roster.Next != nil})
	}
}

func (t *tale) date() entry.Time {
	earliest, latest := t.state.Clocks().Dates(t.state.Time())
	return min(max(earliest, epoch.Add(t.now)), latest)
}

// write adds a write that no other log has.
func (t *tale) write() *tale { return t.writeAt(t.date()) }

func (t *tale) writeAt(date entry.Time) *tale {
	built, _ := t.state.Build(t.state.PrepareRequest(t.newRequest(1)), date)
	t.note(built)
	return t
}

// rootEntry returns the liar's root entry of a term, with no election entry.
func (t *tale) rootEntry(term uint64) entry.SignedRoot {
	root := t.state.NextRoot(term, t.name, t.date(), &t.tree)
	root.Signature = t.sign(root.Message(t.consortium.Genesis.ID(), t.size()))
	return entry.SignedRoot{Position: t.size(), Root: root}
}

func (t *tale) seal(term uint64) error { return t.add(t.rootEntry(term).Root.Entry()) }

func (t *tale) campaign(term uint64) entry.Campaign {
	return entry.Campaign{Term: term, Candidate: t.name, Size: t.size(), Root: t.tree.Root()}
}

// elect begins a term, if apply takes some of the votes for that.
func (t *tale) elect(term uint64, votes []entry.Vote) error {
	id, roster, campaign := t.consortium.Genesis.ID(), t.state.Roster(), t.campaign(term)
	votes = append([]entry.Vote{{Node: t.name, Signature: t.sign(campaign.Message(id, entry.Mark{}))}}, votes...)
	votes = slices.DeleteFunc(votes, func(v entry.Vote) bool { return election.CheckVote(id, campaign, v, roster) != nil })
	log := election.Log{Term: t.state.Term(), Size: t.size(), Certificate: t.certificate(), Nodes: &t.tree}
	e, err := election.Build(campaign, log, roster, votes)
	if err != nil {
		return err
	}
	root, err := t.state.NextElectedRoot(e, t.date(), &t.tree)
	must(err)
	root.Signature = t.sign(root.Message(id, t.size()+1))
	return t.add(e.Entry(), root.Entry())
}

// certificate returns the newest that the liar can assemble, with every signature that any node has let out.
func (t *tale) certificate() *entry.Certificate {
	for _, checkpoint := range slices.Backward(t.roots) {
		r := t.records[checkpoint.Root]
		if r == nil || !r.certified {
			continue
		}
		c := &entry.Certificate{Checkpoint: checkpoint, Signers: slices.Clone(r.signatures)}
		if r.voters().has(idOf(t.name)) {
			c.Signers = append(c.Signers, entry.Signer{Node: t.name, Signature: t.sign(checkpoint.Text(t.consortium.Genesis.ID()))})
		}
		var signers set
		for _, s := range c.Signers {
			signers |= setOf(idOf(s.Node))
		}
		if r.quorum(signers) {
			return c
		}
	}
	return nil
}

// tell sends what a node lacks of the log, and any more entries, as if the liar led that term.
func (t *tale) tell(to *process, term uint64, more ...[]byte) {
	held, from := entriesOf(to.tip), 1
	for _, end := range unitEnds(t.entries) {
		if end > len(held) || !slices.EqualFunc(held[from-1:end], t.entries[from-1:end], slices.Equal) {
			break
		}
		from = end
	}
	before, err := merkle.Root(&t.tree, uint64(from))
	must(err)
	m := &consensus.Message{Kind: consensus.KindAppend, Term: term, Size: uint64(from), Tree: before, Entries: slices.Concat(t.entries[from:], more)}
	if !t.calm && t.chance(0.5) {
		m.Commit = oneOf(t.random, t.size()-1, t.size()+5)
	}
	if !t.calm && t.chance(0.5) {
		m.Certificate = t.certificate()
	}
	t.post(idOf(t.name), to.id, m)
}
