package sim

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	plant      = flag.Bool("planted", false, "build each planted bug, and see that it is caught; takes minutes")
	plantQuick = flag.Bool("planted.quick", false, "do so only for the bugs of quickCatchers")
)

// edit replaces one piece of a source file, named from the repository's root.
type edit struct{ file, old, planted string }

func inCore(file, old, planted string) edit {
	return edit{"internal/node/consensus/" + file, old, planted}
}

func inIntake(file, old, planted string) edit {
	return edit{"internal/node/intake/" + file, old, planted}
}

type plantedBug struct {
	name  string
	edits []edit
}

// plantedBugs each drop one rule. They are compiled through an overlay, so the product has no hooks.
var plantedBugs = []plantedBug{
	// The leader judges a request ahead of one that it follows.
	{"after-ignored", []edit{inIntake("judge.go", "if !j.settled.hasAll(r.term, awaited) {", "if !j.settled.hasAll(r.term, awaited[:0]) {")}},
	// A client forgets the writes that it has given up.
	{"no-guards", []edit{{"internal/outbox/call.go", "if w.numbered {", "if false {"}}},
	// A guard stops only the write on its own subject, and not those ahead of that in a stray.
	{"marks-stop-one-write", []edit{{"internal/node/state/overtake.go", "q.lastUsed = m.lastMarked(q.s)", "q.lastUsed = 0"}}},
	// Only the leader that saves a guard knows of it.
	{"horizon-in-memory", []edit{{"internal/node/state/guards.go", "horizon = entry.Time(m.numberAt(s.appendHorizonKey(m.txn.lend(markKeyRoom))))", "horizon = s.extras.GuardUntil"}}},
	// The vote for version 6 frees the strays that fences have held back.
	{"fences-end-unguarded", []edit{{"internal/node/state/fences_version5.go", "q.outdated = promised", "q.outdated = false"}}},
	// New writes wait in one line with the backlog.
	{"one-line", []edit{{"internal/node/admission/queue.go", "l := q.lineOf(name)", "l := q.lineOf(Line{Member: name.Member})"}}},
	// A new leader takes a request for settled, though its log lacks that.
	{"carried-unchecked", []edit{inIntake("judge.go", " && core.Holds(f.SettledAt.Size, f.SettledAt.Root)", "")}},
	// An unconfirmed node's syncs advance the counter.
	{"launder", []edit{
		inCore("disk.go", "c.log.Flush(stamped,", "c.log.Flush(true,"),
	}},
	// The counter does not number the starts.
	{"plain-counter", []edit{
		{"internal/node/replica/replica.go", "l.stamp.Start = config.Start", "l.stamp = config.Ledger.Stamp(); l.stamp.Start = cmp.Or(l.stamp.Start, config.Start)"},
	}},
	// A crash loses the counter's last advances.
	{"lazy-counter", []edit{
		{"internal/node/platform/counter.go", "if !c.last.Before(stamp) {", "if !c.last.Before(stamp) || stamp.Sync%16 != 1 {"},
	}},
	// Every node starts confirmed.
	{"wiped-votes", []edit{
		inCore("standing.go", "&& c.config.Trusted && c.clock.due(c.standing.ownDiskAt)", ""),
	}},
	// Any certificate of the leader's term confirms.
	{"no-nonce", []edit{
		inCore("certificate.go", "slices.Contains(q.root.Nonces, c.config.Nonce)", "q.root.Term == c.term"),
	}},
	// "Caught up" does not imply confirmed.
	{"unconfirmed-joiner", []edit{
		inCore("change.go", "p != nil && p.confirmed &&", "p != nil &&"),
	}},
	// Unconfirmed replies satisfy check-quorum.
	{"unconfirmed-quorum", []edit{
		inCore("progress.go", "p.heardAt, p.commit,", "p.countedAt = c.clock.now; p.heardAt, p.commit,"),
	}},
	// An unconfirmed node campaigns, without its own vote.
	{"unconfirmed-stands", []edit{
		inCore("election.go", "return c.counts() && !c.election.stopping", "return c.standing.key != nil && !c.election.stopping"),
		inCore("election.go", "c.election.ballots.add(c.voteFor(bid))", "if c.counts() {\nc.election.ballots.add(c.voteFor(bid))\n}"),
	}},
	// A vote names only the term and the candidate.
	{"stale-vote", []edit{
		inCore("election.go", "b == nil || m.Nonce != c.config.Nonce", "b == nil"),
	}},
	// A node votes as often as it is asked.
	{"vote-twice", []edit{
		inCore("election.go", ` || c.votedFor != "" && c.votedFor != from`, ""),
	}},
	// A node votes only if its own log lists both it and the candidate.
	{"vote-if-listed", []edit{
		inCore("election.go", "func (c *Core) onAskVote(from string, m *Message) {",
			"func (c *Core) onAskVote(from string, m *Message) {\nif r := c.log.Roster(); !isVoter(r, from) || !isVoter(r, c.name) {\nreturn\n}"),
	}},
	// The leader never lowers its record of a follower.
	{"stale-match", []edit{
		inCore("resend.go", "p.match, p.stored = m.Size, m.Stored", ""),
	}},
	// Roots of earlier terms are signed.
	{"sign-old-term", []edit{
		inCore("certificate.go", " && p.root.Term == c.term", ""),
	}},
	// A node signs before its sync.
	{"sign-unsynced", []edit{
		inCore("certificate.go", "&c.tail, c.disk.stamped", "&c.tail, c.log.Size()"),
	}},
	// A follower commits by size, whatever its tree.
	{"commit-by-size", []edit{
		inCore("certificate.go", " || p.Checkpoint != m.Certificate.Checkpoint", ""),
	}},
	// A follower cuts its log at every resend.
	{"cut-on-resend", []edit{
		inCore("take.go", " && !c.log.Holds(position, parts.Leaves) {", " {"),
	}},
	// One majority of both sets together.
	{"union-tally", []edit{
		inCore("quorum.go", "return majority(&roster.Current, passes) && (roster.Next == nil || majority(roster.Next, passes))",
			"all, passed := 0, 0\nfor name := range voters(roster) {\nif all++; passes(name) {\npassed++\n}\n}\nreturn 2*passed > all"),
	}},
	// Signatures are tallied by the leader's sets, not the checkpoint's.
	{"tally-by-tip", []edit{
		inCore("certificate.go", "if !isVoter(p.roster, e.Node) ||", "if p.roster = c.log.Roster(); !isVoter(p.roster, e.Node) ||"),
	}},
	// The handover does not wait for the joint certificate.
	{"early-handover", []edit{
		inCore("change.go", "c.certificate == nil || c.certificate.Size <= roster.ChangedAt", "c.certificate == nil"),
		inCore("change.go", "(c.log, roster.ChangedAt, c.certificate.Size)", "(c.log, 0, c.certificate.Size)"),
		{"internal/node/state/apply.go", "roster, c := m.tip.roster, link.Certificate", "roster, c := m.tip.roster, link.Certificate\nif c != nil {\nreturn governance.Handover(&m.txn, roster, m.tip.size, link)\n}"},
	}},
	// The leader takes writes, and does not wait for an heir to hold them, while it passes the lead.
	{"eager-pass", []edit{
		inCore("leader.go", "c.leading == nil || c.leading.halted()", "c.leading == nil"),
		inCore("pass.go", " && (c.commit == size || !pass.Drains)", ""),
		inCore("pass.go", " && c.match() >= e.takeAt", ""),
	}},
	// A leaving node erases its key once the transition commits.
	{"early-erase", []edit{
		inCore("standing.go", "isRetired(committed, c.name) {", "(isRetired(committed, c.name) || isVoter(committed, c.name) && !lastSet(committed).Has(c.name)) && c.leading == nil {"),
	}},
	// A target may name a node that is leaving.
	{"keep-leaver", []edit{
		{"governance/nodes.go", "case n.Role == Voter && !r.begun().Has(name):", "case false:"},
	}},
	// Progress is promised without the set of a transition that has not committed. This is a claim
	// about the protocol and no line of it, so it is planted in the checker.
	{"promise-from-commit", []edit{
		{"internal/lab/sim/progress.go", "if t.holds(w.top) {", "if t == nil {"},
	}},
	// The read index is the leader's commit point.
	{"read-commit-point", []edit{
		inCore("reads.go", "Ticket: a.ticket, Size: a.size}", "Ticket: a.ticket, Size: max(c.commit, l.began+1)}"),
	}},
	// A read waits for its size, even under a later leader.
	{"read-size-only", []edit{
		inCore("reads.go", " || g.term < c.commitTerm", ""),
	}},
	// A follower does not send its certificate to the leader.
	{"keep-certificate", []edit{
		inCore("ack.go", "m.Certificate, f.certifiedAt = c.certificate, c.clock.now", ""),
	}},
	// Only the leader's own certificates change the nodes.
	{"own-certificates", []edit{
		inCore("certificate.go", "c.commitTo(p, certificate)", "c.commitTo(p, certificate)\nc.tallying.own = p.Size"),
		inCore("signatures.go", "type tallying struct {", "type tallying struct {\nown uint64"),
		inCore("change.go", "c.certificate == nil || c.certificate.Size <= roster.ChangedAt", "c.tallying.own <= roster.ChangedAt"),
	}},
	// A relay passes an append on under its own term. The simulator has it at hand, where a node's link does not.
	{"relay-own-term", []edit{
		{"internal/lab/sim/network.go", `w.count("messages relayed")`, "e.Message.Term = max(m.Term, p.status.Term)"},
	}},
	// The leader never goes around a relay.
	{"relay-only", []edit{
		inCore("relay.go", "relay == nil || r.clock.now < p.directUntil", "relay == nil"),
		inCore("relay.go", "relay := r.pickRelay(carriersFor(party, m))", "var relay *progress\nif group := party[0].region; len(group) > 1 {\nrelay = group[0]\n}"),
	}},
	// A verdict names the last root entry, not the next.
	{"verdict-last-root", []edit{
		inIntake("judge.go", "	if r.size == status.Sealed {", "if len(r.Exceptions) > 0 {\nj.send(from, r.Verdict, Point{status.Term, status.Sealed, status.SealedRoot})\nreturn r.size\n}\nif r.size == status.Sealed {"),
	}},
	// A verdict is released at its root entry's size, whatever the root.
	{"verdict-by-size", []edit{
		inIntake("desk.go", "return status.Certificate.Root == at.Root", "return true"),
		inIntake("desk.go", "return err == nil && root == at.Root", "return err == nil || root == at.Root"),
	}},
	// A verdict may name an earlier root entry, with no round.
	{"verdict-no-round", []edit{
		inIntake("judge.go", "r.ticket > 0 && r.ticket <= readsThrough", "r.ticket > 0"),
	}},
	// A verdict whose root entry was replaced is awaited for ever.
	{"verdict-waits", []edit{
		inIntake("desk.go", " || status.CommitTerm > b.at.Term", ""),
	}},
	// "Not now" hides that the request was forwarded again.
	{"forget-copies", []edit{
		inIntake("desk.go", "			d.judged.push(b)", "b.MayBeSaved = false\nd.judged.push(b)"),
	}},
	// An unanswered request is "not saved" once its time is up.
	{"expiry-by-clock", []edit{
		inIntake("desk.go", "case b.MayBeSaved:", "case b.MayBeSaved && b.Verdict.Fate == Judged:"),
	}},
	// A link may deliver a forwarded request twice.
	{"forward-twice", []edit{
		{"internal/lab/sim/intake.go", "		w.after(w.travel(from, to, peer.Forward), arrive)", "w.after(w.travel(from, to, peer.Forward), arrive)\nif w.chance(0.2) {\nw.after(w.upTo(500*ms), arrive)\n}"},
	}},
	// An excerpt vouches for verdicts whose root entry has not committed.
	{"excerpt-uncommitted", []edit{
		inIntake("debt.go", "d.through(status.Certificate.Size)", "d.through(status.Size)"),
	}},
	// An excerpt finishes every batch that has a verdict.
	{"excerpt-for-all", []edit{
		inIntake("excerpt.go", "	return found\n", "	return found || true\n"),
	}},
	// A supplier gives entries that it has not committed.
	{"supply-uncommitted", []edit{
		inCore("supply.go", "End: c.commit,", "End: c.log.Size(),"),
	}},
	// A voter that has caught up stays with its supplier, and so never signs.
	{"supply-for-ever", []edit{
		inCore("supply.go", "p.voter && p.match >= p.supply.target", "false"),
	}},
	// Writes go on to a node that has had a pre-vote, though another has won.
	{"backs-the-loser", []edit{
		inCore("rivals.go", "	case c.leader() != \"\":\n\t\treturn c.leader(), c.term", "	case c.leader() != \"\" && c.election.backedAt == 0:\n\t\treturn c.leader(), c.term"),
	}},
	// A disk of unproven owner votes for any log that is as good as its own.
	{"unproven-votes-blind", []edit{
		inCore("compare.go", " && other.compareLog(k.best) >= 0", ""),
	}},
	// The leader steps back to position 0 for a follower that it has not heard.
	{"resend-genesis", []edit{
		inCore("resend.go", "max(size, 1)", "size"),
	}},
	// The signatures that a leader has yet to pass on outlive its term.
	{"pass-old-signatures", []edit{
		inCore("signatures.go", "type tallying struct {", "type tallying struct {\ngrown []*checkpoint"),
		inCore("certificate.go", "l.grown = append(l.grown, p)", "c.tallying.grown = append(c.tallying.grown, p)"),
		inCore("certificate.go", "slices.Contains(l.grown, p)", "slices.Contains(c.tallying.grown, p)"),
		inCore("signatures.go", "grown := c.leading.grown", "grown := c.tallying.grown"),
		inCore("signatures.go", "c.leading.grown = grown[:0]", "c.tallying.grown = grown[:0]"),
	}},
	// The first real date of a ledger counts as a leap.
	{"first-date-leaps", []edit{
		inCore("dating_version5.go", "d.log.Time() >= undatedBefore", "d.log.Term() > 0"),
	}},
	// Only a failed relay's present neighbours are sent its entries again.
	{"resend-by-region", []edit{
		inCore("route.go", "(relay *progress) {\n\tfor _, q := range r.followers {", "(relay *progress) {\n\tfor _, q := range relay.region {"),
	}},
	// The leader's neighbours get a copy each, though all of them answer late.
	{"late-neighbours-unshared", []edit{
		inCore("relaychoice.go", "len(r.home) > 1 &&", "false &&"),
	}},
	// Read ids begin again at each start.
	{"read-id-reuse", []edit{
		inCore("reads.go", "m.Nonce != c.config.Nonce || ", ""),
	}},
	// ReadIndex without a certificate of the leader's own term.
	{"read-no-own-cert", []edit{
		inCore("reads.go", "Ticket: a.ticket, Size: a.size}", "Ticket: a.ticket, Size: map[bool]uint64{true: a.size, false: c.commit}[c.established()]}"),
	}},
	// ReadIndex without a fresh round.
	{"read-no-round", []edit{
		inCore("reads.go", ".round >= round", ".round >= round*0"),
	}},
	// An unconfirmed node's ack counts for a read's round.
	{"read-unconfirmed-ack", []edit{
		inCore("progress.go", "	if m.Confirmed {\n", "	if p.round = max(p.round, m.Round); m.Confirmed {\n"),
	}},
	// Installing a snapshot drops the entries past it, which the node may have signed.
	{"snapshot-drops-tail", []edit{
		{"internal/node/ledger/rebase.go", "case err == nil && own == root, ", "case err == nil && own == root && s.End() <= l.Committed(), "},
	}},
	// A signature that came before its entries goes into a certificate unchecked.
	{"early-unchecked", []edit{
		inCore("signatures.go", "tallied{Signer: signer})\n\t}\n\tdelete", "tallied{Signer: signer, checked: true})\n\t}\n\tdelete"),
	}},
	// A node whose disk may be another's goes by the first voter that it hears.
	{"compare-with-one", []edit{
		inCore("compare.go", "len(c.unheard()) > 0", "len(k.sound) == 0"),
	}},
	// The counter's note of such a node's vote binds no later start.
	{"noted-vote-ignored", []edit{
		inCore("core.go", "config.VotedIn > 0 && config.VotedIn >= c.term", "false"),
	}},
	// A node whose last frames are lost goes by the others' logs alone.
	{"lost-reach-ignored", []edit{
		inCore("compare.go", "campaign{lastTerm: c.config.Lost.LastTerm, size: c.config.Lost.Size}", "campaign{}"),
	}},
	// Such a node votes for any log that is as good as its own.
	{"compare-no-floor", []edit{
		inCore("compare.go", " && other.compareLog(k.best) >= 0", ""),
	}},
}

