package sim

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/replica"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// checker sees everything, and no node sees it.
type checker struct {
	records     map[merkle.Hash]*record
	winners     map[uint64]win // by term
	ballots     map[ballot]win // the first candidate that each node voted for, which may be itself
	certified   []*record      // every certificate that could be assembled, whether or not one was
	top, held   *record        // the highest of those, and the highest that a node did assemble
	transitions []*record
	saved       map[string]uint64 // the position of each certified write
	neverSaved  map[string]string // by a write's body, why it must not be
	fresh       *record           // the last transition or handover to be made
	elections   []*record         // every election entry that a node has taken
	// faulty is the one machine, if any, that lies, is restored or is cloned. It is taken to have signed everything.
	faulty set
	// stops, if not nil, collects the nodes that stop themselves, which is otherwise a violation.
	stops map[int]error
}

type win struct {
	id  int
	tip *record // with which it won, or stood
}

// ballot is one node's vote in one term.
type ballot struct {
	id   int
	term uint64
}

func (w *world) onFatal(p *process, err error) {
	if w.faulty.has(p.id) {
		w.crash(p.machine, true)
		return
	}
	if w.stops == nil {
		fail("no-stop", "%s stops: %v", p.name, err)
	}
	w.stops[p.id] = err
	w.crash(p.machine, true)
}

// observe checks what has changed in a node since the last look.
func (w *world) observe(p *process, wasCut bool) {
	was, old := p.status, p.tip
	p.status = p.Status()
	if changed, _ := p.ledger.Changed(); changed || wasCut {
		p.tip = w.recordOf(p.ledger, p.status.Size)
	}
	if w.faulty.has(p.id) {
		return
	}
	if p.status.Leads && (!was.Leads || was.Term != p.status.Term) {
		w.sawLeader(p, old)
	}
	if p.tip != old && !p.tip.holds(old) {
		w.sawTruncation(p, old)
	}
	if p.status.Commit != was.Commit {
		w.sawCommit(p, was.Commit)
	}
	if p.status.Confirmed && !p.checkedMemory {
		w.sawConfirmation(p)
	}
	if p.status.Role == consensus.Candidate && p.status.Term != was.Term {
		w.replayVotes(p)
	}
	if r := w.fresh; r != nil {
		w.fresh = nil
		w.moment(map[entry.Kind]moment{entry.KindTransition: transition, entry.KindHandover: handover}[r.kind], p.id)
	}
}

func (w *world) sawEntry(r *record) {
	if r.kind == entry.KindElection {
		w.sawElection(r)
	}
	for id := range (w.faulty & r.voters()).ids() {
		if r.kind == entry.KindRoot {
			w.sawSignature(id, r.term, r)
		}
	}
	if r.kind != entry.KindTransition && r.kind != entry.KindHandover {
		return
	}
	if r.next&r.retired != 0 {
		fail("gone-for-good", "%v brings back %v", r, r.next&r.retired)
	}
	w.fresh = r
	w.count(r.kind.String() + "s")
	w.logf("%v: sets %v %v", r, r.current, r.next)
}

// sawElection holds an election entry to all that a winner is held to, whoever has made it.
func (w *world) sawElection(r *record) {
	w.count("election entries")
	for _, other := range w.elections {
		if a, b := other.campaign, r.campaign; a.Term == b.Term && a.Candidate != b.Candidate {
			fail("one-leader", "%s and %s have both proved that they won term %d", a.Candidate, b.Candidate, a.Term)
		}
	}
	w.elections = append(w.elections, r)
	for _, c := range w.certified {
		checkElected(r, c)
	}
}

func checkElected(election, certified *record) {
	if election.campaign.Term > certified.signedIn && !election.holds(certified) {
		fail("leader-complete", "%+v is proved without %v, signed by %v", election.campaign, certified, certified.signers)
	}
}

func (w *world) sawLeader(p *process, tip *record) {
	w.count("elections")
	term := p.status.Term
	if earlier, ok := w.winners[term]; ok {
		fail("one-leader", "%s and then %s won term %d", nameOf(earlier.id), p.name, term)
	}
	if tip.kind != entry.KindRoot && tip.size > 1 {
		w.count("unsigned tails adopted")
	}
	w.winners[term] = win{p.id, tip}
	for _, c := range w.certified {
		w.checkComplete(term, c)
	}
	w.moment(elected, p.id)
}

