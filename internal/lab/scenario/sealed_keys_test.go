package scenario

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/member/founding"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

func (d *desk) keyring(member string) *sealing.Keyring {
	return sealing.NewKeyring(must(must(client.LoadProfile(d.Profile(member))).ReadSeeds(d.Genesis.ID())))
}

// loseSeeds leaves a backup under the member's name.
func (d *desk) loseSeeds(member string) {
	d.shell(member, "mv $TIDEWATER_AS/seeds.json "+member+".backup && rm -rf $TIDEWATER_AS/book", 0)
}

func (d *desk) changeMembers(change governance.MemberChange) {
	d.equal("the vote", d.AwaitApplied(d.Context(), must(d.Pass(d.Context(), governance.Action{Members: change}))), nil)
}

func TestAProfileWithoutSeedsNeitherDrawsTwiceNorFilesInTheClear(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1", "bank2")
	d.script(`
		bank1    0 credit issue --file a --number L --beneficiary bank2:acme --expiry 2999-01-01
		shipper1 0 bill issue --file a --number A --holder bank2 --blank
		bank2    0 credit present bank1/L --percent 10 --file a --ref one`)
	present := "credit present " + d.sealedID("bank1", "credit", "bank1/L") + " --percent 10 --file a"
	d.loseSeeds("bank2")
	d.script(strings.ReplaceAll(`
		bank2 3 $P --ref one --even-if-unreadable => neither seal the reference
		bank2 0 $P --ref unsealed:two
		bank2 0 $P`, "$P", present))
	for _, e := range []trade.Event{
		{Op: trade.OpTransfer, Document: "shipper1/A", Version: 1, Holder: party("bank1:" + planted)},
		{Op: trade.OpIssueCredit, Document: planted, CreditParties: trade.CreditParties{Beneficiary: party("bank1:acme")}, Expiry: trade.MaxExpiry, Cap: trade.Whole, Commitment: trade.Commitment{1}},
	} {
		_, err := d.client("bank2").Do(t.Context(), client.Action{Event: e, HasVersion: true, ForApproval: true})
		d.equal("the refusal names the seeds", strings.Contains(fmt.Sprint(err), "lacks the newest seed"), true)
	}
	d.equal("a node has a filed text", d.holds(d.NodeDir("n1"), planted), false)
	d.script(strings.ReplaceAll(`
		bank2 0 member seeds --add bank2.backup
		bank2 0 $P --ref one => Already saved
		bank2 0 $P --ref unsealed:two => Already saved`, "$P", present))
	d.equal("the drawings", strings.Count(d.shell("bank1", "tidewater credit show bank1/L", 0), " presented "), 3)
}

func TestTitleOutlivesALostSeed(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1", "bank2")
	d.script(`
		shipper1 0 bill issue --file a --number A --holder bank1:acme --blank
		shipper1 0 bill issue --file b --number B --holder bank1:acme --blank
		bank1    0 bill transfer shipper1/B --to bank2:mill
		bank2    0 bill transfer shipper1/B --to bank1:acme`)
	id := d.sealedID("bank1", "bill", "shipper1/A")
	d.loseSeeds("bank1")
	d.script(strings.ReplaceAll(`
		bank1    0 list => bill $A is active; held by bank1:~S; cannot read; 2 listed
		bank1    3 bill transfer $A --to bank2:mill => name only a member
		bank1    3 bill pledge $A => cannot read
		bank1    0 bill pledge $A --even-if-unreadable
		bank1    3 bill note $A --file c --ref PLANTED => neither seal the reference
		bank1    0 bill note $A --file c --ref unsealed:n
		bank1    0 bill note $A --file c --ref unsealed:n => Already saved
		bank1    0 bill release $A --to bank2
		bank2    0 bill surrender $A
		shipper1 0 bill accept shipper1/A
		bank1    3 credit issue --file a --number L --beneficiary bank2 --expiry 2999-01-01 => lacks the newest seed
		bank1    3 search --customer acme => lacks the newest seed
		bank1    2 member seal => whose seed this profile lacks
		bank1    0 member seal --new-seed
		bank1    3 credit issue --file a --number L --beneficiary bank2 --expiry 2999-01-01 => lacks the secrets
		bank1    1 bill show shipper1/B
		shipper1 0 bill grant shipper1/B --to bank1
		bank1    0 bill show shipper1/B => bank1:acme
		bank1    3 bill transfer shipper1/B --to bank2:~SAAAAAAAAAAAAAAAA => only stands for
		bank1    0 bill transfer shipper1/B --version 1 --to bank2:mill => Already saved
		bank1    2 member seal --new-number-secret => only after a vote
		bank1    0 member seeds --add bank1.backup
		bank1    0 member seal => already
		bank1    0 bill show shipper1/A => accomplished
		bank1    0 credit issue --file a --number L --beneficiary bank2 --expiry 2999-01-01`, "$A", id))
	d.equal("a node has the reference", d.holds(d.NodeDir("n1"), planted), false)

	// A carrier that has lost its number secret goes on after a vote, and its book keeps it from issuing a number twice.
	d.shell("shipper1", `mv $TIDEWATER_AS/seeds.json whole && tr -d '\n' <whole | sed 's/, *"number_secrets[^]]*]//' >$TIDEWATER_AS/seeds.json`, 0)
	d.script(`
		shipper1 3 bill issue --file c --number C --holder bank1 --blank => lacks the secrets
		shipper1 0 member create fresh --name shipper1 --class shipper --salt-from $TIDEWATER_AS`)
	d.changeMembers(governance.MemberChange{Rekey: []governance.Card{*must(founding.ReadCard(d.path("fresh"))).Member}})
	d.script(`
		bank1 0 found install $TIDEWATER_AS/genesis.json --as fresh
		bank1 0 member key adopt --as fresh
		bank1 0 member seal --new-number-secret --as fresh => publish number key
		bank1 0 bill issue --file c --number C --holder bank1 --blank --as fresh
		bank1 0 bill issue --file b --number B --holder bank1:acme --blank --version 0 --as fresh => Already saved
		bank1 1 bill issue --file d --number B --holder bank1 --blank --version 0 --as fresh => bill shipper1/B is active`)

	// A dishonest one can now make a twin. A party that has met both takes neither for the bill.
	keyring := sealing.NewKeyring(must(must(client.LoadProfile(d.path("fresh"))).ReadSeeds(d.Genesis.ID())))
	twin, label, _ := keyring.Issue(trade.KindBill, "shipper1/B", keyring.Newest("shipper1").NumberKey)
	issue := trade.Event{Op: trade.OpIssueBill, Document: twin.ID, Label: label, Holder: party("bank1")}
	issue.Envelope = must(keyring.Envelope("shipper1", &issue, []sealing.Grant{{Document: twin, ReadingKey: d.keyring("bank1").Newest("bank1").ReadingKey}}))
	fresh := must(client.Open(d.path("fresh"), client.Options{}))
	defer fresh.Close()
	must(fresh.Write(t.Context(), issue.Write()))
	d.script(strings.ReplaceAll(`
		bank1 2 bill pledge $T => more than once
		bank1 2 bill pledge shipper1/B => more than once; $T
		bank1 0 bill pledge $T --even-if-unreadable`, "$T", twin.ID))
}

