package scenario

import (
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/trade"
)

// An MT700 that amends a credit has its number too, so it passes for that of the issue.
func TestARestatedCreditIsNotPaidTwice(t *testing.T) {
	d := newDesk(t)
	d.write("doubled", strings.ReplaceAll(d.read("samples/mt700.txt"), "148230,", "296460,"))
	d.script(swiftShorthand.Replace(`
		bank1    0 $ISSUE samples/mt700.txt
		bank1    0 credit amend $C --file doubled $FROM
		shipper2 0 credit accept $C`))
	known.Bug(t, "restated-mt700-passes-for-original", func() error {
		const id = "bank1/LC-2027-0042"
		d.script("shipper2 0 credit present " + id + " --drawing ALL --amount 296460 --original-from doubled")
		page, err := d.client("bank1").Drawings(t.Context(), client.Read{}, id, "", 0)
		if err == nil && page.Drawings[0].Share == trade.Whole {
			return known.Symptom("a drawing of the whole new amount counts as half of it, so the cap has room for a second")
		}
		return err
	})
}
