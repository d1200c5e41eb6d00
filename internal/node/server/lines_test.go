package server

import (
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
)

func TestAWriterKeyCannotFillTheLinesOfTheGovernanceKey(t *testing.T) {
	const today entry.Time = 1000
	people := governancetest.New(1, 12, 3)
	bank, revoke := people.Member("bank1"), governance.RevokeKey(1)
	c := &session{Server: new(Server), rights: rights{roster: people.Genesis.Roster(), reader: "bank1"}, key: bank.WriterKey}
	want := func(line, what string, request *entry.Request, now time.Duration) {
		t.Helper()
		if got := c.governanceLineFor(request, today, now); got != line {
			t.Errorf("%s waits in line %q, not %q", what, got, line)
		}
	}

	forged := people.Request("bank1", today, revoke)
	forged.Sign(people.Genesis.ID(), bank.Writer)
	want("bank1", "a request that only names the governance key", forged, 0)
	forged.Key = governance.FirstWriterKey
	forged.Sign(people.Genesis.ID(), bank.Writer)
	want("bank1", "a writer key's request", forged, 0)
	want("bank1", "another member's request", people.Request("bank2", today, revoke), 0)
	want("bank1", "an old request", people.Request("bank1", today-1, revoke), 0)

	genuine := people.Request("bank1", today, revoke)
	want("bank1 signed", "a gateway's request", genuine, 0)
	want("bank1", "a copy of it", genuine, replayGap-1)
	want("bank1 signed", "a later copy", genuine, replayGap)
	c.key = bank.GovernanceKey
	want("bank1 governing", "a request over the governance key's connection", genuine, replayGap)
}

func TestAGovernanceKeyHasItsOwnShareOfTheNode(t *testing.T) {
	people := governancetest.New(1, 12, 3)
	roster, bank := people.Genesis.Roster(), people.Member("bank1")
	writer, _ := partyOf(roster, bank.WriterKey)
	if governor, known := partyOf(roster, bank.GovernanceKey); !known || governor == writer || writer != "bank1" {
		t.Fatalf("the keys count as %q and %q", governor, writer)
	}
}
