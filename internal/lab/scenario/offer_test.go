package scenario

import (
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

func TestOffersAndPaper(t *testing.T) {
	d := newDesk(t)
	d.script(`
		shipper1 0 bill issue --file samples/cover.txt --number B --holder bank1 --blank --receipt issue.json
		bank2 1 bill take shipper1/B => not on offer
		bank1 2 bill offer shipper1/B --to bank2 --lapses-after 0s => from 1ms
		bank1 0 bill offer shipper1/B --to bank2 => for 1 day
		bank3 0 bill show shipper1/B => Holder   bank1; Offered  to bank2 until
		bank3 0 bill certify shipper1/B => held by bank1; offered to bank2
		bank1 3 bill transfer shipper1/B --to bank3 => locked while it is on offer
		bank3 1 bill take shipper1/B => not offered to bank3
		bank2 0 bill take shipper1/B => passes to bank2
		bank2 0 bill take shipper1/B --version 2 => Already saved
		bank2 0 bill offer shipper1/B --to bank3 --against-payment --lapses-after 1ms
		shipper1 0 bill issue --file samples/cover.txt --number TITLED --holder bank1 --endorsee bank1
		bank1 0 bill offer shipper1/TITLED --to bank4 --possession-only --lapses-after 1ms`)
	time.Sleep(50 * time.Millisecond)
	d.script(`
		bank3 0 record put clock moves
		bank3 0 bill list --awaiting => the offer has lapsed
		bank3 3 bill take shipper1/B => the offer has lapsed; Do not wait
		bank2 3 bill paid shipper1/B => the offer has lapsed; Do not wait
		bank3 3 bill unwind shipper1/B => the offer has lapsed; Do not wait
		bank4 3 bill take shipper1/TITLED => the offer has lapsed; Do not wait
		bank2 0 bill surrender shipper1/B --for paper => for a switch to paper
		bank3 0 bill list --awaiting => 0 listed
		shipper1 0 bill list --awaiting => surrendered-for-paper
		shipper1 0 bill accept shipper1/B
		bank2 1 bill show --file samples/cover.txt --proof issue.json => is on-paper
		shipper1 1 bill issue --file samples/credit.txt --number B --holder bank2 --blank --version 6 => only once its bill is void`)
}

func TestNeitherSideLeavesATitleBehindUnasked(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.script(`
		shipper1 0 bill issue --file samples/bill.json --holder bank1 --endorsee bank1
		bank1 2 bill offer shipper1/TWL-2027-000117 --to bank2 --against-payment => without the title; --endorse
		bank1 2 bill offer shipper1/TWL-2027-000117 --to bank2 --version 1 => without the title
		bank1 2 bill offer shipper1/TWL-2027-000117 --to bank2 --possession-only --endorse => either endorses
		bank1 0 bill offer shipper1/TWL-2027-000117 --to bank2 --possession-only
		bank1 0 bill offer shipper1/TWL-2027-000117 --to bank2 --version 1 => Already saved
		bank2 2 bill take shipper1/TWL-2027-000117 => without the title; decline
		bank2 0 bill take shipper1/TWL-2027-000117 --possession-only
		bank2 2 bill offer shipper1/TWL-2027-000117 --to bank3 => to the order of bank1
		bank2 0 bill offer shipper1/TWL-2027-000117 --to bank1
		bank1 0 bill take shipper1/TWL-2027-000117
		bank1 0 bill offer shipper1/TWL-2027-000117 --to bank2 --endorse
		bank2 0 bill take shipper1/TWL-2027-000117`)
	holder := d.client("bank2")
	_, err := holder.Endorse(t.Context(), "shipper1/TWL-2027-000117", trade.Endorsement{})
	d.equal("an endorsement that names nobody", client.ResultOf(err), client.Refused)
	must(holder.Endorse(t.Context(), "shipper1/TWL-2027-000117", trade.Endorsement{}, client.InBlank()))
}

func TestAStaleReadGivesNoGoodTitle(t *testing.T) {
	t.Parallel()
	newDesk(t).script(`
		shipper1 0 bill issue --file samples/bill.json --holder bank1 --blank --receipt issue.json
		bank3 0 bill show --file samples/bill.json --proof issue.json => Good title
		bank3 3 bill show --file samples/bill.json --proof issue.json --stale => a stale one`)
}
