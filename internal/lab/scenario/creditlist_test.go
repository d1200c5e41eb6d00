package scenario

import (
	"fmt"
	"testing"
)

func TestTheListOfCreditsHasTheDrawingsThatAwait(t *testing.T) {
	d := newDesk(t)
	d.write("doc", "a document")
	d.script(`
		shipper1 0 bill issue --file doc --number A --blank --holder bank2
		bank1    0 credit issue --file doc --number LC --beneficiary shipper2 --nominated bank2 --expiry 2099-01-01
		shipper2 0 credit present bank1/LC --percent 10 --drawing 1
		shipper2 0 credit present bank1/LC --percent 10 --drawing 2
		bank2    0 credit list => 1 listed
		bank1    0 credit list --awaiting => 2 listed`)
	var kinds []any
	for page := d.json("bank2", "credit list --awaiting --limit 1", 0); len(page.Items) > 0; {
		kinds = append(kinds, page.Items[0]["kind"])
		page = d.json("bank2", fmt.Sprint("credit list --awaiting --limit 1 --after ", page.Next), 0)
	}
	d.equal("page by page", kinds, "[credit drawing drawing]")
}
