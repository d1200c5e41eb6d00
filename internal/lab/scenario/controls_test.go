package scenario

import (
	"encoding/json"
	"sync"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// file runs a write that needs approval, and returns the id of its instruction and the command that repeats it.
func (d *desk) file(arguments string) (filed struct{ Instruction, Repeat string }) {
	d.Helper()
	must(0, json.Unmarshal([]byte(d.shell("bank1", "tidewater --json "+arguments, 3, "awaiting-approval", "tidewater instruction approve")), &filed))
	return filed
}

func TestDualControl(t *testing.T) {
	d := newDesk(t)
	d.script(`
		shipper1 0 bill issue --file samples/cover.txt --number B --holder bank1 --blank
		bank1 0 member key add clerk
		bank1 0 member key limit 2 --writes bill,credit.issue
		bank1 2 member controls --needs-approval bill.tranfser => is no event
		bank1 0 member controls --needs-approval bill.transfer,credit.issue
		bank1 2 member controls --needs-approval none --as clerk => governance key
		bank1 2 member key limit 2 --writes all --as clerk => governance key
		bank1 0 member key add checker => member key limit 3
		bank1 3 bill pledge shipper1/B --as checker => may not write bill.pledge
		bank1 0 member key limit 3 --approves all
		bank1 3 record put k v --as clerk => may not write record.put`)

	// A request that mixes events is judged write by write.
	clerk := must(client.Open(d.path("clerk"), client.Options{}))
	var answers [3]error
	var all sync.WaitGroup
	all.Add(len(answers))
	clerk.Submit(t.Context(), []entry.Write{
		trade.Transfer("shipper1/B", 1, party("bank3")), trade.NoteBill("shipper1/B", "n", trade.Commitment{1}), trade.AppendRecord("k", "r", nil, false),
	}, func(i int, _ *client.Saved, err error) { answers[i] = err; all.Done() })
	all.Wait()
	d.equal("the batch", []any{client.ResultOf(answers[0]), answers[1], client.ResultOf(answers[2]), clerk.Close()}, []any{client.NotNow, nil, client.NotNow, nil})

	transfer := d.file("bill transfer shipper1/B --to bank2 --as clerk --receipt clerk.json")
	d.script(`
		bank1 0 instruction list => ` + transfer.Instruction + `; transfer bill shipper1/B to bank2
		bank1 1 instruction approve --as clerk ` + transfer.Instruction + ` => another key must approve
		bank2 1 instruction approve ` + transfer.Instruction + ` => only the keys of bank1
		bank1 0 instruction approve --as checker ` + transfer.Instruction + ` => filed by key 2, approved by key 3
		bank1 0 instruction approve ` + transfer.Instruction + ` => Already saved; approved by key 3
		bank1 0 instruction show ` + transfer.Instruction + ` => approved by key 3`)
	d.shell("bank1", transfer.Repeat, 0, `"duplicate":true`)

	credit := d.file("credit issue --file samples/credit.txt --number L --beneficiary shipper2 --expiry 2037-01-01")
	d.script(`
		bank1 0 verify clerk.json => filed by key 2, approved by key 3
		bank1 0 member key limit 1 --writes credit --approves credit
		bank1 0 member key rotate
		bank1 0 member controls => 4 (this profile's)  credit
		bank1 1 instruction approve ` + credit.Instruction + ` => has been revoked
		bank1 0 instruction list => can no longer be approved; key 1 has been revoked; 1 listed
		bank1 0 instruction show ` + credit.Instruction + ` => can no longer be approved`)
	d.shell("bank1", credit.Repeat, 3, "awaiting-approval", "can no longer be approved", "tidewater instruction renew "+credit.Instruction)
	const listsRevoked = `tidewater instruction list --json | grep -c '"filer_revoked":true'`
	d.shell("bank1", listsRevoked, 0, "1")
	d.shell("bank1", "tidewater instruction renew "+credit.Instruction, 0)
	d.shell("bank1", listsRevoked, 1, "0")
	d.shell("bank1", credit.Repeat, 3, "tidewater instruction approve")
	d.script(`
		bank1 1 instruction approve --as checker --file samples/cover.txt ` + credit.Instruction + ` => does not commit to this document
		bank1 0 instruction approve --as checker --file samples/credit.txt --receipt credit.json ` + credit.Instruction + `
		bank1 0 verify credit.json --file samples/credit.txt => filed by key 4, approved by key 3
		bank1 0 instruction list => 0 listed
		bank2 0 bill transfer shipper1/B --to bank5
		bank5 0 member key add second
		bank5 0 member controls --needs-approval all`)

	// A member that has left can still pass on what it holds, and still needs two keys for that.
	d.remove("--remove bank5")
	last := d.file("bill transfer shipper1/B --to bank2 --as second")
	d.script(`
		bank5 3 instruction show ` + credit.Instruction + ` => has left
		bank5 0 instruction list => ` + last.Instruction + `
		bank5 2 instruction approve --as second --prepare d.json --key 2 ` + last.Instruction + ` => the one that filed
		bank5 0 instruction approve --as second --prepare d.json --key 1 ` + last.Instruction + ` => transfer bill shipper1/B to bank2; not signed
		bank5 1 draft sign d.json --as second => and this is key
		bank5 0 draft sign d.json
		bank5 0 draft submit d.json --as second => approved by key 1
		bank5 0 instruction history ` + last.Instruction + ` => 2 of 2 events
		auditor1 0 export --out ledger
		auditor1 0 audit ledger`)
}
