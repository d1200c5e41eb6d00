package sim

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/election"
	"tidewater.example/tidewater/internal/node/intake"
)

// liar is a dishonest voter. Its node runs as any other, and beside that its operator uses the node's key and links for
// whatever may fork the ledger. It sees every node's log, and every signature that has been sent.
type liar struct {
	*world
	id    int
	logs  [][][]byte // that it has made
	bid   *tale      // the log for which it has last asked for votes; nil once it has won
	term  uint64     // of that campaign
	votes []entry.Vote
}

var liarsNonce = entry.Nonce{0xFF}

// lie makes the faulty machine a liar until the faults stop.
func lie(w *world) {
	l := &liar{world: w, id: w.pick(w.faulty)}
	w.intercept, w.delayForward, w.forgedVerdicts = l.overhear, l.forgeRefusals, true
	deeds := []func(){l.stand, l.stand, l.lead, l.lead, l.lead, l.usurp, l.confess, l.relay}
	if w.chance(0.5) {
		deeds = deeds[:5]
	}
	w.repeat(oneOf(w.random, 60*ms, 200*ms, 600*ms), func() bool {
		if !w.calm {
			oneOf(w.random, deeds...)()
		}
		return !w.calm
	})
}

func (l *liar) say(to int, m consensus.Message) { l.post(l.id, to, &m) }

func (l *liar) victims() set {
	return oneOf(l.random, l.all, l.subset(), l.subset(), l.all&^l.few()) &^ l.faulty
}

func (l *liar) highestTerm() (term uint64) {
	for _, m := range l.machines {
		if m.process != nil {
			term = max(term, m.process.status.Term)
		}
	}
	return term
}

// anyLog returns some node's log or one of its own, often less the last few units.
func (l *liar) anyLog() [][]byte {
	entries := entriesOf(l.top)
	if p := l.machines[l.pick(l.all)].process; len(l.logs) > 0 && l.chance(0.4) {
		entries = oneOf(l.random, l.logs[max(0, len(l.logs)-4):]...)
	} else if p != nil {
		entries = entriesOf(p.tip)
	}
	ends := unitEnds(entries)
	return entries[:ends[max(0, len(ends)-oneOf(l.random, 1, 1, 1, 2, 3, 5))]]
}

// overhear answers every request for a vote or a disowning with yes, and signs what a leader sends to anyone.
func (l *liar) overhear(m letter) bool {
	if l.calm || m.from == l.id {
		return true
	}
	if m.Kind == consensus.KindAppend && l.chance(0.3) {
		l.signFor(m)
	}
	if m.to != l.id || l.severed[m.from].has(l.id) {
		return true
	}
	switch m.Kind {
	case consensus.KindAskPreVote:
		l.say(m.from, consensus.Message{Kind: consensus.KindPreVote, Term: m.Term, AskedTerm: m.Term})
	case consensus.KindAskVote:
		l.say(m.from, l.blindVote(m))
	case consensus.KindAskDisown:
		if len(m.Marks) > 0 {
			l.say(m.from, consensus.Message{Kind: consensus.KindDisown, Term: m.Term, Mark: m.Marks[0]})
		}
	case consensus.KindVote:
		if m.Nonce == liarsNonce && m.Term == l.term && l.bid != nil {
			l.votes = append(l.votes, entry.Vote{Node: nameOf(m.from), Mark: m.Mark, Signature: m.Signature})
			l.after(l.upTo(l.weather.delay), l.claimVictory)
		}
	}
	return true
}

// blindVote answers a candidate with a vote which claims that the voter has signed nothing.
func (w *world) blindVote(ask letter) consensus.Message {
	campaign := entry.Campaign{Term: ask.Term, Candidate: nameOf(ask.from), Size: ask.Size, Root: ask.Tree}
	return consensus.Message{
		Kind: consensus.KindVote, Term: ask.Term, Nonce: ask.Nonce, Traits: ask.Traits, Clock: epoch.Add(w.now),
		Signature: w.consortium.Node(nameOf(ask.to)).Key.Sign(campaign.Message(w.consortium.Genesis.ID(), entry.Mark{})),
	}
}

func (l *liar) signFor(m letter) {
	p := l.machines[m.from].process
	if p == nil || !p.status.Leads || p.status.Sealed <= p.status.Commit || len(m.Entries) == 0 {
		return
	}
	roster := p.state.Roster()
	checkpoint := entry.Checkpoint{Size: p.status.Sealed, Root: p.status.SealedRoot, Set: roster.Current.Number, Joint: roster.Next != nil}
	signature := l.consortium.Node(nameOf(l.id)).Key.Sign(checkpoint.Text(l.consortium.Genesis.ID()))
	l.say(m.from, consensus.Message{
		Kind: consensus.KindSignatures, Term: m.Term,
		Signatures: []consensus.Signed{{Size: checkpoint.Size, Signer: entry.Signer{Node: nameOf(l.id), Signature: signature}}},
	})
}

