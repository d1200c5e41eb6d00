package state

import (
	"bytes"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// requestWith signs writes with extras.
func (c *chain) requestWith(member string, expiry entry.Time, extras entry.Extras, writes ...entry.Write) *entry.Request {
	q, key := c.people.Request(member, expiry, writes...), c.people.Member(member).Writer
	if q.Extras = extras; q.Key == governance.FirstGovernanceKey {
		key = c.people.Member(member).Governance
	}
	q.Sign(c.id, key)
	return q
}

var someExtras = []entry.Extras{{Clock: startTime}, {Serial: entry.Serial{Number: 1}, GuardUntil: startTime + 9}}

func TestExtrasNeedVersion6(t *testing.T) {
	w := trade.AppendRecord("key", "ref", nil, false)
	for _, extras := range someExtras {
		c := underVersion5(t, nil)
		q := c.requestWith("bank1", never, extras, w)
		if denial := c.build(c.PrepareRequest(q))[0].Denial; denial == nil || denial.Final || denial.Rule != protocol.RuleOtherFormat {
			t.Errorf("with %+v the leader answers %+v", extras, denial)
		}
		if err := c.follow(w.Append(new(q.Header(c.now, nil)).Append(nil))); err == nil || c.Size() != 1 {
			t.Errorf("a follower takes an entry with %+v", extras)
		}
	}
}

func TestAFollowerChecksTheSignatureOverTheExtras(t *testing.T) {
	for _, extras := range someExtras {
		leader, follower := newChain(t, nil), newChain(t, nil)
		leader.build(leader.PrepareRequest(leader.requestWith("bank1", never, extras, trade.AppendRecord("key", "ref", nil, false))))
		header, body, err := entry.ParseHeader(leader.entries[1])
		if err != nil || header.Seal.Extras != extras {
			t.Fatalf("the seal has %+v, and not %+v: %v", header.Seal.Extras, extras, err)
		}
		for _, forged := range []entry.Extras{{}, {Clock: startTime + 1}} {
			if header.Seal.Extras = forged; follower.follow(append(header.Append(nil), body...)) == nil {
				t.Errorf("%+v passes for %+v", forged, extras)
			}
		}
		if check(t, follower.follow(leader.entries[1])); !bytes.Equal(follower.entries[1], leader.entries[1]) || follower.Digest() != leader.Digest() {
			t.Error("the follower differs")
		}
	}
}
