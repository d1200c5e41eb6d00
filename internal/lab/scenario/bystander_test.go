package scenario

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

func TestAFeedHasEveryEventOfABillThatItsMemberHoldsOrOwns(t *testing.T) {
	for _, version := range []int{2, 3} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			testFeedsOfBystanders(&desk{T: t, Network: localnettest.Start(t, localnet.Options{Nodes: 3, Apply: version}), folder: t.TempDir()})
		})
	}
}

func TestALeaverGetsTheReceiptsOfItsFeedFromBeforeVersion3(t *testing.T) {
	d := &desk{T: t, Network: localnettest.Start(t, localnet.Options{Nodes: 3, Apply: 2}), folder: t.TempDir()}
	d.write("doc", "a document")
	d.script("shipper1 0 bill issue --file doc --number A --holder bank1 --endorsee bank5")
	moved := must(d.client("bank1").Transfer(d.Context(), "shipper1/A", party("shipper2")))
	d.remove("--remove bank5")
	d.script(fmt.Sprint("bank5 0 receipt ", moved.Position, " --receipt moved.json"))
}

func testFeedsOfBystanders(d *desk) {
	d.write("doc", "a document")
	d.script(`
		shipper1 0 bill issue --file doc --number A --holder bank1 --endorsee bank5
		bank3    0 bill certify shipper1/A
		insurer1 0 bill note shipper1/A --file doc
		bank1    0 bill transfer shipper1/A --to shipper2
		bank2    0 credit issue --file doc --number LC --beneficiary shipper2 --expiry 2099-01-01
		shipper2 0 credit present bank2/LC --bill shipper1/A --percent 100
		bank2    0 credit honour bank2/LC
		bank2    0 bill pledge shipper1/A`)
	for member, want := range map[string]string{
		"bank1": "issue certify note transfer",
		"bank5": "issue certify note transfer present honour pledge",
		"bank4": "",
	} {
		var got []string
		events, _ := d.json(member, "feed", 0).Events.([]any)
		for _, event := range events {
			got = append(got, event.(map[string]any)["event"].(string))
		}
		d.equal("the feed of "+member, strings.Join(got, " "), want)
	}
}
