package scenario

import (
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/member/founding"
)

func TestWhoeverLacksTheSaltOfAVoidDocumentMustNameTheVersion(t *testing.T) {
	d := newDesk(t)
	d.write("doc", "the void document")
	for _, carrier := range []string{"shipper1", "shipper3"} {
		d.script(carrier + " 0 bill issue --file doc --number A --blank --holder bank1\n" +
			"bank1 0 bill surrender " + carrier + "/A --for amendment\n" +
			carrier + " 0 bill accept " + carrier + "/A")
	}
	change := governance.MemberChange{Remove: []string{"shipper3"}, Succeed: []governance.Succession{{Leaver: "shipper3", Successor: "shipper2"}}}
	d.equal("the vote", d.AwaitApplied(t.Context(), must(d.Pass(t.Context(), governance.Action{Members: change}))), nil)
	d.script(`
		shipper2 2 bill issue --in-name-of shipper3 --file doc --number A --blank --holder bank1 => may be the void document; name version 3
		bank1    0 bill show shipper3/A => void
		shipper2 0 bill issue --in-name-of shipper3 --file doc --number A --blank --holder bank1 --version 3
		shipper2 0 bill issue --in-name-of shipper3 --file doc --number A --blank --holder bank1`)

	// New keys come with a new secret, unless the old one was at hand.
	d.script("bank1 0 member create fresh --name shipper1 --class shipper")
	card := must(founding.ReadCard(d.path("fresh"))).Member
	rekey := governance.Action{Members: governance.MemberChange{Rekey: []governance.Card{*card}}}
	d.equal("the vote", d.AwaitApplied(t.Context(), must(d.Pass(t.Context(), rekey))), nil)
	d.script(`
		bank1 0 found install ` + d.Profile("bank1") + `/genesis.json --as fresh
		bank1 0 member key adopt --as fresh
		bank1 2 bill issue --as fresh --file doc --number A --blank --holder bank1 => may be the void document`)
}