func TestAStolenSeedOpensNothingNew(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1", "bank2")
	d.script(`
		shipper1 0 bill issue --file a --number OLD --holder bank1:acme --blank
		bank1    0 bill transfer shipper1/OLD --to bank2:mill
		shipper1 0 member key add server
		shipper1 0 member seeds --out carrier.seeds
		shipper1 2 member seeds --out a => would be lost
		bank1    0 member seeds --out bank.seeds
		auditor1 0 member seeds --add carrier.seeds
		auditor1 2 member seeds --add a => not a whole file
		auditor1 0 member seeds --add bank.seeds => shipper1; bank1
		auditor1 0 bill show shipper1/OLD => bank2:mill
		shipper1 0 member seal --new-seed
		bank1    0 member seal --new-seed
		shipper1 3 bill issue --file b --number NEW --holder bank1:acme --blank --as server => lacks the secrets
		shipper1 0 member seeds --add $TIDEWATER_AS/seeds.json --as server
		shipper1 0 member seeds --add carrier.seeds --as server
		shipper1 0 bill issue --file b --number NEW --holder bank1:acme --blank --as server
		shipper1 0 bill issue --file a --number OLD --holder bank1:acme --blank --version 0 --as server => Already saved
		bank1    0 bill transfer shipper1/OLD --version 1 --to bank2:mill => Already saved
		bank1    0 bill transfer shipper1/NEW --to bank2:mill
		auditor1 0 list --member bank2 => bill shipper1/OLD is active at version 2, held by bank2:mill
		auditor1 0 bill show shipper1/NEW => cannot read`)
}

func TestASuccessorFinishesSealedBusiness(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "shipper2", "bank1", "bank2", "bank4")
	d.script(`
		shipper1 0 bill issue --file a --number A --holder bank4:acme --blank
		shipper1 0 bill issue --file b --number B --holder bank2:mill --blank
		bank4    0 credit issue --file a --number L --beneficiary bank2:mill --expiry 2999-01-01
		bank4    0 member seeds --out bank4.seeds
		shipper1 0 member seeds --out shipper1.seeds`)
	id := d.sealedID("bank4", "bill", "shipper1/A")
	d.changeMembers(governance.MemberChange{Remove: []string{"bank4", "shipper1"}, Succeed: []governance.Succession{{Leaver: "bank4", Successor: "bank1"}, {Leaver: "shipper1", Successor: "shipper2"}}})
	d.script(`
		bank2    0 credit present bank4/L --bill shipper1/B --percent 100
		bank1    0 bill show shipper1/B => bank2:mill
		bank1    0 list => cannot read
		bank2    0 credit grant bank4/L --to bank4
		bank1    0 credit honour bank4/L --in-name-of bank4 --ref h => in the name of bank4, honour; with bill shipper1/B
		bank1    0 credit honour bank4/L --in-name-of bank4 --ref h => Already saved
		bank1    1 bill show shipper1/A
		bank1    0 member seeds --add bank4.seeds
		bank1    0 bill grant shipper1/A --in-name-of bank4 --to bank2
		bank2    0 bill show ` + id + ` => shipper1/A
		bank1    0 bill transfer shipper1/A --in-name-of bank4 --to bank2:buyer
		bank2    0 bill surrender shipper1/A --for amendment
		shipper2 0 member seeds --add shipper1.seeds
		shipper2 1 bill replace shipper1/A --in-name-of shipper1 --file d --number NEW --blank => no successor
		shipper2 0 bill accept shipper1/A --in-name-of shipper1
		shipper2 0 bill issue --in-name-of shipper1 --file c --number A --holder bank2:buyer --blank --version 4
		bank2    0 bill show shipper1/A => active; bank2:buyer`)
}

