package scenario

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

// In these tests one of a member's programs is behind, in its seeds or in what it knows of the keys.

// running opens a profile in the desk's folder, and has it learn the keys as they are now.
func (d *desk) running(profile string) *client.Client {
	c := must(client.Open(d.path(profile), client.Options{}))
	d.Cleanup(func() { _ = c.Close() })
	_, _ = c.Bill(d.Context(), client.Read{}, "shipper1/NONE")
	return c
}

func (d *desk) newBill(number, holder string) client.NewBill {
	bill := client.NewBill{File: must(document.Parse([]byte(d.read("c")))), Number: number, Blank: true}
	if holder != "" {
		bill.Holder = party(holder)
	}
	return bill
}

func (d *desk) wantNotNow(what string, err error, rule string) {
	d.Helper()
	d.equal(fmt.Sprint(what, " (", err, ")"), fmt.Sprint(client.ResultOf(err), " ", ruleOf(err)), fmt.Sprint(client.NotNow, " ", rule))
}

func forApproval(a *client.Action) { a.ForApproval = true }

const firstInstruction = `$(tidewater instruction list --json | grep -o '[a-z]*1/[A-Z2-7]\{16\}' | head -1)`

func TestNoCheckerApprovesBillsThatItCannotRead(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1", "bank2")
	d.script(strings.ReplaceAll(`
		shipper1 0 member key add checker
		shipper1 0 member controls --needs-approval bill.accept
		shipper1 0 bill issue --file a --number OLD --holder bank1:acme --blank
		bank1    0 bill surrender shipper1/OLD --for amendment
		shipper1 0 member seal --new-seed
		shipper1 3 bill replace shipper1/OLD --file b --number NEW --blank => filed as instruction
		shipper1 0 instruction list --as checker => cannot read
		shipper1 3 instruction approve $I --as checker => cannot read
		shipper1 0 member seeds --add $TIDEWATER_AS/seeds.json --as checker
		shipper1 0 instruction approve $I --as checker
		bank1    0 bill show shipper1/NEW => bank1:acme
		bank2    0 credit issue --file a --number L --beneficiary bank1:acme --expiry 2999-01-01
		bank1    0 member key add second
		bank1    0 member controls --needs-approval credit.present
		bank1    0 member seal --new-seed
		shipper1 0 bill issue --file c --number LATER --holder bank1:acme --blank
		bank1    3 credit present bank2/L --bill shipper1/LATER --percent 100 => filed as instruction
		bank1    3 instruction approve $I --as second => cannot read`, "$I", firstInstruction))
}

func TestNoClientFilesASealedNumberInTheClear(t *testing.T) {
	d := newSealedDesk(t, "bank1")
	d.script(`
		shipper1 0 member seal --only-read
		shipper1 0 member key add clerk`)
	clerk := d.running("clerk")
	d.script("shipper1 0 member seal --new-number-secret")
	_, err := clerk.IssueBill(t.Context(), d.newBill(planted, "bank1:"+planted), client.AtVersion(0), forApproval)
	d.wantNotNow("a filing just after sealing began", err, client.RuleOldSeeds)

	// Client.Write seals nothing, as in a release that knows nothing of sealing. shipper2 has no number key, as after a recovery.
	for _, filed := range []struct {
		member, rule string
		entry.Write
	}{
		{"shipper1", trade.RuleSealsNumbers, trade.IssueBill("shipper1/"+planted, 0, trade.BillTerms{Holder: party("bank1:" + planted)})},
		{"bank1", trade.RuleNotFound, trade.Transfer("shipper1/"+planted, 1, party("bank2:"+planted))},
		{"bank1", trade.RuleNotFound, trade.Transfer("shipper2/"+planted, 1, party("bank2:"+planted))},
	} {
		_, err := d.client(filed.member).Write(t.Context(), trade.FileInstruction(filed.member, 0, filed.Write))
		d.wantNotNow(trade.Describe(filed.Write), err, filed.rule)
	}
	d.script("bank1 0 credit issue --file a --number L --beneficiary bank1 --expiry 2999-01-01")
	for _, node := range []string{"n1", "n2", "n3"} {
		d.equal(node+" has a filed text", d.holds(d.NodeDir(node), planted), false)
	}
}

