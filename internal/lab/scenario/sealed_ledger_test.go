package scenario

import (
	"strings"
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

func TestASealedLedgerTakesNothingInTheClear(t *testing.T) {
	d := newDeskOn(t, localnet.Options{Nodes: 3, Sealed: true})
	d.write("a", "coffee")
	card := must(d.AddMember("shipper9", governance.Shipper))
	must(d.Pass(d.Context(), governance.Action{Members: governance.MemberChange{Admit: []governance.Card{card}}}))
	d.script(`
		shipper9 3 bill issue --file a --number PLANTED-1 --holder bank1:PLANTED --blank => member seal
		bank1    3 bill certify shipper9/PLANTED-1 --ref c => seals its numbers
		shipper1 3 bill issue --file a --number PLANTED-2 --holder shipper9 --blank => shipper9
		shipper9 0 member seal
		shipper9 0 bill issue --file a --number PLANTED-1 --holder bank1 --blank
		bank2    0 credit issue --file a --number PLANTED-3 --beneficiary bank1 --expiry 2999-01-01
		bank1    0 credit present bank2/PLANTED-3 --bill shipper9/PLANTED-1 --percent 100
		bank2    0 credit honour bank2/PLANTED-3
		bank2    0 bill show shipper9/PLANTED-1 => to bank1, under credit bank2/PLANTED-3
		bank3    1 bill show shipper9/PLANTED-1
	`)
	d.shell("bank3", "tidewater up --clear --dir "+d.Dir+" 2>&1", 2, "stays one")
	raw := trade.Event{Op: trade.OpIssueBill, Document: "shipper2/PLANTED-4", Holder: party("bank1"), Commitment: [32]byte{1}}
	_, err := d.client("shipper2").Write(d.Context(), raw.Write())
	d.wantNotNow("a clear issue that a program has built", err, trade.RuleSealsNumbers)
	if feed := d.shell("bank3", "tidewater feed --all --json", 0, "honour"); strings.Contains(feed, "PLANTED") {
		t.Errorf("a rival reads %s", feed)
	}
}

func TestADryRunKnowsTheLimitsOfSealedBills(t *testing.T) {
	d := newSealedDesk(t, "shipper1")
	long := "bank1:" + strings.Repeat("x", sealing.MaxCustomerLength+1)
	d.write("bills", strings.ReplaceAll(`{"file": "a", "number": "A", "holder": "$LONG", "blank": true}
		{"file": "b", "number": "B", "holder": "bank1", "consignee": "$LONG"}
		{"file": "c", "number": "C", "holder": "bank1:acme", "blank": true}`, "$LONG", long))
	d.script(strings.ReplaceAll(`
		shipper1 1 bill issue --from bills --dry-run => the limit is 36; 1 would be sent, 2 refused
		shipper2 0 bill issue --from bills --dry-run => 3 would be sent
		shipper1 0 bill issue --from bills --dry-run --as '' => 3 would be sent
		shipper1 1 bill issue --file a --number A --holder $LONG --blank --dry-run => the limit is 36
		shipper2 0 bill issue --file a --number A --holder $LONG --blank --dry-run => would issue`, "$LONG", long))
}
