package consensus

import (
	"slices"
	"sort"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/election"
)

// A leader that gives its voters rival root entries can leave no log that covers a quorum's marks. The next campaign
// finds that out, and the two root entries prove it. Every voter then leaves that term, and tells each other which of
// that one's checkpoints its own log lacks. It thereby disowns them: it has not helped to certify them, and never will.
// A checkpoint that too few voters are left to sign is dropped. Of two rivals that is true of at least one.

// maxAskedMarks bounds the checkpoints in one question. It is enough for a story of 20 million: see spreadMarks.
const maxAskedMarks = 256

// disowning is what a node knows of a leader that has told two stories. It lasts until the process ends.
type disowning struct {
	stories *entry.TwoStories     // nil if there has been none
	lowest  map[string]entry.Mark // by voter, the lowest of this node's checkpoints that it has disowned
	askAt   time.Duration
}

func (d *disowning) accuses(name string) bool {
	return d.stories != nil && d.stories.First.Root.Leader == name
}

// concerns tells whether the stories were told in that term.
func (d *disowning) concerns(term uint64) bool {
	return d.stories != nil && d.stories.First.Root.Term == term
}

// rulesOut tells whether a checkpoint of the stories' term can never be certified. holds says which marks are in its log.
//
// That takes a majority of a set that must sign it, since one of them may lie. The leader is that one, so in an even
// set it counts among them: the rest are half of the set, and leave no majority.
func (d *disowning) rulesOut(size uint64, roster *governance.Roster, holds func(entry.Mark) bool) bool {
	return slices.ContainsFunc(setsOf(roster), func(set entry.NodeSet) bool {
		return majority(&set, func(name string) bool {
			if d.accuses(name) {
				return governance.BearsDishonestMember(set)
			}
			mark, said := d.lowest[name]
			return said && mark.Size <= size && holds(mark)
		})
	})
}

// meetUncovered is for a pre-vote whose mark this node's log does not cover.
func (c *Core) meetUncovered(m *Message) {
	if m.Mark.Term != c.log.Term() || m.Mark.Size > c.log.Size() {
		return // it answers an earlier question
	}
	sealed := c.sealedSize()
	if m.Mark.Size > sealed {
		c.dropTail(sealed) // writes that no root entry follows would keep it from voting for the better log
	} else if last := c.tail.at(sealed); last != nil && m.MarkEntry != nil {
		theirs, ours := entry.SignedRoot{Position: m.Mark.Size - 1, Root: m.MarkEntry}, entry.SignedRoot{Position: sealed - 1, Root: last.root}
		if stories, err := election.ProveTwoStories(theirs, ours, c.log); err == nil {
			c.learnStories(&stories)
		}
	}
}

// dropTail shortens the log of a node that has no leader, and ends its campaign.
func (c *Core) dropTail(size uint64) {
	c.truncate(size)
	c.role, c.election.ballots = Follower, nil
	if f := c.following; f != nil {
		f.forget(size)
		f.aside = nil
	}
}

// learnStories tells whether two stories are true. If so the node leaves their term.
func (c *Core) learnStories(stories *entry.TwoStories) bool {
	d, told := &c.disowning, stories.First.Root
	if !d.concerns(told.Term) || !d.accuses(told.Leader) {
		if told.Term > c.term || election.CheckTwoStories(c.config.Ledger, *stories, c.log.Roster()) != nil {
			return false
		}
		if !d.concerns(c.log.Term()) {
			*d = disowning{stories: stories, lowest: map[string]entry.Mark{}}
			c.eventf("%s has signed rival root entries in term %d, at positions %d and %d, and gets no more votes. "+
				"Its operator is dishonest, or it runs as a copy: tell the members", told.Leader, told.Term, stories.First.Position, stories.Second.Position)
		}
	}
	if c.term == told.Term {
		c.enterTerm(c.term + 1)
		c.standInTurn("")
	}
	c.disk.dirty = c.disk.dirty || c.counts() && c.disk.term <= told.Term && len(c.disk.pending) == 0
	return true
}

// askDisownings goes on for as long as the log ends in the term of two stories, and no leader replaces that end.
func (c *Core) askDisownings() {
	d := &c.disowning
	if !d.concerns(c.log.Term()) || c.leader() != "" || !c.clock.due(d.askAt) {
		return
	}
	d.askAt = c.clock.now + c.timing.Heartbeat
	first := sort.Search(len(c.tail.checkpoints), func(i int) bool { return c.tail.checkpoints[i].root.Term >= c.log.Term() })
	m := &Message{Kind: KindAskDisown, Stories: d.stories, Marks: spreadMarks(c.tail.checkpoints[first:])}
	for name := range c.otherVoters() {
		c.send(name, m)
	}
}

// spreadMarks picks the checkpoints of a story to ask about, in ascending order. It takes the last, then each a sixteenth farther
// from the end, and the first. So each round of questions drops all but a sixteenth of what can be dropped.
func spreadMarks(story []*checkpoint) (marks []entry.Mark) {
	last := len(story) - 1
	for back := 0; back <= last && len(marks) < maxAskedMarks; back += max(1, min(back/16, last-back)) {
		p := story[last-back]
		marks = append(marks, entry.Mark{Term: p.root.Term, Size: p.Size, Root: p.Root})
	}
	slices.Reverse(marks)
	return marks
}

// onAskDisown answers only once the platform counter knows that this node has left the term.
func (c *Core) onAskDisown(from string, m *Message) {
	if !c.learnStories(m.Stories) || !c.counts() {
		return
	}
	for _, mark := range m.Marks {
		tree, err := c.treeAt(mark.Size)
		if lacks := mark.Size > c.log.Size() || err == nil && tree != mark.Root; lacks && mark.Term < c.disk.term {
			c.send(from, &Message{Kind: KindDisown, Mark: mark})
			return
		}
	}
}

func (c *Core) onDisown(from string, m *Message) {
	d := &c.disowning
	holds := func(mark entry.Mark) bool {
		p := c.tail.at(mark.Size)
		return p != nil && p.Root == mark.Root && d.concerns(p.root.Term)
	}
	if !d.concerns(c.log.Term()) || c.leader() != "" || !holds(m.Mark) {
		return
	}
	d.lowest[from] = m.Mark
	kept := c.tail.checkpoints
	for len(kept) > 0 && d.rulesOut(kept[len(kept)-1].Size, kept[len(kept)-1].roster, holds) {
		kept = kept[:len(kept)-1]
	}
	if len(kept) == 0 {
		c.dropTail(c.commit)
	} else if len(kept) < len(c.tail.checkpoints) {
		c.dropTail(kept[len(kept)-1].Size)
	}
}