func TestAProfileThatLacksASeedNeverDeniesWhatIsSaved(t *testing.T) {
	d := newSealedDesk(t)
	d.script("shipper1 0 member key add seedless")
	d.seal("shipper1", "bank1", "bank2")
	d.script(`
		shipper1 0 member key add behind
		shipper1 0 bill issue --file a --number OLD --holder bank1:acme --blank
		bank2    0 credit issue --file a --number L --beneficiary bank1:acme --expiry 2999-01-01
		bank1    0 credit present bank2/L --bill shipper1/OLD --percent 100
		bank2    0 credit honour bank2/L
		bank2    0 bill transfer shipper1/OLD --to bank1
		bank1    0 bill surrender shipper1/OLD --for amendment`)
	old, behind := d.sealedID("shipper1", "bill", "shipper1/OLD"), d.running("behind")
	d.script(`
		shipper1 0 member seal --new-seed
		shipper1 0 bill issue --file c --number B --holder bank1:acme --blank
		shipper1 0 bill replace shipper1/OLD --file c --number NEW --blank`)

	_, issue := behind.IssueBill(t.Context(), d.newBill("B", "bank1:acme"), client.AtVersion(0))
	_, replacement := behind.Replace(t.Context(), []string{old}, []client.NewBill{d.newBill("NEW", "")})
	d.equal(fmt.Sprint("the issue: ", issue), client.ResultOf(issue), client.NotNow)
	d.equal(fmt.Sprint("the replacement: ", replacement), client.ResultOf(replacement), client.NotNow)
	d.script(strings.ReplaceAll(`
		shipper1 3 bill issue --file c --number B --holder bank1:acme --blank --version 0 --as seedless => lacks the newest seed
		shipper1 3 bill replace $B --file c --number NEW --blank --as seedless => lacks the newest seed
		shipper1 3 bill show shipper1/B --as seedless => lacks the newest seed
		shipper1 3 bill history shipper1/B --as seedless => lacks the newest seed
		shipper1 3 bill transfer shipper1/B --version 1 --to bank1 --as seedless => lacks the newest seed
		shipper1 0 bill certify shipper1/B --ref once
		shipper1 3 bill certify shipper1/B --ref once --as seedless => lacks the newest seed
		shipper1 1 bill show shipper2/B --as seedless
		shipper1 0 bill show $B --as seedless => cannot read
		shipper1 1 bill replace shipper1/OLD --file d --number NEW --blank`, "$B", old))
}

func TestAReplacementIsFiledOnceAcrossANewSeed(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1")
	d.script(`
		shipper1 0 member key add checker
		shipper1 0 member key add behind
		shipper1 0 member controls --needs-approval bill.accept
		shipper1 0 bill issue --file a --number OLD --holder bank1:acme --blank
		bank1    0 bill surrender shipper1/OLD --for amendment`)
	behind, oldSeeds := d.running("behind"), d.keyring("shipper1")
	const replace = "bill replace shipper1/OLD --file c --number NEW --blank"
	d.script(`
		shipper1 0 member seal --new-seed
		shipper1 0 member seeds --add $TIDEWATER_AS/seeds.json --as checker
		shipper1 3 ` + replace + ` => filed as instruction`)
	_, err := behind.Replace(t.Context(), []string{"shipper1/OLD"}, []client.NewBill{d.newBill("NEW", "")})
	d.wantNotNow("the repeat under the old seed", err, client.RuleOldSeeds)
	carrier := d.client("shipper1")
	waiting := must(carrier.Instructions(t.Context(), client.Read{}, client.ListQuery{})).Items
	d.equal("the instructions", len(waiting), 1)

	// The two filings can still cross on their way. Then the second must not answer for the first.
	first := waiting[0].ID
	row := must(carrier.Get(t.Context(), client.Read{}, trade.Key(trade.KindInstruction, first))).Values[0]
	filed := must(new(must(trade.DecodeInstruction(first, row))).Event())
	issued := must(d.keyring("shipper1").OpenAsIssuer(trade.KindBill, filed.Issued[0].ID, filed.Issued[0].Label))
	crossed := trade.FileInstruction("shipper1", 0, oldSeeds.OtherForms(filed, func(sealing.Name) *sealing.Document { return issued })[0].Write())
	must(behind.Write(t.Context(), crossed))
	d.script(`
		shipper1 0 instruction cancel ` + crossed.Document + `
		shipper1 3 ` + replace + ` => is saved once a second key approves; ` + first + `
		shipper1 0 instruction approve ` + first + ` --as checker
		shipper1 0 ` + replace + ` => Already saved
		shipper1 0 instruction renew ` + crossed.Document + `
		shipper1 0 ` + replace + ` => Already saved`)
}

// The same replacement is saved under the old seed, just after the call has sealed its numbers under the new one.
func TestAReplacementThatLosesARaceToItselfGetsTheReceipt(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1")
	d.script(`
		shipper1 0 bill issue --file a --number OLD --holder bank1 --blank
		bank1    0 bill surrender shipper1/OLD --for amendment`)
	bill, oldSeeds := d.newBill("NEW", ""), d.keyring("shipper1")
	issued, label, _ := oldSeeds.Issue(trade.KindBill, "shipper1/NEW", oldSeeds.Newest("shipper1").NumberKey)
	d.script("shipper1 0 member seal --new-seed")
	carrier := d.client("shipper1")
	commitment, _ := bill.File.Commit(carrier.Profile().SaltSecret, issued.ID)
	old := []trade.BillVersion{{ID: d.sealedID("shipper1", "bill", "shipper1/OLD"), Version: 2}}
	rival := trade.Replace(old, []trade.IssuedBill{{ID: issued.ID, Commitment: commitment, Holder: party("bank1"), Label: label}})
	var first *client.Saved
	done, err := carrier.Replace(t.Context(), []string{"shipper1/OLD"}, []client.NewBill{bill}, forApproval, func(a *client.Action) {
		a.BeforeFiling = func(ctx context.Context, _ string) (err error) {
			first, err = carrier.Write(ctx, rival)
			return err
		}
	})
	d.equal("the error", err, nil)
	d.equal("the position", done.Position, first.Position)
}

