package scenario

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

var shorthand = strings.NewReplacer(
	"$BILL", "bill issue --file samples/cover.txt --number",
	"$CREDIT", "credit issue --file samples/credit.txt --beneficiary shipper2 --expiry 2999-01-01 --number")

// remove has ten members, among them any successor, vote for a change of members.
func (d *desk) remove(flags string) {
	d.Helper()
	id := d.json("bank1", "propose member "+flags, 0).Proposal
	for _, member := range strings.Fields("bank1 bank2 bank3 shipper1 shipper2 shipper3 insurer1 insurer2 insurer3") {
		if d.json("bank1", "proposal "+id, 0).State == "open" {
			d.shell(member, "tidewater vote "+id+" yes", 0)
		}
	}
	d.shell("bank1", "tidewater proposal --wait "+id, 0, "applied")
}

func TestTheDocumentsOfMembersThatLeaveAllReachTheirEnd(t *testing.T) {
	d := newDesk(t)
	d.write("amended", "the amended bill")
	// Each of the two banks holds a bill, has one pledged and one to its order, and has issued one credit and confirmed another.
	for _, bank := range []string{"bank4", "bank5"} {
		d.script(strings.ReplaceAll(shorthand.Replace(`
			shipper1 0 $BILL held-@ --holder @ --endorsee @
			shipper1 0 $BILL pledged-@ --holder @ --blank
			@        0 bill pledge shipper1/pledged-@
			shipper1 0 $BILL order-@ --holder shipper2 --endorsee @
			shipper1 0 $BILL sold-@ --holder shipper2 --blank
			@        0 $CREDIT own --nominated bank2
			shipper2 0 credit present @/own --drawing paid --percent 30
			bank2    0 credit honour @/own
			bank2    0 credit settle @/own
			shipper2 0 credit present @/own --drawing open --percent 70 --bill shipper1/sold-@
			bank3    0 $CREDIT confirmed-@ --confirming @
			@        0 credit confirm bank3/confirmed-@
			shipper2 0 credit present bank3/confirmed-@ --percent 100`), "@", bank))
	}
	d.script(shorthand.Replace(`
		shipper4 0 $BILL carried --holder bank2 --blank
		bank2    0 bill surrender shipper4/carried --for amendment
		bank1    3 bill release shipper1/pledged-bank5 --in-name-of bank5 => only the successor`))
	d.remove("--remove bank5 --successor bank5=bank1")
	d.remove("--remove bank4")
	d.remove("--remove shipper4 --successor shipper4=shipper3")

	d.script(shorthand.Replace(`
		bank5 3 --timeout 1s bill transfer shipper1/held-bank5 --to bank2
		bank1 0 list => (in the name of bank5)
		bank1 1 bill transfer shipper1/held-bank5 --to bank2 => only its holder
		bank1 1 $CREDIT new --in-name-of bank5 => has left
		bank4 1 $CREDIT new => has left`))
	for leaver, actor := range map[string]string{"bank4": "bank4 0", "bank5": "bank1 0"} {
		d.script(strings.NewReplacer("$AS", actor, "$FOR", map[string]string{"bank5": "--in-name-of bank5"}[leaver], "@", leaver).Replace(`
			$AS list => held by @
			$AS bill endorse shipper1/held-@ --to bank2 --transfer $FOR
			bank2    0 bill surrender shipper1/held-@
			$AS bill release shipper1/pledged-@ $FOR
			$AS bill surrender shipper1/pledged-@ $FOR
			shipper2 0 bill transfer shipper1/order-@ --to @
			$AS bill surrender shipper1/order-@ $FOR
			$AS credit dispute @/own --file amended $FOR
			$AS credit reimburse @/own $FOR
			$AS credit honour @/own --drawing open --percent 70 --ref pay $FOR
			$AS credit honour @/own --ref pay $FOR => Already saved
			$AS credit settle @/own $FOR
			$AS bill surrender shipper1/sold-@ $FOR
			$AS credit cancel @/own $FOR
			shipper2 0 credit accept @/own
			$AS credit honour bank3/confirmed-@ $FOR
			$AS credit settle bank3/confirmed-@ $FOR
			bank3    0 credit reimburse bank3/confirmed-@
			bank3    0 credit cancel bank3/confirmed-@
			shipper2 0 credit accept bank3/confirmed-@
			$AS credit accept bank3/confirmed-@ $FOR
			shipper1 0 bill accept shipper1/held-@
			shipper1 0 bill accept shipper1/pledged-@
			shipper1 0 bill accept shipper1/order-@
			shipper1 0 bill accept shipper1/sold-@
			auditor1 0 credit show @/own => cancelled; settled by bank2, disputed by @, reimbursed by @
			auditor1 0 credit show bank3/confirmed-@ => cancelled; settled by @, reimbursed by bank3`))
	}
	d.script(`
		shipper3 0 bill accept shipper4/carried --in-name-of shipper4
		shipper3 0 bill issue --file amended --number carried --blank --holder bank2 --in-name-of shipper4 --version 3 --receipt r.json => issue bill shipper4/CARRIED
		bank2    0 verify r.json --file amended => shipper3; in the name of shipper4
		bank2    0 bill surrender shipper4/carried
		shipper3 0 bill accept shipper4/carried --in-name-of shipper4`)
	for _, member := range strings.Fields("bank1 bank2 bank3 bank4 bank5 shipper1 shipper2 shipper3 shipper4") {
		for _, list := range []string{"list", "list --awaiting"} {
			d.equal(member+"'s "+list, d.json("auditor1", list+" --member "+member, 0).Items, "[]")
		}
	}
	d.shell("auditor1", "tidewater export --out ledger && tidewater audit ledger --genesis "+d.Dir+"/genesis.json", 0)
}

