package main

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/receipt"
)

func TestEvidenceSettlesAReceiptThatTheOrderHadNoRoomFor(t *testing.T) {
	const cases = "../../receipt/testdata/cases/"
	order, err := readNamed(cases+"in-unlisted-tail.order.json", receipt.ParseOrder)
	r, unread := readNamed(cases+"at-mark-of-order.json", receipt.Parse)
	if err := errors.Join(err, unread); err != nil {
		t.Fatal(err)
	}
	trust, err := order.Installed(order.Lineage.ID())
	if err != nil {
		t.Fatal(err)
	}
	v := &verification{trust: trust}
	if _, err := v.check(r); !errors.Is(err, receipt.ErrNeedsReceipt) {
		t.Errorf("with no evidence it gives %v", err)
	}
	v.anchor = r.Anchor() // in place of a later one that has been accepted, and its proof
	if _, err := v.check(r); err != nil {
		t.Errorf("with an anchor that holds it, it gives %v", err)
	}
}
