package client_test

import (
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/trade"
)

func draftedVote(c *governancetest.Consortium) *client.Draft {
	subject := &governance.Subject{Proposer: "bank2", Ref: "ref", Motion: governance.Motion{Action: c.ChangeNodes(nil, []string{"n3"})}}
	_, hash := governance.Propose(c.Genesis.ID(), subject.Proposer, subject.Ref, subject.Motion)
	return &client.Draft{
		Format: client.DraftFormat, Ledger: c.Genesis.ID(), Member: "bank1", Key: c.Member("bank1").GovernanceKey, Expiry: entry.Time(1000).Add(client.DraftLifetime),
		Writes: []client.DraftWrite{{Body: governance.Vote(hash, true).Body()}}, Subject: subject,
	}
}

func TestADraftThatHidesAnythingIsNotSigned(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	sign := func(d *client.Draft) error {
		return d.Sign(c.Genesis.ID(), "bank1", c.Member("bank1").Governance, 1000)
	}
	good := must(client.ParseDraft(governance.MarshalFile(draftedVote(c))))
	if good.Signed() || sign(good) != nil || !good.Signed() || !strings.Contains(must(good.Describe())[1], "n3") {
		t.Fatal(good.Describe())
	}
	if good.Expiry++; good.Signed() {
		t.Error("the signature does not cover the expiry")
	}
	only := func(w entry.Write) func(*client.Draft) {
		return func(d *client.Draft) { d.Writes[0].Body = w.Body() }
	}
	for _, test := range []struct {
		want string
		edit func(*client.Draft)
	}{
		{"altered", func(d *client.Draft) { d.Subject.Motion.Action.Nodes.Retire[0] = "n2" }},
		{"altered", func(d *client.Draft) { d.Subject = nil }},
		{"more than one act", func(d *client.Draft) { d.Writes = append(d.Writes, d.Writes...) }},
		{"not a governance op", only(trade.PutRecord("key", 0, nil, false))},
		{"control characters", only(governance.SetAddress("ref", "n1", "a:1\n  - nothing"))},
		{"another ledger", func(d *client.Draft) { only(governance.RevokeKey(1))(d); d.Ledger[0]++ }},
		{"and this is key", func(d *client.Draft) { d.Member = "bank2" }},
		{"lasts for 7 days", func(d *client.Draft) { d.Expiry *= 2 }},
		{"lasts for 7 days", func(d *client.Draft) { d.Expiry = 1 }},
	} {
		d := draftedVote(c)
		test.edit(d)
		if err := sign(d); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("got %v, want %q", err, test.want)
		}
	}
}

func FuzzParseDraft(f *testing.F) {
	d := draftedVote(governancetest.New(1, 12, 3))
	proposal, _ := governance.Propose(d.Ledger, "bank1", "ref", d.Subject.Motion)
	f.Add(governance.MarshalFile(d), proposal.Body())
	f.Fuzz(func(t *testing.T, file, body []byte) {
		d, err := client.ParseDraft(file)
		if err != nil {
			return
		}
		if _, err := client.ParseDraft(governance.MarshalFile(d)); err != nil {
			t.Errorf("it does not read back: %v", err)
		}
		d.Writes[0].Body = body
		if does, err := d.Describe(); err == nil && len(does) == 0 || d.Signed() {
			t.Error("a draft does nothing, or has gained a signature")
		}
	})
}
