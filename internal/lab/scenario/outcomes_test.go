package scenario

import (
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

func TestWhatIsToldOfAWriteStands(t *testing.T) {
	t.Parallel()
	shared := newDesk(t)
	for _, story := range []struct {
		name string
		tell func(*desk)
	}{
		{"an ended draft stays refused", (*desk).endedDraft},
		{"a draft says that its drawing is late", (*desk).lateDraft},
		{"a preview refuses only what the write does", (*desk).previewedRefusals},
		{"a filed bill is not called refused", (*desk).filedRival},
		{"a dossier that cannot be written certifies nothing", (*desk).unwritableDossier},
		{"a successor's repeat draws once", (*desk).successorsRepeat},
	} {
		t.Run(story.name, func(t *testing.T) {
			d := *shared
			d.T = t
			story.tell(&d)
		})
	}
}

func (d *desk) endedDraft() {
	d.script(`
		shipper1 0 bill issue --file samples/cover.txt --number D --holder bank1 --blank
		bank1 0 member key add clerk
		bank1 0 member key add officer
		bank1 0 member key add checker
		bank1 0 member controls --needs-approval bill.transfer,credit.present`)
	id := d.file("bill transfer shipper1/D --to bank2 --as clerk").Instruction
	d.script(strings.ReplaceAll(`
		bank1 0 instruction approve ID --prepare ended.json --key 3
		bank1 0 draft sign ended.json --as officer
		bank1 0 instruction cancel ID --as officer
		bank1 1 draft submit ended.json
		bank1 0 instruction renew ID --as clerk
		bank1 0 instruction approve ID --prepare slower.json --key 3
		bank1 0 draft sign slower.json --as officer
		bank1 0 instruction approve ID --as checker
		bank1 1 draft submit ended.json => not by an approval of version 1
		bank1 0 draft submit slower.json => approved by key 4`, "ID", id))
}

func (d *desk) lateDraft() {
	issuer := d.client("bank2")
	for life := 500 * time.Millisecond; ; life *= 2 { // until the machine is quick enough to issue it in time
		expiry := time.Now().Add(life)
		_, err := issuer.Do(d.Context(), client.Action{Event: trade.Event{
			Op: trade.OpIssueCredit, Document: "OLD", Commitment: trade.Commitment{1}, CreditParties: trade.CreditParties{Beneficiary: party("bank1")}, Cap: trade.Whole, Expiry: entry.TimeOf(expiry),
		}})
		if err == nil {
			time.Sleep(time.Until(expiry))
			break
		} else if time.Now().Before(expiry) {
			d.Fatal(err)
		}
	}
	id := d.file("credit present bank2/OLD --percent 10 --as clerk").Instruction
	d.script(`
		bank1 0 instruction approve --prepare late.json --key 3 ` + id + `
		bank1 0 draft sign late.json --as officer
		bank1 0 draft submit late.json => presented late`)
}

func (d *desk) previewedRefusals() {
	d.script(`
		shipper1 0 bill issue --file samples/cover.txt --number P --holder bank3 --blank
		bank2 0 credit issue --file samples/credit.txt --number P --beneficiary bank3 --expiry 2037-01-01
		bank3 0 bill pledge shipper1/P
		bank3 0 credit present bank2/P --percent 10
		bank3 0 credit withdraw bank2/P`)
	c := d.client("bank3")
	for want, e := range map[client.Result]trade.Event{
		client.NotNow:    {Op: trade.OpPresent, Document: "bank2/P", Ref: "pledged", Share: 1000, Bills: []trade.BillVersion{{ID: "shipper1/P"}}},
		client.WrongCall: {Op: trade.OpWithdraw, Document: "bank2/P", Ref: "again"},
	} {
		_, foretold := c.Preview(d.Context(), client.Action{Event: e})
		_, err := c.Do(d.Context(), client.Action{Event: e})
		d.equal("the preview and the write", []client.Result{client.ResultOf(foretold), client.ResultOf(err)}, []client.Result{want, want})
	}
}

func (d *desk) filedRival() {
	line := func(bank string) string {
		return strings.ReplaceAll(`{"document": {"for": "BANK"}, "number": "A1", "holder": "BANK", "consignee": "BANK"}`+"\n", "BANK", bank)
	}
	d.write("day.jsonl", line("bank1"))
	d.script(`
		shipper2 0 member key add second
		shipper2 0 member controls --needs-approval bill.issue
		shipper2 3 bill issue --from day.jsonl`)
	id := d.waiting(d.client("shipper2"), "shipper2")[0]
	d.write("day.jsonl", line("bank1")+line("bank2"))
	d.shell("shipper2", "tidewater bill issue --from day.jsonl | grep '^line 1 '", 0, "not now", id)
}

// Nobody can make a file in /proc, not even the superuser.
func (d *desk) unwritableDossier() {
	d.script(`
		shipper1 0 bill issue --file samples/cover.txt --number U --holder bank3 --blank --receipt u.json
		bank3 2 bill dossier --file samples/cover.txt --proof u.json --ref nonce --out /proc/dossier.json
		bank3 0 bill certify shipper1/U --ref nonce => Saved`)
}

func (d *desk) successorsRepeat() {
	d.script(`
		bank4 0 credit issue --file samples/credit.txt --number S --beneficiary bank5 --expiry 2037-01-01
		bank4 0 credit issue --file samples/credit.txt --number T --beneficiary bank5 --expiry 2037-01-01
		bank5 0 credit present bank4/S --percent 40 --ref invoice-17`)
	d.remove("--remove bank5 --successor bank5=bank3")
	d.script(`
		bank3 1 credit present bank4/S --percent 40 --ref invoice-17 --in-name-of bank5 => is saved already
		bank3 0 credit present bank4/T --percent 40 --ref invoice-17 --in-name-of bank5 => Saved
		bank3 0 credit present bank4/S --percent 40 --ref invoice-18 --in-name-of bank5 => Saved
		bank3 0 credit present bank4/S --percent 40 --ref invoice-18 --in-name-of bank5 => Already saved`)
	d.remove("--successor bank5=bank2")
	d.script(`bank2 1 credit present bank4/S --percent 10 --ref invoice-18 --in-name-of bank5 => is saved already`)
}
