package main

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/receipt"
)

func TestBesideAVoidAnchorOnlyAVoidReceiptGetsAVerdict(t *testing.T) {
	const cases = "../../receipt/testdata/cases/"
	order, err := readNamed(cases+"after-recovery.order.json", receipt.ParseOrder)
	if err != nil {
		t.Fatal(err)
	}
	trust, err := order.Installed(order.Lineage.ID())
	v, unread := newVerification(&trusted{trust: trust}, cases+"recovered-with-void-anchor.anchor.json", "")
	if err := errors.Join(err, unread); err != nil {
		t.Fatal(err)
	}
	judge := func(name string) verdict {
		r, err := readNamed(cases+name, receipt.Parse)
		return v.verdict(name, r, err)
	}
	if got := judge("past-base.json"); !got.Void || got.unjudged != nil {
		t.Errorf("a void receipt gets %+v", got)
	}
	if got := judge("after-recovery.json"); got.Valid || got.Void || got.unjudged == nil || exitStatus(got.unjudged) != exitWrongCall {
		t.Errorf("a true receipt gets %+v", got)
	}
}
