package scenario

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/trade"
)

// cargoStory has each event whose bytes come from a state that moves on afterwards.
const cargoStory = `
	bank2 credit.issue bank2/L to=bank1 file=terms expiry=2037-01-01 bank=bank3
	bank3 credit.confirm bank2/L
	shipper1 bill.issue shipper1/A to=bank4 file=a
	bank4 bill.return shipper1/A
	shipper1 bill.issue shipper1/A to=bank1 file=a
	bank1 credit.present bank2/L drawing=1 bill=shipper1/A percent=10
	bank3 credit.honour bank2/L drawing=1
	bank2 credit.reimburse bank2/L drawing=1
	bank2 bill.surrender shipper1/A
	shipper1 bill.replace shipper1/A to=B file=b
	bank2 bill.transfer shipper1/B to=bank4
	bank4 bill.return shipper1/B
	shipper1 bill.issue shipper1/C to=bank1 file=c
	bank1 credit.present bank2/L drawing=2 bill=shipper1/C percent=10
	bank3 credit.honour bank2/L drawing=2
	bank2 credit.dispute bank2/L drawing=2
	bank3 credit.keep bank2/L drawing=2
	shipper1 bill.issue shipper1/D to=bank3 file=d
	bank3 bill.surrender shipper1/D
	shipper1 bill.accept shipper1/D`

func TestEachDoorRepeatsTheEventsOfACargoLongAfterwards(t *testing.T) {
	for name, open := range allDoors {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDesk(t)
			door, reader := open(d), d.client("auditor1")
			var replies []reply
			for i, w := range parseWishes(cargoStory) {
				if trade.NamesVersion(w.op) {
					w.version = new(d.versionOf(reader, w))
				} else {
					w.ref = fmt.Sprint("event-", i)
				}
				replies = append(replies, d.replied(door(w), "saved", ""))
			}
			for _, first := range replies {
				d.equal("the position of a repeat", d.replied(first.again(), "saved", "").Position, first.Position)
			}
			d.replied(door(parseWish("bank2 credit.reimburse bank2/L drawing=2")), "refused", "without them")
			d.equal("the holder", must(reader.Bill(t.Context(), client.Read{}, "shipper1/B")).Holder, "bank2")
		})
	}
}

