package scenario

import (
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
)

func TestAMemberGovernsWithItsKeyOffline(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	carry := d.toVault("bank1")
	d.script(`
		bank1 0 member create bank6 --name bank6 --class bank
		bank1 2 propose member --add bank6 => tidewater draft
		bank1 2 propose member --add bank6 --prepare bank6/card.json => would be lost
		bank1 0 propose member --add bank6 --ref admit --note welcome --prepare d.json => prove that "bank6" holds; admit bank6; "welcome"` + carry)
	id := must(d.client("bank1").ProposalUnder(t.Context(), "admit")).ID
	d.script(`bank1 0 vote ` + id + ` yes --prepare d.json`)
	d.shell("bank1", "sed s/bank6/bank7/ d.json >altered.json", 0)
	d.script(`
		bank1 0 draft show d.json --as= => vote yes on proposal ` + id + `; by bank1, is to admit bank6; It is not signed
		bank1 1 draft sign altered.json --as vault => has been altered
		bank2 1 draft sign d.json => and this is key
		bank1 2 draft submit d.json => is not signed` + carry + `bank2 2 draft submit d.json => a profile of that member
		bank1 0 draft submit d.json --receipt r.json => already, and counted once
		bank1 0 verify r.json --genesis vault/genesis.json => vote yes`)
	d.equal("the votes", must(d.client("bank2").Proposal(t.Context(), client.Read{}, id)).Yes, []string{"bank1"})

	d.script(`bank1 0 member key add server --prepare d.json => add writer key; running this again` + carry + `bank1 0 member key add server --prepare d.json => writes with key 2
		bank1 0 record put a 1 --as server
		bank1 0 member key rotate --prepare d.json => add writer key; --replace 1` + carry + `bank1 0 member key rotate --prepare d.json --replace 1 => revoke writer key 1` +
		carry + `bank1 0 member key rotate --prepare d.json --replace 1 => got key 3, and key 1 is revoked
		bank1 0 member key list => this profile's
		bank1 0 member key revoke 2 --prepare d.json`)

	late := must(client.ParseDraft([]byte(d.read("d.json"))))
	late.Expiry = late.Expiry.Add(-2 * client.DraftLifetime)
	d.equal("signing long ago", late.Sign(late.Ledger, "bank1", must(client.LoadGoverningProfile(d.path("vault"))).GovernanceKey, late.Expiry), nil)
	d.write("late.json", string(governance.MarshalFile(late)))
	d.script(`
		bank1 2 draft submit late.json => expired; prepare and sign the draft again
		bank1 0 record put a 2 --as server`)
}
