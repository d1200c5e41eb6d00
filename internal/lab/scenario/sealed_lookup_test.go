package scenario

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

// issueTwin has shipper1 give bank1 a sealed bill, without looking whether the number is in use.
func (d *desk) issueTwin(number string) (sealedID string) {
	keyring := d.keyring("shipper1")
	twin, label, _ := keyring.Issue(trade.KindBill, "shipper1/"+number, keyring.Newest("shipper1").NumberKey)
	issue := trade.Event{Op: trade.OpIssueBill, Document: twin.ID, Label: label, Holder: party("bank1")}
	issue.Envelope = must(keyring.Envelope("shipper1", &issue, []sealing.Grant{{Document: twin, ReadingKey: d.keyring("bank1").Newest("bank1").ReadingKey}}))
	must(d.client("shipper1").Write(d.Context(), issue.Write()))
	return twin.ID
}

func ruleOf(err error) string {
	if e, ok := errors.AsType[*client.Error](err); ok {
		return e.Rule
	}
	return fmt.Sprint(err)
}

// bank1 has never met the clear bill, so it can learn of that only by giving a node the sealed one's number.
func TestOnlyItsOwnNodeIsAskedForASealedNumber(t *testing.T) {
	d := newSealedDesk(t)
	d.script("shipper1 0 bill issue --file a --number B --holder bank3 --blank")
	d.seal("shipper1", "bank1")
	twin, bank := d.issueTwin("B"), d.client("bank1")
	_, err := bank.Pledge(t.Context(), twin)
	d.equal("the answer while its node is up", ruleOf(err), client.RuleTwin)

	for _, node := range must(bank.Roster(t.Context(), client.Read{})).NodesOf("bank1") {
		must(0, d.Kill(node.Name))
	}
	if _, err := settleSealed(t.Context(), bank, client.Action{Event: trade.Event{Op: trade.OpPledge, Document: twin}}); err != nil {
		t.Errorf("a rival's node has been asked: %v", err)
	}
}

func TestAWriteFindsANewBillWithoutFillingTheBook(t *testing.T) {
	d := newSealedDesk(t)
	d.script(`
		shipper1 0 bill issue --file a --number TWIN --holder bank1 --blank`)
	d.seal("shipper1", "shipper2", "bank1", "bank2")
	d.script(`
		shipper1 0 bill issue --file a --number CLEAR-PAST --holder bank1 --blank
		shipper2 0 bill issue --file a --number ISSUED --holder bank1 --blank
		shipper2 0 bill issue --file a --number PASSED --holder bank2 --blank
		bank2    0 bill transfer shipper2/PASSED --to bank1`)
	d.issueTwin("TWIN")
	bank := d.client("bank1")
	transfer := func(id string) {
		d.equal("the event", must(bank.Transfer(t.Context(), id, party("bank2:acme"))).Event.Describe(), "transfer bill "+id+" to bank2:acme")
	}
	isFilled := func() bool { return d.holds(filepath.Join(d.Profile("bank1"), "book"), "shipper1/TWIN") }
	transfer("shipper2/PASSED")
	transfer("shipper2/ISSUED")
	d.equal("the book has been filled", isFilled(), false)

	// An issuer with a clear past may have made a twin. The skims have opened only the sealed one.
	_, err := bank.Transfer(t.Context(), "shipper1/TWIN", party("bank2"))
	d.equal("the answer for a number with twins", ruleOf(err), client.RuleTwin)
	d.equal("that has filled the book", isFilled(), true)
	transfer("shipper1/CLEAR-PAST")
}

// An issuer's feed may take minutes to read, and its issues must not wait for that.
func TestAnIssuerThatHasJustSealedNeedsNoBook(t *testing.T) {
	d := newSealedDesk(t)
	const issue = "credit issue --beneficiary bank2 --expiry 2999-01-01"
	d.script("bank1 0 " + issue + " --file a --number OLD")
	d.seal("bank1", "bank2")
	isFilled := func() bool { return d.holds(filepath.Join(d.Profile("bank1"), "book"), "bank1/OLD") }
	d.script("bank1 0 " + issue + " --file b --number NEW")
	d.script("bank1 1 " + issue + " --file b --number OLD")
	d.equal("the book has been filled", isFilled(), false)

	for _, node := range must(d.client("bank1").Roster(t.Context(), client.Read{})).NodesOf("bank1") {
		must(0, d.Kill(node.Name))
	}
	d.script("bank1 1 " + issue + " --file c --number OLD")
	d.equal("the book has been filled without its own node", isFilled(), true)
	d.equal("the new credit is sealed", trade.IsSealed(d.sealedID("bank2", "credit", "bank1/NEW")), true)
}

func TestAClientThatHasSoughtANumberLearnsOfLaterGrantsUnasked(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1", "bank2")
	d.script("shipper1 0 bill issue --file a --number FIRST --holder bank1 --blank")
	must(d.client("bank1").Transfer(t.Context(), "shipper1/FIRST", party("bank2")))
	d.script(`
		shipper1 0 bill issue --file a --number PASSED --holder bank2 --blank
		bank2    0 bill transfer shipper1/PASSED --to bank1:searchable`)
	// A journal of SQLite's comes and goes beside the book, so only that file is read.
	holds := func(text string) bool {
		return d.holds(must(filepath.Glob(filepath.Join(d.Profile("bank1"), "book", "*.sqlite")))[0], text)
	}
	for began := time.Now(); !holds("shipper1/PASSED"); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the name has not been stored")
		}
	}
	d.script("bank1 0 bill transfer shipper1/PASSED --to bank2")
	d.equal("a state has been worked out", holds("searchable"), false)
}