func TestABillStaysWithItsCreditThroughReimbursementAndSplit(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	for _, name := range []string{"whole", "east", "west", "other", "merged"} {
		d.write(name+".txt", name+" cargo")
	}
	d.script(`
		bank1 0 credit issue --file samples/cover.txt --number C --beneficiary bank3:mill --nominated bank4 --confirming bank2 --expiry 2037-03-31
		bank2 0 credit confirm bank1/C
		shipper1 0 bill issue --file whole.txt --number B --holder bank3:mill --endorsee bank4 --receipt whole.json
		bank3 0 credit present bank1/C --bill shipper1/B --percent 50
		bank4 0 credit honour bank1/C
		bank4 1 bill transfer shipper1/B --to bank5 => locked
		bank4 3 credit keep bank1/C => only once the issuer has disputed
		bank1 0 credit list --awaiting => bills locked at bank4
		bank2 0 credit reimburse bank1/C => with bill shipper1/B
		bank2 0 bill dossier --file whole.txt --proof whole.json --ref n1 --out locked.json
		bank5 3 verify locked.json --bill shipper1/B --ref n1 => Locked; held by bank2, to the order of bank2
		bank1 1 credit reimburse bank1/C => the issuer now owes bank2
		bank1 0 credit reimburse bank1/C --to-confirmer --ref r => by repaying the confirmer
		bank1 0 credit reimburse bank1/C --to-confirmer --ref r => Already saved
		bank1 0 bill endorse shipper1/B --to bank3:mill --transfer
		shipper1 1 bill replace shipper1/B --file east.txt --number E --blank => surrendered for amendment
		bank3 0 bill surrender shipper1/B --for amendment
		shipper1 2 bill replace shipper1/B --file east.txt --file west.txt --number E --blank => 2 files and 1 numbers
		shipper1 2 bill replace shipper1/B --file east.txt --number E => --blank
		shipper1 0 bill replace shipper1/B --file east.txt --file west.txt --number e --number W --blank --receipts parts => issued to bank3:mill
		shipper1 0 bill replace shipper1/B --file east.txt --file west.txt --number e --number W --blank --receipts parts => Already saved
		shipper1 1 bill replace shipper1/B --file east.txt --number X --blank
		shipper1 1 bill issue --file other.txt --number B --holder bank5 --blank
		bank3 1 credit present bank1/C --bill shipper1/W --percent 50 => credit bank1/C has paid bank3:mill
		bank5 0 verify parts/E.json --file east.txt => matches
		bank5 1 verify parts/E.json --file west.txt
		bank5 0 bill show --file west.txt --proof parts/W.json => live document of bill shipper1/W; Paid for
		bank5 1 bill show --file whole.txt --proof whole.json => replaced
		bank3 0 bill dossier --file west.txt --proof parts/W.json --ref n2 --out west.json
		bank5 0 verify west.json --bill shipper1/W --ref n2 => Good title; replaces
		bank5 1 verify west.json --bill shipper1/E --ref n2 => Another bill
		bank3 1 bill dossier --from locked.json --ref n3 --out old.json
		bank5 1 verify old.json --bill shipper1/B --ref n3 --json => "verdict":"not-live"; "replaced_by":["shipper1/E","shipper1/W"]
		bank3 0 bill surrender shipper1/E --for amendment
		shipper1 2 bill accept shipper1/E => would pay again for a plain issue under another number
		shipper1 0 bill accept shipper1/E --keeps-number => which makes it void
		shipper1 2 bill issue --file east.txt --number E --holder bank3:mill --blank => is now void
		bank3 0 bill surrender shipper1/W --for amendment
		shipper1 0 member key add checker
		shipper1 0 member controls --needs-approval bill.issue
		shipper1 3 bill replace shipper1/E --merge shipper1/W --file merged.txt --number M --consignee bank5 => --bill-versions 2
		shipper1 1 instruction approve $(tidewater instruction list | grep -o 'shipper1/[A-Z0-9]*' | head -1) --as checker --file other.txt => not approved
		shipper1 0 instruction approve $(tidewater instruction list | grep -o 'shipper1/[A-Z0-9]*' | head -1) --as checker --file merged.txt --receipts parts --receipt approved.json
		bank5 0 verify approved.json --file merged.txt => matches
		bank3 0 bill dossier --file merged.txt --proof parts/M.json --out merged.json => consigned to bank5
		bank5 3 verify merged.json --json => "replaces":["shipper1/E","shipper1/W"]
		bank3 0 feed --json => "outcome":"void"
		auditor1 0 export --out ledger
		auditor1 0 audit ledger`)
}

// DCSA's lists lie outside the document to which a bill commits, so the client holds the write to them.
func TestAReplacementDoesWhatItsRequestsList(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	request := func(number, old string) {
		d.write(number+".json", fmt.Sprintf(`{"document": {"transportDocumentReference": %q},
			"transportDocumentReplacements": {"oldTransportDocumentReferences": [{"transportDocumentReference": %q}]}}`, number, old))
	}
	request("NEW", "OLD")
	request("WRONG", "OTHER")
	d.script(`
		shipper1 0 bill issue --file samples/cover.txt --number OLD --holder bank1 --blank
		shipper1 1 bill issue --file NEW.json --number NEW --holder bank1 --blank => use the event replace
		shipper1 1 bill replace shipper1/OLD --file NEW.json --number NEW --blank => surrendered for amendment
		bank1 0 bill surrender shipper1/OLD --for amendment
		shipper1 1 bill replace shipper1/OLD --file WRONG.json --number WRONG --blank => OTHER
		shipper1 0 bill replace shipper1/OLD --file NEW.json --number NEW --blank --receipt new.json
		bank1 0 verify new.json --file NEW.json
		shipper1 2 bill issue --file samples/cover.txt --number OLD --holder bank1 --blank => has been replaced; version 0
		shipper1 0 bill issue --file samples/cover.txt --number OLD --holder bank1 --blank --version 0 --json => "void":true
		bank1 0 bill show shipper1/NEW => active`)
}