// trustBugs each drop a rule that only a faulty voter puts to the test.
var trustBugs = []plantedBug{
	// A log covers every mark of its last term that is no longer.
	{"marks-by-size", []edit{
		{"internal/node/election/election.go", "return err == nil && root == mark.Root", "return err == nil || root == mark.Root"},
		{"internal/node/election/election.go", "if !outranks(term, e.Certificate, vote.Mark) {", "if false {"},
	}},
	// A follower cuts its log at the first entry that differs, and its mark goes with it.
	{"truncation-lowers-mark", []edit{inCore("take.go", "if position < c.sealedSize() {", "if false {")}},
	// The old tail is gone even if an entry of the new one is invalid.
	{"swap-drops-tail", []edit{inCore("aside.go", "for len(old) > 0 {", "for false {")}},
	// A follower swaps one story of a term for another.
	{"swap-within-term", []edit{inCore("aside.go", "root != nil && root.Term > a.mark.Term", "root != nil && root.Term >= a.mark.Term")}},
	// A vote signs the term and the candidate alone.
	{"vote-names-no-log", []edit{
		{"entry/election.go", "mark Mark) []byte {\n", "mark Mark) []byte {\nc.Size, c.Root = 0, merkle.Hash{}\n"},
	}},
	// A term may begin without an election entry.
	{"election-unproved", []edit{
		{"internal/node/state/elect.go", "roster.ProvesElections() && u.Root.Term > m.tip.term", "roster == nil"},
	}},
	// A voter disowns a checkpoint, and may still sign it.
	{"disowner-stays-in-term", []edit{
		inCore("disown.go", "if c.term == told.Term {", "if false {"),
		inCore("disown.go", "lacks && mark.Term < c.disk.term", "lacks"),
	}},
	// Half of a set suffices to disown a checkpoint.
	{"half-disowns", []edit{
		inCore("disown.go", "		return majority(&set, func(name string) bool {\n", "extra := true\nreturn majority(&set, func(name string) (yes bool) {\ndefer func() { yes, extra = yes || extra, extra && yes }()\n"),
	}},
	// No checkpoint is ever disowned.
	{"no-disowning", []edit{inCore("disown.go", "	d.lowest[from] = m.Mark\n", "")}},
	// A voter keeps writes that a false leader has put after its last root entry.
	{"keeps-false-tail", []edit{inCore("disown.go", "c.dropTail(sealed)", "_ = sealed")}},
	// A log that has been lost counts again once it is as long as its mark.
	{"regained-by-size", []edit{inCore("compare.go", " && c.regained()", "")}},
	// And once it ends in a later term, even on a branch from before proved elections.
	{"regained-before-switch", []edit{inCore("mark.go", "(!lost.Switched || c.committedRoster.ProvesElections())", "true")}},
	// The leader's word lets a late date pass.
	{"claimed-commit", []edit{inCore("take.go", "c.admit(unit, relayed, false)", "c.admit(unit, relayed, position < f.leaderCommit)")}},
	// A commit in a verdict's own term releases it.
	{"verdict-by-term", []edit{
		inIntake("desk.go", "if status.Certificate.Size == at.Size {", "if status.CommitTerm == at.Term {\nreturn true\n}\nif status.Certificate.Size == at.Size {"),
	}},
}

