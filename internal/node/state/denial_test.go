package state

import (
	"bufio"
	"bytes"
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater/governance"
)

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
	if err := ReadRows(stream, nil); !errors.Is(err, ErrBadSnapshot) {
		t.Fatal(err)
	}
}