func (w *world) checkComplete(term uint64, certified *record) {
	if winner := w.winners[term]; term > certified.signedIn && !winner.tip.holds(certified) {
		fail("leader-complete", "%s won term %d without %v, signed by %v", nameOf(winner.id), term, certified, certified.signers)
	}
}

// checkMessage sees each message as it leaves.
func (w *world) checkMessage(p *process, to int, m *replica.Message) {
	if w.faulty.has(p.id) {
		return
	}
	if m.Origin != "" {
		if leader, ok := w.winners[m.Term]; (!ok || nameOf(leader.id) != m.Origin) && !w.faulty.has(idOf(m.Origin)) {
			fail("relay-unchanged", "%s passed on a message from %s under term %d", p.name, m.Origin, m.Term)
		}
		if end := m.Size + uint64(len(m.Entries)); m.Kind == consensus.KindAppend && m.Number == 0 && end > p.status.Commit {
			fail("voters-only", "%s supplied %s with entries that it has not committed", p.name, nameOf(to))
		}
		return // the rest was checked when it left the leader
	}
	for _, s := range m.Signatures {
		if s.Node != p.name {
			continue // the leader passes it on
		}
		r := p.tip.prefix(s.Size)
		if !r.signers.has(p.id) && !p.synced.holds(r) {
			fail("synced-first", "%s signed %v with only %v on its disk", p.name, r, p.synced)
		}
		if !r.signers.has(p.id) && s.Signature != (sig.Signature{}) {
			r.signatures = append(r.signatures, s.Signer)
		}
		w.sawSignature(p.id, p.status.Term, r)
	}
	if end := m.Size + uint64(len(m.Entries)); len(m.Entries) > 0 && end > p.status.Commit {
		for _, name := range append([]string{nameOf(to)}, m.Onward...) {
			if !p.tip.voters().has(idOf(name)) {
				fail("voters-only", "%s sent uncommitted entries to %s", p.name, name)
			}
		}
	}
	if (m.Confirmed || m.Kind == consensus.KindVote && !p.compares || m.Kind == consensus.KindAskVote) && !p.stamped {
		fail("stamped-first", "%s sent a %v that counts before it had stamped its disk", p.name, m.Kind)
	}
	if m.Kind == consensus.KindAppend && m.Traits&consensus.Foraged != 0 {
		if w.count("appends foraged"); m.Size+uint64(len(m.Entries)) > p.status.Commit {
			fail("voters-only", "%s let %s forage entries that it has not committed", p.name, nameOf(to))
		}
	}
	if m.Kind == consensus.KindAskDisown {
		w.count("two stories proved")
	}
	if m.Kind == consensus.KindDisown {
		w.count("checkpoints disowned")
	}
	if m.Kind == consensus.KindAskVote {
		w.ballots[ballot{p.id, m.Term}] = win{p.id, p.synced}
	}
	if m.Kind == consensus.KindVote && !w.faulty.has(to) {
		w.sawVote(p, to, m.Term)
		w.moment(voted, p.id, to)
	}
}

// sawVote holds a vote from a disk that is in doubt or cut short, which may come before the stamp, to all that the stamp
// would vouch for: that the node remembers its votes and its signatures. That holds whether or not the candidate wins.
func (w *world) sawVote(p *process, to int, term uint64) {
	candidate := w.ballots[ballot{to, term}]
	earlier, hasVoted := w.ballots[ballot{p.id, term}]
	if !hasVoted {
		w.ballots[ballot{p.id, term}] = candidate
	}
	if p.stamped && hasVoted && earlier.id != to && term == p.votedUnstampedIn {
		fail("stamped-first", "%s voted unstamped for %s and then for %s in term %d", p.name, nameOf(earlier.id), nameOf(to), term)
	}
	if p.stamped {
		return
	}
	w.count("votes before the stamp")
	if p.votedUnstampedIn = term; p.counter.VotedIn() < term {
		fail("stamped-first", "%s voted unstamped in term %d, and its counter does not know", p.name, term)
	}
	if hasVoted && earlier.id != to {
		fail("stamped-first", "%s voted for %s and then, unstamped, for %s in term %d", p.name, nameOf(earlier.id), nameOf(to), term)
	}
	for _, c := range w.certified {
		if c.signers.has(p.id) && term > c.signedIn && !candidate.tip.holds(c) {
			fail("stamped-first", "%s had signed %v, and voted unstamped for %s with %v", p.name, c, nameOf(to), candidate.tip)
		}
	}
}