var settledByLaterTerm = inIntake("desk.go", "if status.Certificate.Size == at.Size {",
	"if status.CommitTerm >= at.Term {\nreturn true\n}\nif status.Certificate.Size == at.Size {")

// nodeBugs lie outside the simulator, so the tests on real nodes must catch them.
var nodeBugs = []plantedBug{
	{"scan-no-barrier", []edit{
		{"internal/node/server/rows.go", "	if freshness.Linearizable {\n\t\tif err := c.barrier()", "	if false {\n\t\tif err := c.barrier()"},
	}},
	{"not-found-no-barrier", []edit{
		{"internal/node/server/rows.go", "if calls[0].Linearizable &&", "if early, err := c.readRows(&calls[0], smallReplyBytes); calls[0].Linearizable && (err != nil || early.Values[0] != nil) &&"},
	}},
	{"denial-no-barrier", []edit{
		{"internal/node/intake/judge.go", "r.ticket > 0 && r.ticket <= readsThrough", "r.ticket > 0"},
	}},
	{"read-joins-begun-barrier", []edit{
		{"internal/node/pipeline/reads.go", "p.round.Swap(nil)", "p.round.Load()"},
		{"internal/node/pipeline/reads.go", "close(r.done)", "p.round.Store(nil)\nclose(r.done)"},
	}},
	{"synced-before-counter", []edit{
		{"internal/node/pipeline/disk.go", "d.uncounted.push(batches...)", "d.uncounted.push(batches...)\nlast := batches[len(batches)-1].Sequence\nd.do(func(now replica.Now) { d.Replica.Synced(now, last) })"},
	}},
	// The review of refusals would hide this one, so that goes too.
	{"settled-by-later-term-unreviewed", []edit{
		settledByLaterTerm,
		{"internal/node/server/review.go", "e := b.Review(a.own, request, index, claim)", "e := claim"},
	}},
}