func TestACertificateProvesWhoHeldABill(t *testing.T) {
	newDesk(t).script(shorthand.Replace(`
		insurer1 0 bill certify shipper1/b --ref early --receipt absent.json
		shipper1 0 $BILL b --holder bank1 --blank
		insurer1 0 bill certify shipper1/b --ref held --receipt held.json --json => "holder":"bank1"
		bank1    0 bill transfer shipper1/b --to bank2 --version 1
		insurer1 0 bill certify shipper1/b --ref early => Already saved; had not been issued
		insurer1 0 bill certify shipper1/b --ref held => Already saved; held by bank1
		insurer1 1 bill certify shipper1/other --ref held => has used reference
		insurer1 0 bill certify shipper1/b => held by bank2
		bank3    1 verify absent.json => Not live: as of; bill shipper1/B had not been issued
		bank3    3 verify held.json => True, but not shown to be up to date; was active at version 1, held by bank1
		bank3    0 bill history shipper1/b => 2 of 2 events`))
}

func TestABillThatMovesIsNeverRefusedACertificate(t *testing.T) {
	d, ctx := newDesk(t), t.Context()
	bank, asker := d.client("bank1"), d.client("insurer1")
	must(d.client("shipper1").IssueBill(ctx, client.NewBill{File: someFile, Number: "B", Blank: true, Holder: party("bank1")}))
	moved := make(chan struct{})
	go func() {
		defer close(moved)
		for i := range 40 {
			must(bank.Transfer(ctx, "shipper1/B", party(fmt.Sprint("bank1:", i))))
		}
	}()
	for i := range 40 {
		if _, err := asker.Certify(ctx, "shipper1/B", client.WithRef(fmt.Sprint(i))); err != nil && client.ResultOf(err) != client.NotNow {
			t.Error(err)
		}
	}
	<-moved
}

func TestALateDrawingIsFlaggedWhereverItIsShown(t *testing.T) {
	d := newDesk(t)
	d.script(shorthand.Replace(`
		shipper1 0 $BILL b --holder shipper2 --blank
		bank1    0 $CREDIT l --nominated bank2
		shipper2 0 credit present bank1/l --drawing timely --percent 10`))
	must(d.client("bank1").Amend(t.Context(), "bank1/l", client.Terms{File: someFile, Expiry: entry.TimeOf(time.Now().Add(-time.Hour))}))
	d.script(`
		shipper2 0 credit accept bank1/l
		shipper2 0 credit present bank1/l --drawing tardy --percent 10 --bill shipper1/b => presented late
		bank1    0 list --awaiting => presented late
		bank2    1 credit honour bank1/l --drawing tardy => only the issuer
		bank1    0 credit honour bank1/l --drawing tardy --ref pay => presented late
		bank1    0 credit honour bank1/l --ref pay --json => "late":true`)
	for _, line := range []string{"credit history bank1/l", "bill history shipper1/b", "feed", "feed --all"} {
		d.equal(line, strings.Count(d.shell("bank1", "tidewater "+line, 0), "presented late"), 2)
		d.equal(line, strings.Count(d.shell("bank1", "tidewater --json "+line, 0), `"late":true`), 2)
	}
	d.equal("a timely honour", must(d.client("bank2").Honour(t.Context(), "bank1/l", "timely", client.ForShare(trade.Whole/10))).Late, false)
}