func TestAMemberSealsWithItsKeysInAnHSMOrOffline(t *testing.T) {
	t.Parallel()
	d, _ := newDeskWithHSM(t)
	carry := d.toVault("bank1")
	d.seal("shipper1")
	d.script(`bank1 0 member seal --prepare d.json => publish reading key; number key` + carry + `bank1 0 member seal --prepare d.json => already
		shipper1 0 member key add server --hsm "$HSM"
		shipper1 0 bill issue --file a --number A --holder bank1:acme --blank --as server
		bank1    0 bill transfer shipper1/A --to shipper1:own
		shipper1 0 bill show shipper1/A --as server => shipper1:own`)
}

func TestGarbageStopsNoListOrFeedAndGetsNoTitle(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1", "bank2", "insurer1")
	d.script(`
		shipper1 0 bill issue --file a --number GOOD --holder bank1:acme --blank
		shipper1 0 bill issue --file b --number TOKEN --holder bank2:mill --blank --receipt issue.json
		shipper1 0 bill issue --file c --number GRANT --holder bank2:mill --blank
		bank1    0 credit issue --file a --number L --beneficiary bank2:mill --expiry 2999-01-01`)
	send := func(member string, writes ...entry.Write) {
		results := make(chan error, len(writes))
		d.client(member).Submit(t.Context(), writes, func(_ int, _ *client.Saved, err error) { results <- err })
		for range writes {
			d.equal("the garbage", <-results, nil)
		}
	}
	good, token, grant := d.sealedID("shipper1", "bill", "shipper1/GOOD"), d.sealedID("bank2", "bill", "shipper1/TOKEN"), d.sealedID("bank2", "bill", "shipper1/GRANT")
	label := trade.Label{NumberKey: d.keyring("shipper1").Newest("shipper1").NumberKey, Box: []byte("\x01garbage in place of a label")}
	send("shipper1", trade.Event{Op: trade.OpIssueBill, Document: "shipper1/~s" + strings.Repeat("A", 20), Label: label, Holder: party("bank1:acme"), Envelope: []byte{1}}.Write())
	send("bank2", trade.Transfer(token, 1, party("bank1:acme")),
		trade.Event{Op: trade.OpTransfer, Document: grant, Version: 1, Holder: party("bank1"), Envelope: []byte("\x01" + strings.Repeat("\x00", 32+17*900))}.Write(),
		trade.Present(d.sealedID("bank2", "credit", "bank1/L"), "\x1b[2J", trade.Presentation{Drawing: "CLEAR", Share: 1}))
	var notes []entry.Write
	for i := range 100 {
		notes = append(notes, trade.Event{Op: trade.OpNoteBill, Document: good, Ref: fmt.Sprint(i), Envelope: []byte("\x01" + strings.Repeat("x", 32) + strings.Repeat("\x00", 17))}.Write())
	}
	send("insurer1", notes...)
	d.script(`
		shipper1 0 bill grant shipper1/TOKEN --to bank1
		bank1    0 bill list => 4 listed; bill shipper1/GOOD is active at version 1, held by bank1:acme, to order, blank` + `
		bank1    0 feed --member bank1 => issue bill shipper1/GOOD to bank1:acme; transfer bill shipper1/TOKEN to bank1:~S; cannot read
		bank1    3 bill show --file b --proof issue.json => not readable
		bank1    3 bill pledge shipper1/TOKEN => cannot read
		bank1    0 bill return shipper1/TOKEN => to bank2:mill
		bank1    0 credit refuse bank1/L --drawing ` + sealing.StandIn("CLEAR") + `
		shipper1 0 bill grant shipper1/GRANT --to bank1
		bank1    0 bill pledge shipper1/GRANT`)
	d.equal("a list shows garbage as a customer", strings.Count(d.shell("bank1", "tidewater bill list", 0), "bank1:acme"), 1)

	// A member that publishes garbage as its key can hold nobody up.
	must(d.client("bank2").Write(t.Context(), governance.PublishKeys("r", governance.SealingKeys{ReadingKey: []byte("garbage")})))
	d.script(`
		bank1 3 bill transfer shipper1/GOOD --to bank2:mill => no valid reading key
		bank1 0 bill transfer shipper1/GOOD --to bank2:mill --even-if-unreadable`)
}
