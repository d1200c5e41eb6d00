package audit

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
)

// auditUninformed is the audit of someone who has heard of no loss.
func (l *ledger) auditUninformed(t *testing.T) (*Report, error) {
	return l.export(t, t.TempDir()).Audit(t.Context(), l.Genesis, Options{Scratch: t.TempDir(), CacheBytes: 8 << 20, Progress: quietly})
}

func (l *ledger) pass(action governance.Action) *ledger {
	for _, step := range l.Pass(l.machine.Roster(), action) {
		l.write(step.Member, step.Write)
	}
	l.commit()
	return l
}

// certifyUnchecked has the nodes certify a request that no rule has seen.
func (l *ledger) certifyUnchecked(q *entry.Request) {
	seal := entry.Seal{Entries: 1, Key: q.Key, Expiry: q.Expiry, Signature: q.Signature}
	header := entry.Header{Time: now, Member: q.Member, Sealed: true, Seal: seal}
	l.record(append(header.Append(nil), q.Bodies[0]...))
	l.record(l.rootEntry(func(*entry.Root) {}))
	l.certify()
}

func wantUnproved(t *testing.T, err error, first, last uint64) {
	t.Helper()
	if fault, ok := errors.AsType[*Fault](err); !ok || !errors.Is(err, ErrLossUnproved) || fault.First != first || fault.Last != last {
		t.Fatalf("the audit gives %v, and not a fault at positions %d to %d", err, first, last)
	}
}

// The nodes certify a write that its member never signed, and then say that the entries around it are lost.
func TestAFalseLossHidesNoBrokenRule(t *testing.T) {
	l := found().grow("A", 600)
	forged := l.Request("shipper1", now, issue("FORGED"))
	forged.Signature[0]++
	l.certifyUnchecked(forged)
	if _, err := l.auditUninformed(t); !errors.As(err, new(*Fault)) {
		t.Fatalf("the audit of the whole ledger gives %v", err)
	}
	l.lost = lose(590, 601)
	_, err := l.auditUninformed(t)
	wantUnproved(t, err, 590, 600)
}

func TestAGapIsExcusedOnlyAsFarAsTheMembersVoted(t *testing.T) {
	for _, first := range []uint64{0, 100} {
		l := found().grow("A", 600).replace("n4")
		l.signers = []string{"n1", "n2"}
		l.pass(governance.Action{Lost: lose(first, 300)}).lost = lose(first, 300)
		if report, err := l.auditUninformed(t); err != nil || !slices.Equal(report.Remainder.Voted, l.lost) {
			t.Fatalf("the audit gives %+v, %v", report, err)
		}
		l.lost = lose(first, 320)
		_, err := l.auditUninformed(t)
		wantUnproved(t, err, 300, 319)
	}
}

func TestVotesThatTheNodesMadeUpExcuseNoGap(t *testing.T) {
	for name, spoil := range map[string]func(l *ledger, q *entry.Request){
		"one is missing": nil,
		"one has a writer's key": func(l *ledger, q *entry.Request) {
			q.Key = governance.FirstWriterKey
			q.Sign(l.id(), l.Member(q.Member).Writer)
		},
		"one has an unknown key": func(l *ledger, q *entry.Request) { q.Key = 77; q.Sign(l.id(), l.NewKey("made up")) },
	} {
		t.Run(name, func(t *testing.T) {
			l := found().grow("A", 600)
			steps := l.Pass(l.machine.Roster(), governance.Action{Lost: lose(100, 300)})
			request := func(step governancetest.Step) *entry.Request { return l.Request(step.Member, now, step.Write) }
			for _, step := range steps[:len(steps)-1] {
				l.certifyUnchecked(request(step))
			}
			if deciding := request(steps[len(steps)-1]); spoil != nil {
				spoil(l, deciding)
				l.certifyUnchecked(deciding)
			}
			l.lost = lose(100, 300)
			// The true votes are one short, as they are in an honest ledger that a member has left within the gap.
			_, err := l.auditUninformed(t)
			wantUnsettled(t, err, steps[1:len(steps)-1])

			l = found().grow("A", 600)
			l.certifyUnchecked(request(steps[0]))
			for _, step := range steps[1:] {
				if vote := request(step); spoil != nil {
					spoil(l, vote)
					l.certifyUnchecked(vote)
				}
			}
			l.lost = lose(100, 300)
			_, err = l.auditUninformed(t)
			wantUnproved(t, err, 100, 299)
		})
	}
}

// wantUnsettled wants an audit that neither passes nor accuses, and that has counted just these votes.
func wantUnsettled(t *testing.T, err error, votes []governancetest.Step) {
	t.Helper()
	var names []string
	for _, vote := range votes {
		names = append(names, vote.Member)
	}
	if !errors.Is(err, ErrLossUnsettled) || !errors.Is(err, ErrUnfinished) || !strings.Contains(err.Error(), "the yes of "+strings.Join(names, ", ")+", which") {
		t.Fatalf("the audit gives %v", err)
	}
}

func TestALossThatHoldsAMembersRemovalIsNoFault(t *testing.T) {
	l := found().grow("A", 150)
	l.pass(governance.Action{Members: governance.MemberChange{Remove: []string{"insurer1"}}}).grow("A", 600)
	loss := governance.Action{Lost: lose(100, 300)}
	votes := l.Pass(l.machine.Roster(), loss)[1:]
	l.pass(loss).lost = loss.Lost
	_, err := l.auditUninformed(t)
	wantUnsettled(t, err, votes)

	l.lost = lose(100, 320)
	_, err = l.auditUninformed(t)
	if wantUnproved(t, err, 300, 319); strings.Contains(err.Error(), "tiles") {
		t.Errorf("it blames sound tiles: %v", err)
	}
}

// Enough members join after the gap that the old ones cannot pass the vote alone.
func TestMembersThatWereVotedInAfterAGapCountForItsLoss(t *testing.T) {
	l := found().grow("A", 600)
	var cards []governance.Card
	for _, name := range []string{"a1", "a2", "a3", "a4", "a5", "a6"} {
		cards = append(cards, l.NewMember(name, governance.Bank).Card)
	}
	l.pass(governance.Action{Members: governance.MemberChange{Admit: cards}})
	l.pass(governance.Action{Lost: lose(100, 300)}).lost = lose(100, 300)
	if _, err := l.auditUninformed(t); err != nil {
		t.Fatal(err)
	}
}

func TestALossWhoseProposerJoinedWithinItIsNoFault(t *testing.T) {
	l := found().grow("A", 150)
	l.pass(governance.Action{Members: governance.MemberChange{Admit: []governance.Card{l.NewMember("a1", governance.Bank).Card}}}).grow("A", 600)
	loss := governance.Action{Lost: lose(100, 300)}
	votes := l.Pass(l.machine.Roster(), loss)[1:]
	proposal, hash := l.Propose("a1", loss)
	l.write("a1", proposal.Write)
	for _, vote := range votes {
		l.write(vote.Member, governance.Vote(hash, true))
	}
	l.commit()
	l.lost = l.machine.Roster().Lost
	_, err := l.auditUninformed(t)
	wantUnsettled(t, err, votes)
}