// packageBugs are caught by the tests of the package that holds them.
var packageBugs = []plantedBug{
	{"settled-by-later-term", []edit{settledByLaterTerm}},
	{"not-now-despite-doubt", []edit{{"internal/node/server/answers.go", "} else if mayBeSaved {", "} else if false {"}}},
	{"conflict-unread", []edit{{"internal/node/server/repeats.go", `protocol.Unknown, Rule: protocol.RuleNoHistory`, `protocol.Refused, Rule: protocol.RuleNoHistory`}}},
	{"unknown-as-busy", []edit{{"internal/node/server/answers.go", `protocol.CodeUnknown, "node %s passed`, `protocol.CodeBusy, "node %s passed`}}},
	{"deposed-says-not-saved", []edit{inIntake("judge.go", "if r.size == r.Before {", "if true {")}},
	{"excerpt-old-term", []edit{inIntake("debt.go", "		j.debts = nil\n", "		return nil\n"), inIntake("debt.go", "j.debts, j.debtsTerm = nil, at.Term", "j.debtsTerm = at.Term")}},
	{"direct-unsynced", []edit{{"internal/node/disk/direct_linux.go", "|unix.O_DSYNC", ""}}},
	{"denial-outlives-batch", []edit{{"internal/node/state/request.go", "emptied(b.requests, 0)", "b.requests[:0]"}}},
	{"cache-keeps-deleted", []edit{{"internal/node/state/disk.go", "if !isSpent(", "if row.value == nil {\n} else if !isSpent("}}},
	{"cache-keeps-spent", []edit{{"internal/node/state/disk.go", "else if row.previous != nil", "else if row.value == nil"}}},
	{"abandoned-is-sent", []edit{{"internal/outbox/takeoff.go", "if b.dropFinished(); len(b.Writes) == 0 {", "if b.Dead() {"}}},
}