// sawSignature counts a signature for ever, whether or not it arrives anywhere.
func (w *world) sawSignature(id int, term uint64, r *record) {
	if !r.voters().has(id) {
		fail("right-signers", "%s signed %v, where %v are in force", nameOf(id), r, r.voters())
	}
	if r.signers |= setOf(id); r.certified {
		return
	}
	if r.signedIn = max(r.signedIn, term); !r.quorum(r.signers) {
		return
	}
	r.certified, w.certified = true, append(w.certified, r)
	w.count("certificates")
	if r.holds(w.top) {
		w.advanceTop(r)
	} else if !w.top.holds(r) {
		fail("one-history", "%v and %v are both certified", w.top, r)
	}
	for term := range w.winners {
		w.checkComplete(term, r)
	}
	for _, election := range w.elections {
		checkElected(election, r)
	}
	w.moment(certified, id)
}

func (w *world) advanceTop(top *record) {
	for r := top; r != w.top; r = r.parent {
		if position, twice := w.saved[r.write]; twice {
			fail("saved-once", "%s is saved at %d and at %d", r.write, position, r.size-1)
		}
		if r.kind == entry.KindWrite {
			w.checkNotDenied(r)
			w.saved[r.write] = r.size - 1
		}
	}
	w.top = top
}

// sawCommit checks a node's certificate against the sets that the checker has worked out.
func (w *world) sawCommit(p *process, was uint64) {
	c, r := p.status.Certificate, p.tip.prefix(p.status.Commit)
	if p.status.Commit < was || c.Size != r.size || w.records[c.Root] != r {
		fail("one-history", "%s moved its commit from %d to %v, by a certificate of size %d", p.name, was, r, c.Size)
	}
	var signers set
	for _, s := range c.Signers {
		signers |= setOf(idOf(s.Node))
	}
	if signers&^r.voters() != 0 || !r.quorum(signers) {
		fail("right-signers", "%s committed %v by %v; in force: %v %v", p.name, r, signers, r.current, r.next)
	}
	// The leader's own signature first shows here.
	if signers.has(p.id) && !r.signers.has(p.id) {
		w.checkMessage(p, p.id, &replica.Message{Signatures: []consensus.Signed{{Size: r.size, Signer: entry.Signer{Node: p.name}}}})
	}
	if !r.certified {
		fail("right-signers", "%s committed %v, which only %v have signed", p.name, r, r.signers)
	}
	if r.size > w.held.size {
		w.held = r
		w.count("commits")
		if !p.status.Leads {
			w.count("commits that a follower made first")
		}
	}
}

// sawTruncation lets a leader from before a certificate cut a copy that the certificate did not count
// on, as Raft does. Nobody else may cut a certified entry.
func (w *world) sawTruncation(p *process, old *record) {
	w.count("truncations")
	kept := common(old, p.tip)
	for r := old; r != kept; r = r.parent {
		if r.kind == entry.KindTransition || r.kind == entry.KindHandover {
			w.count(r.kind.String() + "s rolled back")
		}
	}
	for _, c := range w.certified {
		// A false leader can have a node swap its copy for an older term's, so then only the signers' copies count.
		if c.size > kept.size && (w.faulty == 0 || c.signers.has(p.id) && p.status.Confirmed) && c.signedIn <= p.status.Term && common(c, old).size > kept.size {
			fail("no-truncation", "%s cut entries under %v", p.name, c)
		}
	}
}

// sawConfirmation checks that a node counts again only with all that it ever vouched for.
func (w *world) sawConfirmation(p *process) {
	p.checkedMemory = true
	for _, c := range w.certified {
		if c.signers.has(p.id) && !p.tip.holds(c) {
			fail("no-amnesia", "%s is confirmed with %v, but had signed %v", p.name, p.tip, c)
		}
	}
	w.count("confirmations")
	w.moment(confirmed, p.id)
}

func (w *world) checkErase(p *process) {
	w.count("keys erased")
	if w.top.voters().has(p.id) {
		fail("needed-key", "%s erased its key while %v %v are in force", p.name, w.top.current, w.top.next)
	}
}

func (w *world) checkReads(p *process, through uint64) {
	for len(p.reads) > 0 && p.reads[0].ticket <= through {
		view := p.state.View()
		size := view.Size()
		view.Release()
		if floor := p.reads[0].floor; size < floor && w.faulty == 0 || !p.status.Confirmed {
			fail("fresh-read", "%s answered at size %d, confirmed %v; a client held %d", p.name, size, p.status.Confirmed, floor)
		}
		p.reads = p.reads[1:]
		w.count("reads")
	}
}