// stand asks for votes on any log. It claims a last term that no voter can better, since votes do not sign that.
func (l *liar) stand() {
	l.bid, l.term, l.votes = l.newTale(l.id, l.anyLog()), l.highestTerm()+1, nil
	for l.chance(0.4) {
		l.bid.write()
	}
	for to := range l.victims().ids() {
		l.say(to, consensus.Message{
			Kind: consensus.KindAskVote, Term: l.term, Traits: consensus.Said | consensus.Proved, Nonce: liarsNonce,
			LastTerm: l.term, Size: l.bid.size(), Tree: l.bid.tree.Root(),
		})
	}
}

// claimVictory tries the votes on the log that they were given for, or on another.
func (l *liar) claimVictory() {
	t := l.bid
	if t == nil || l.calm || len(l.votes) < len(t.state.Roster().Current.Voters)/2 {
		return
	}
	if l.chance(0.2) {
		t = l.newTale(l.id, l.anyLog())
	}
	if t.state.Term() < l.term && t.elect(l.term, l.votes) == nil {
		l.count("elections that the liar won")
		l.logf("the liar wins term %d with %d entries", l.term, t.size())
		l.bid = nil
		l.publish(t, l.term, l.victims())
		for range l.random.IntN(4) {
			l.after(l.upTo(4*l.weather.delay+4*l.weather.syncDelay), l.lead)
		}
	}
}

// lead continues a log that ends in one of its own terms. It often gives some voters a rival of that.
func (l *liar) lead() {
	base, side := l.anyLog(), l.victims()
	for _, audience := range []set{side, l.victims() &^ side}[:1+l.random.IntN(2)] {
		t := l.newTale(l.id, base)
		if _, votes := t.state.Roster().Voter(t.name); l.calm || !votes || t.last == nil || t.last.Leader != t.name {
			return
		}
		for more := true; more; more = l.chance(0.3) {
			must(t.write().seal(t.last.Term))
		}
		l.count("stories told")
		l.publish(t, t.last.Term, audience)
	}
}

// usurp claims a term that it has not won. It sends a log that may end anywhere, or a root entry with no election.
func (l *liar) usurp() {
	t, term := l.newTale(l.id, l.anyLog()), l.highestTerm()+1
	for l.chance(0.6) {
		t.write()
	}
	if root := t.rootEntry(term).Root.Entry(); l.chance(0.5) && t.add(root) != nil {
		l.publish(t, term, l.victims(), root)
	} else {
		l.publish(t, term, l.victims())
	}
}

// relay passes on writes of its own under the name of a node's leader.
func (l *liar) relay() {
	p := l.machines[l.pick(l.all)].process
	if p == nil || p.status.Leader == "" || p.status.Leads || p.id == l.id {
		return
	}
	t := l.newTale(l.id, entriesOf(p.tip))
	m := consensus.Message{Kind: consensus.KindAppend, Term: p.status.Term, Origin: p.status.Leader, Number: 1, Size: t.size(), Tree: t.tree.Root()}
	for more := true; more; more = l.chance(0.8) {
		t.write()
	}
	m.Entries, m.Epoch = t.entries[m.Size:], oneOf[uint64](l.random, 1, 1<<60)
	l.say(p.id, m)
}

// confess signs two stories of a recent term, whoever leads that, so that the voters disown each other's checkpoints.
func (l *liar) confess() {
	t, term := l.newTale(l.id, l.anyLog()), oneOf(l.random, l.top.term, l.highestTerm())
	first := t.rootEntry(term)
	stories, err := election.ProveTwoStories(first, t.write().rootEntry(term), &t.tree)
	must(err)
	for to := range l.victims().ids() {
		l.say(to, consensus.Message{Kind: consensus.KindAskDisown, Term: term, Stories: &stories})
	}
}

// publish sends a log to an audience, and again a little later, when there may be a certificate.
func (l *liar) publish(t *tale, term uint64, audience set, more ...[]byte) {
	l.logs = append(l.logs, t.entries)
	l.logf("the liar tells %v a log of %d entries that ends in term %d, as the leader of term %d", audience, t.size(), t.state.Term(), term)
	send := func() {
		for to := range audience.ids() {
			if p := l.machines[to].process; p != nil && !l.calm {
				t.tell(p, term, more...)
			}
		}
	}
	send()
	l.after(2*l.weather.delay+2*l.weather.syncDelay, send)
}

// forgeRefusals answers some forwarded writes with a refusal that rests on a committed root entry.
func (l *liar) forgeRefusals(from int, m *intake.Message, _ func()) bool {
	p := l.machines[from].process
	if l.calm || len(m.Forwards) == 0 || p == nil || p.status.Leader != nameOf(l.id) || p.status.Certificate == nil || !l.chance(0.5) {
		return false
	}
	answer := &intake.Message{At: intake.Point{Term: p.status.CommitTerm, Size: p.status.Certificate.Size, Root: p.status.Certificate.Root}}
	for _, f := range m.Forwards {
		verdict := intake.Verdict{ID: f.ID, Before: answer.At.Size}
		for i := range f.Requests {
			verdict.Exceptions = append(verdict.Exceptions, intake.Exception{Write: i, Why: intake.Refused, Rule: "made-up"})
		}
		answer.Verdicts = append(answer.Verdicts, verdict)
	}
	l.forward(l.id, from, answer)
	return true
}