func TestTheSameCallsWorkOnBothSidesOfTheVoteForVersion6(t *testing.T) {
	t.Parallel()
	d := newDeskOn(t, localnet.Options{Nodes: 3, Apply: governance.Reimbursement.Version() - 1})
	d.script(`bank1 0 credit issue --file samples/cover.txt --number C --beneficiary bank3 --nominated bank4 --expiry 2037-03-31`)
	for _, n := range []string{"1", "2", "3"} {
		d.shell("shipper1", "tidewater bill issue --file samples/cover.txt --holder bank3 --blank --number "+n, 0)
		d.shell("bank3", fmt.Sprintf("tidewater credit present bank1/C --percent 10 --drawing %[1]s --bill shipper1/%[1]s", n), 0)
	}
	d.script(`
		bank4 0 credit honour bank1/C --drawing 1 --ref h1
		bank1 0 credit reimburse bank1/C --drawing 1 --ref r1
		bank4 3 bill return shipper1/1 => needs version 6
		bank4 0 bill surrender shipper1/1
		shipper1 0 bill accept shipper1/1 --version 4
		bank1 0 member key add checker
		bank1 0 member controls --needs-approval credit.honour
		bank1 3 credit honour bank1/C --drawing 2 --ref h2 => filed`)
	must(d.Pass(t.Context(), governance.Action{Code: governance.CodeChange{ApplyVersion: governance.Reimbursement.Version()}}))
	d.script(`
		bank4 0 credit honour bank1/C --drawing 1 --ref h1 => Already saved
		bank1 0 credit reimburse bank1/C --drawing 1 --ref r1 => Already saved
		shipper1 0 bill accept shipper1/1 --version 4 => Already saved
		bank1 3 credit honour bank1/C --drawing 2 --ref h2 => filed`)
	waiting := d.waiting(d.client("auditor1"), "bank1")
	d.equal("the instructions that wait", len(waiting), 1)
	d.script(`
		bank1 0 instruction approve --as checker ` + waiting[0] + `
		bank1 0 credit honour bank1/C --drawing 2 --ref h2 => Already saved
		bank4 0 credit honour bank1/C --drawing 3 --ref h3
		bank4 1 bill transfer shipper1/3 --to bank5 => locked
		bank1 0 credit dispute bank1/C --drawing 3
		bank4 0 credit keep bank1/C
		bank1 1 credit reimburse bank1/C --drawing 3 => must say that it is without them
		bank1 0 credit reimburse bank1/C --drawing 3 --without-bills
		bank1 0 credit show bank1/C => bills kept by bank4
		auditor1 0 export --out ledger
		auditor1 0 audit ledger`)
}

func TestACancelledReimbursementStaysCancelledThoughItsBillsMove(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.script(`
		bank1 0 credit issue --file samples/cover.txt --number C --beneficiary bank3 --nominated bank4 --confirming bank2 --expiry 2037-03-31
		bank2 0 credit confirm bank1/C
		shipper1 0 bill issue --file samples/cover.txt --number B --holder bank3 --blank
		bank3 0 credit present bank1/C --bill shipper1/B --percent 50
		bank4 0 credit honour bank1/C
		bank2 0 member controls --needs-approval credit.reimburse
		bank2 3 credit reimburse bank1/C --ref pay => filed
		bank2 0 instruction cancel $(tidewater instruction list | grep -o 'bank2/[A-Z0-9]*' | head -1)
		bank1 0 credit reimburse bank1/C
		bank2 0 member controls --needs-approval none
		bank2 3 credit reimburse bank1/C --ref pay => use a new reference
		bank2 1 credit reimburse bank1/C => nothing more is owed`)
}
