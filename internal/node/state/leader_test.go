package state

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// testLeader builds on a chain, and does not move its ledger time.
type testLeader struct {
	*chain
	elapsed   time.Duration
	objection error
	rootAsked bool
	holes     []governance.Span
	recaller  *Recaller

	// The clock of its turns moves by tick at each reading, and by entryTime for each entry that is read.
	worked, tick, entryTime time.Duration
	turn                    Turn          // the last
	recall                  time.Duration // the work of the last
}

func (l *testLeader) clock() time.Duration {
	l.worked += l.tick
	return l.worked
}

func (l *testLeader) Elapsed() time.Duration             { return l.elapsed }
func (l *testLeader) CheckVote(*governance.Roster) error { return l.objection }
func (l *testLeader) AskRoot()                           { l.rootAsked = true }
func (*testLeader) AskTime(_, _ entry.Time) bool         { return false }
func (*testLeader) High() entry.Time                     { return 0 }

func (l *testLeader) Entries() Entries { return l }

func (l *testLeader) Entry(position uint64) ([]byte, error) {
	if (governance.Span{First: position, End: position + 1}).Within(l.holes) {
		return nil, errors.New("a hole")
	}
	l.worked += l.entryTime
	return l.entries[position], nil
}

func (l *testLeader) judge(member string, writes ...entry.Write) []Outcome {
	request := l.PrepareRequest(l.people.Request(member, never, writes...))
	if l.recaller != nil {
		l.recall = l.recaller.Recall([]*Request{request}, l.clock)
	}
	l.turn = BeginTurn(l.clock)
	u, outcomes := l.BuildFor(l, &l.turn, request, l.now)
	if u != nil {
		l.record(u)
	}
	return slices.Clone(outcomes)
}

// want takes the rule that must deny the last write, or "" if it must be saved.
func (l *testLeader) want(rule, member string, writes ...entry.Write) {
	l.t.Helper()
	if o := l.judge(member, writes...)[len(writes)-1]; rule == "" && !o.IsNew() || rule != "" && (o.Denial == nil || o.Denial.Rule != rule) {
		l.t.Fatalf("got %+v (%v), want the rule %q", o, o.Denial, rule)
	}
}

// canvass saves a proposal and all its votes but the deciding one, which it returns.
func (c *chain) canvass(action governance.Action) governancetest.Step {
	steps := c.people.Pass(c.Roster(), action)
	for _, step := range steps[:len(steps)-1] {
		c.save(step.Member, step.Write)
	}
	return steps[len(steps)-1]
}

func TestAVoteThatTheLeaderDeclinesLeavesNoTrace(t *testing.T) {
	l := &testLeader{chain: newChain(t, nil), objection: rules.NotNow(governance.RuleWouldHalt, "it would")}
	last := l.canvass(governance.Action{Auditors: governance.AuditorChange{Remove: []string{"auditor1"}}})
	roster, digest := l.Roster(), l.Digest()
	if denial := l.judge(last.Member, last.Write)[0].Denial; denial == nil || denial.Final || l.Roster() != roster || l.Digest() != digest {
		t.Fatalf("the vote gave %+v, or changed the state", denial)
	}
	l.objection = nil
	l.want("", last.Member, last.Write)
}

func TestAllowancesComeBackWhileLedgerTimeStandsStill(t *testing.T) {
	l := &testLeader{chain: newChain(t, nil)}
	move := func(i int) entry.Write { return governance.SetAddress(fmt.Sprint(i), "n1", "host:1") }
	for i := range governance.MaxChangesPerMinute {
		l.want("", "bank1", move(i))
	}
	l.elapsed += time.Minute - 1
	l.want("too-many-changes", "bank1", move(-1))
	l.want("", "bank2", governance.SetAddress("move", "n2", "host:2"))
	if !l.judge("bank1", move(0))[0].Earlier {
		t.Fatal("a duplicate is not recognised meanwhile")
	}
	l.elapsed++
	l.want("", "bank1", move(-1))
}

func TestALateVoteAsksForTheRootEntryThatMakesItsRefusalFinal(t *testing.T) {
	l := &testLeader{chain: newChain(t, nil)}
	last := l.canvass(governance.Action{Auditors: governance.AuditorChange{Remove: []string{"auditor1"}}})
	l.now = l.now.Add(governance.MaxLapse)
	if l.want("proposal-closed", last.Member, last.Write); !l.rootAsked {
		t.Fatal("no root entry was asked for")
	}
	l.root(false)
	l.rootAsked = false
	if denial := l.judge(last.Member, last.Write)[0].Denial; !denial.Final || l.rootAsked {
		t.Fatalf("the repeat gave %+v, and asked for a root entry: %v", denial, l.rootAsked)
	}
}

func TestARequestThatHasJustExpiredAsksForOneRootEntry(t *testing.T) {
	l := &testLeader{chain: newChain(t, nil)}
	late := l.people.Request("shipper1", l.now.Add(time.Second), note(1, "a"))
	l.now = l.now.Add(time.Hour)
	for _, due := range []bool{true, false} {
		l.rootAsked, l.turn = false, BeginTurn(l.clock)
		if l.BuildFor(l, &l.turn, l.PrepareRequest(late), l.now); l.rootAsked != due {
			t.Fatalf("a root entry was due: %v; it was asked for: %v", due, l.rootAsked)
		}
		l.root(false)
	}
}

func TestAKeyThatTheRosterForgetsIsRevoked(t *testing.T) {
	for version := 1; version <= governance.MaxApplyVersion; version++ {
		people := governancetest.NewWith(1, 12, 4, func(c *governance.Charter) { c.ApplyVersion = version })
		l := &testLeader{chain: newChainOf(t, nil, people)}
		const thief = "shipper2" // whose vote decides
		l.save("shipper1", issue(1, thief))
		for i := range uint32(47) { // so that the new keys push its governance key off the list
			key := governancetest.ProveKey(people.Genesis.ID(), thief, people.NewKey(fmt.Sprint(i)))
			l.save(thief, governance.ChangeKeys(fmt.Sprint(i), governance.KeyChange{Add: []governance.NewKey{key}, Revoke: []uint32{i + 1}}))
		}
		card := governancetest.NewCard(thief, governance.Shipper, people.NewKey("new governance"), people.NewKey("new writer"))
		writes := []entry.Write{
			l.canvass(governance.Action{Members: governance.MemberChange{Rekey: []governance.Card{card}}}).Write,
			trade.Transfer("shipper1/B1", 1, trade.Party{Member: "bank1"}),
		}

		// Leaders of earlier releases made entries of both writes, and only the versions that those ran must replay them.
		size, header := l.Size(), people.Request(thief, never, writes...).Header(l.now, nil)
		first := append(header.Append(nil), writes[0].Body()...)
		header.Sealed = false
		if err := l.follow(first, append(header.Append(nil), writes[1].Body()...)); (err == nil) != (version < 3) {
			t.Fatalf("under version %d a follower says %v", version, err)
		}
		l.Rollback(size)
		l.cut(size)
		l.want("revoked-key", thief, writes...)
	}
}
