package client_test

import (
	"reflect"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/client/internal/book"
	"tidewater.example/tidewater/trade"
)

func TestTheBookFindsNamesForEveryClientOfItsProfile(t *testing.T) {
	t.Parallel()
	r := startRig(t)
	ctx, first, second := t.Context(), r.searching("bank1"), r.searching("bank1")
	name := book.Name{Kind: trade.KindBill, ID: "shipper1/~sabc", Number: "shipper1/A", Key: []byte("key")}
	r.check(client.KeepNames(first, ctx, first.Order(), name))
	if got := must(client.NamesByID(second, ctx, trade.KindBill, name.ID, "shipper1/~sother")); !reflect.DeepEqual(got, map[string]book.Name{name.ID: name}) {
		t.Errorf("by id: %v", got)
	}
	issued := r.issueTo(r.open("shipper1"), "B", "bank1")
	for number, want := range map[string][]book.Name{"shipper1/A": {name}, "shipper1/B": {{Kind: trade.KindBill, ID: "shipper1/B", Number: "shipper1/B"}}, "shipper1/C": nil} {
		if got := must(client.NamesByNumber(second, ctx, trade.KindBill, number, issued.Position)); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: %v", number, got)
		}
	}
}