// overlay writes the edited files to a folder, and returns the file that tells go about them.
func overlay(t *testing.T, edits []edit) string {
	t.Helper()
	folder, replace := t.TempDir(), map[string]string{}
	for _, e := range edits {
		original, err := filepath.Abs(filepath.Join("..", "..", "..", e.file))
		if err != nil {
			t.Fatal(err)
		}
		source, err := os.ReadFile(cmp.Or(replace[original], original))
		if err != nil {
			t.Fatal(err)
		}
		if count := strings.Count(string(source), e.old); count != 1 {
			t.Fatalf("%s holds %q %d times: bring this planted bug up to date", e.file, e.old, count)
		}
		replace[original] = filepath.Join(folder, strings.ReplaceAll(e.file, "/", "-"))
		if err := os.WriteFile(replace[original], []byte(strings.Replace(string(source), e.old, e.planted, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	index, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(folder, "overlay.json")
	if err := os.WriteFile(path, index, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// TestPlantedBugsAreCaught checks by default only that each edit still fits the source. With -planted
// it runs the scripts and -seeds seeds against each, the quickest first.
func TestPlantedBugsAreCaught(t *testing.T) {
	expectCaught(t, plantedBugs, []string{"-short", "-skip", "Planted", "."}, withSeeds("^Test(Seeds|InRegions)$"), withSeeds("."))
}

func withSeeds(tests string) []string {
	return []string{"-run", tests, "-skip", "Planted", ".", "-failures=1", fmt.Sprint("-seeds=", *seeds)}
}

func TestPlantedTrustBugsAreCaught(t *testing.T) {
	expectCaught(t, trustBugs, withSeeds("FaultyVoter|Liar|Claimed"))
}

// An edit here must follow its code when that is rebuilt. The tests that catch it need not.
func TestPlantedNodeBugsAreCaught(t *testing.T) {
	expectCaught(t, nodeBugs, []string{"-run", ".", "../localnet/safety"})
}

func TestPlantedPackageBugsAreCaught(t *testing.T) {
	for _, bug := range packageBugs {
		expectCaught(t, []plantedBug{bug}, []string{"-run", ".", filepath.Join("..", "..", "..", filepath.Dir(bug.edits[0].file))})
	}
}

// expectCaught gives each of runs to go test in turn, until a test fails.
func expectCaught(t *testing.T, bugs []plantedBug, runs ...[]string) {
	failedTest, failedSeed := regexp.MustCompile(`(?m)^--- FAIL: (\w+)`), regexp.MustCompile(`seed \d+: [a-z-]+`)
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			index := overlay(t, bug.edits)
			runs, catcher := runs, quickCatchers[bug.name]
			if !*plant && (!*plantQuick || catcher == "") {
				return
			}
			if catcher != "" {
				t.Parallel()
				// One story is quickly told, so it does not pay to optimize this package for it.
				runs = append([][]string{{"-gcflags=-N -l -dwarf=false -c=1", "-short", "-run", "^" + catcher + "$", "."}}, runs...)
			}
			var output []byte
			for i := 0; i < len(runs) && !failedTest.Match(output); i++ {
				command := exec.CommandContext(t.Context(), "go", append([]string{"test", "-vet=off", "-count=1", "-failfast", "-timeout=1h"}, runs[i]...)...)
				// The overlay reaches the nodes' build too. Each run's flags alone say how thorough it is.
				command.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+index, "TIDEWATER_TEST_ALL=")
				output, _ = command.CombinedOutput() // it should fail
			}
			var catchers []string
			for _, match := range failedTest.FindAllSubmatch(output, -1) {
				catchers = append(catchers, string(match[1]))
			}
			if slices.Sort(catchers); len(catchers) == 0 {
				t.Fatalf("not caught:\n%s", output)
			}
			t.Logf("caught by %v %s", catchers, failedSeed.Find(output))
		})
	}
}
