package scenario

import (
	"context"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
)

func TestAFeedStopsAtABillThatANewerSeedMayOpen(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1", "bank2")
	d.script(`
		bank1    0 member key add second
		bank1    0 member seal --new-seed
		shipper1 0 bill issue --file a --number RIVALS --holder bank2 --blank
		bank1    0 feed --all --as second => cannot read
		shipper1 0 bill issue --file a --number B --holder bank1:acme --blank
		bank1    3 feed --as second --cursor place --exec cat => lacks the newest seed
		bank1    3 feed --all --as second => lacks the newest seed`)
	second := must(client.Open(d.path("second"), client.Options{}))
	defer second.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var end error
	for _, err := range second.Feed(ctx, client.Query{Member: "bank1"}) {
		end = err
	}
	d.equal("the end of a feed that is followed", ruleOf(end), client.RuleOldSeeds)
	d.equal("it has ended only with its context", ctx.Err(), nil)

	d.script(`
		bank1 0 member seeds --out seeds
		bank1 0 member seeds --add seeds --as second`)
	d.equal("the running client's feed", strings.Contains(d.lastInFeed(second, client.Query{Member: "bank1"}), "shipper1/B to bank1:acme"), true)
	d.script("bank1 0 feed --as second --cursor place --exec cat => shipper1/B to bank1:acme")

	d.loseSeeds("bank1")
	d.script(`
		bank1 3 feed => lacks the newest seed; --new-seed
		bank1 0 member seal --new-seed
		bank1 0 feed => cannot read`)
}

func TestASearchFindsNoNumberInASealedID(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1")
	d.script("shipper1 0 bill issue --file a --number B --holder bank2 --blank --even-if-unreadable")
	id := d.sealedID("shipper1", "bill", "shipper1/B")
	d.script(`
		bank2 0 search --number ` + id[len(id)-3:] + ` => 0 found; 1 more may match
		bank2 0 search --number shipper1/ => 1 found`)
}

func TestAMemberWithNoSeedsDeniesNoSealedNumber(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1")
	d.script(`
		shipper1 0 bill issue --file a --number B --holder bank1 --blank
		bank2    1 bill show shipper1/B => that bank2 can read
		bank2    1 bill show shipper1/B --stale => that bank2 can read
		bank2    1 bill history shipper1/B => that bank2 can read
		bank2    1 bill show shipper2/B => as of position`)
}

func TestACreditThatIsNamedByItsSealedIDTakesOnlyItsOwnMT700(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1")
	const mt700 = ":20:LC-1\n:31D:490101LONDON\n:32B:USD1000,\n"
	d.write("own", mt700)
	d.write("other", strings.ReplaceAll(mt700, "LC-1", "LC-2"))
	d.script("bank1 0 credit issue --file own --beneficiary shipper1")
	id := d.sealedID("bank1", "credit", "bank1/LC-1")
	d.script(strings.ReplaceAll(`
		shipper1 2 credit present $C --amount 100 --original-from other => field 20
		shipper1 0 credit present $C --amount 100 --original-from own => 10%
		bank1    2 credit honour $C --amount 100 --original-from other => field 20
		bank1    0 credit honour $C --amount 100 --original-from own`, "$C", id))
	d.loseSeeds("shipper1")
	d.script("shipper1 2 credit present " + id + " --amount 100 --original-from own --even-if-unreadable => cannot read the number")
}
