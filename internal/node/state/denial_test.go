package state

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

func TestDeniedWritesCannotKeepTheLeaderBusy(t *testing.T) {
	c := newChain(t, nil)
	id, bank := c.people.Genesis.ID(), c.people.Member("bank1")
	var keys []governance.NewKey
	for i := range 5 {
		keys = append(keys, governance.ProveKey(id, "bank1", c.people.NewKey(fmt.Sprint(i))))
	}
	costly := governance.ChangeKeys("again", governance.KeyChange{Add: append(keys, keys[0])}) // denied at its last key
	move := governance.SetAddress("move", "n1", "host:1")
	flood := c.people.Request("bank1", never, slices.Repeat([]entry.Write{costly}, 1000)...)

	flood.Key = governance.FirstWriterKey
	flood.Sign(id, bank.Writer)
	if o := c.build(c.PrepareRequest(flood))[999]; o.Denial.Rule != "wrong-key" {
		t.Fatalf("under a writer key: %+v", o.Denial)
	}
	c.save("bank1", move) // a writer key takes nothing from the governance key's allowance

	flood.Key = governance.FirstGovernanceKey
	flood.Sign(id, bank.Governance)
	outcomes := c.build(c.PrepareRequest(flood))
	if judged := slices.IndexFunc(outcomes, func(o Outcome) bool { return o.Denial.Rule == "busy" }); judged < 1 || judged > 150 {
		t.Fatalf("%d of the writes were judged", judged)
	}
	if !c.submit("bank1", move)[0].Earlier {
		t.Fatal("a duplicate is not recognised meanwhile")
	}
	c.save("bank2", governance.SetAddress("move", "n2", "host:2"))
	c.now = c.now.Add(time.Second)
	c.save("bank1", governance.SetAddress("later", "n1", "host:3"))
}

// The next leader's clock may be behind this one's, and so may allow the vote.
func TestVoteIsRefusedAsLateOnlyOnceTheLedgerHasPassedItsDeadline(t *testing.T) {
	c := newChain(t, nil)
	step, hash := c.people.Propose("bank1", governance.Action{Auditors: governance.AuditorChange{Remove: []string{"auditor1"}}})
	c.save(step.Member, step.Write)
	c.now = c.now.Add(governance.DefaultRules()[governance.KindAuditor].Lapse() + time.Millisecond)
	for _, final := range []bool{false, true} {
		if denial := c.submit("bank2", governance.Vote(hash, true))[0].Denial; denial.Rule != "proposal-closed" || denial.Final != final {
			t.Fatalf("got %+v, want final: %v", denial, final)
		}
		c.root(false)
	}
}

// Any other error is taken for a failure of the joiner's own disk, and stops it.
func TestOverlongLengthInASnapshotIsBlamedOnItsSource(t *testing.T) {
	stream := bufio.NewReader(bytes.NewReader(bytes.Repeat([]byte{0x80}, 20)))
	if err := readRows(stream, nil); !errors.Is(err, ErrBadSnapshot) {
		t.Fatal(err)
	}
}