func TestAGrantGoesToTheReadersNewSeedAtOnce(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1")
	d.script(`
		shipper1 0 bill issue --file a --number B --holder bank1:acme --blank
		shipper1 0 member key add server`)
	server := d.running("server")
	d.loseSeeds("bank1")
	d.script("bank1 0 member seal --new-seed")
	must(server.Grant(t.Context(), trade.KindBill, "shipper1/B", "bank1"))
	d.script("bank1 0 bill show shipper1/B => bank1:acme")
}

func TestAShownBillHasNoTwinThatHasJustArrived(t *testing.T) {
	d := newSealedDesk(t)
	d.script("shipper1 0 bill issue --file a --number B --holder bank1 --blank")
	d.seal("shipper1", "bank1")
	bank := d.client("bank1")
	must(bank.Bill(t.Context(), client.Read{}, "shipper1/B"))
	twin := d.issueTwin("B")
	d.script("bank1 2 bill show shipper1/B => more than once; " + twin)
	_, err := bank.Bill(t.Context(), client.Read{}, "shipper1/B")
	d.equal("the answer to a client that has met the first", ruleOf(err), client.RuleTwin)
}

func TestASearchCountsWhatItCannotRead(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1")
	d.script(`
		shipper1 0 bill issue --file a --number LOST-1 --holder bank1:acme --blank
		shipper1 0 bill issue --file a --number LOST-2 --holder bank1 --blank`)
	d.loseSeeds("bank1")
	d.script(`
		bank1    0 member seal --new-seed
		shipper1 0 bill issue --file a --number KEPT --holder bank1:acme --blank
		bank1    0 search --customer acme => 1 found; 1 more may match
		bank1    0 search --number lost => 0 found; 2 more may match
		shipper1 0 bill grant shipper1/LOST-2 --to bank1
		bank1    0 search --number lost => 1 found; 1 more may match`)
	for _, whole := range []string{"", "--customer bank2:acme", "--number lost --kind credit", "--number lost --state void"} {
		d.equal("a count of unreadable ones with "+whole, strings.Contains(d.shell("bank1", "tidewater search "+whole, 0), "may match"), false)
	}
}

func TestADraftGrantsNothingToAKeyThatHasBeenReplaced(t *testing.T) {
	d := newSealedDesk(t, "shipper1")
	d.script("bank1 0 member key add seedless")
	d.seal("bank1", "bank2")
	d.script(`
		bank1    0 member key add checker
		bank1    0 member controls --needs-approval bill.transfer
		bank2    0 member seeds --out stolen
		auditor1 0 member seeds --add stolen`)
	draft := func(number string) string {
		return strings.NewReplacer("$N", number, "$I", firstInstruction).Replace(`
			shipper1 0 bill issue --file a --number $N --holder bank1:acme --blank
			bank1    3 bill transfer shipper1/$N --to bank2:buyer --version 1
			bank1    0 instruction approve $I --prepare $N.json --key 3
			bank1    0 draft sign $N.json --as checker`)
	}
	d.script(draft("SAVED") + "\nbank1 0 draft submit SAVED.json")
	d.script(draft("ONLINE") + `
		bank2 0 member seal --new-seed
		bank1 0 instruction approve ` + firstInstruction + ` --as checker`)
	d.script(draft("STALE") + `
		bank2 0 member seeds --out stolen-again
		auditor1 0 member seeds --add stolen-again
		bank2 0 member seal --new-seed
		bank1 3 draft submit STALE.json => bank2 has changed its reading key; prepare
		bank1 3 draft submit STALE.json --as seedless => bank2 has changed its reading key
		bank1 0 draft submit SAVED.json => already, and counted once
		bank1 0 draft submit SAVED.json --as seedless => already, and counted once
		bank1 0 draft submit ONLINE.json => already, and counted once
		bank1 0 instruction approve ` + firstInstruction + ` --prepare anew.json --key 3
		bank1 0 draft sign anew.json --as checker
		bank1 0 draft submit anew.json --as seedless
		bank2 0 bill show shipper1/STALE => bank2:buyer
		auditor1 0 bill show ` + "$(tidewater --json bill show shipper1/STALE --as checker | grep -o 'shipper1/~s[A-Z2-7]*')" + ` => cannot read`)
}
