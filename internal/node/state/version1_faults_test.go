package state

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/trade"
)

func (l *testLeader) enact(action governance.Action) {
	last := l.canvass(action)
	l.save(last.Member, last.Write)
}

func TestARefusalUnderVersion1BindsAsALaterOneDoes(t *testing.T) {
	const credit = "bank1/N"
	l := underVersion1(t)
	parties := trade.CreditParties{Beneficiary: trade.Party{Member: exporter}, Nominated: "bank2"}
	l.save("bank1", trade.IssueCredit(credit, parties, trade.CreditTerms{Commitment: trade.Commitment{1}, Expiry: never, Cap: trade.Whole}))
	for _, drawing := range []string{"1", "2"} {
		l.save(exporter, trade.Present(credit, drawing, trade.Presentation{Drawing: drawing, Share: 1}))
	}
	l.save("bank2", trade.Refuse(credit, "own", "2", trade.Commitment{}))
	l.save("bank1", trade.Refuse(credit, "first", "1", trade.Commitment{}))
	l.enact(governancetest.RaiseVersion)
	l.want(trade.RuleVersion1Fault, "bank2", trade.Honour(credit, "pay", "1", nil))
	l.want(trade.RuleVersion1Fault, "bank2", trade.Refuse(credit, "too", "1", trade.Commitment{}))
	l.want("", "bank2", trade.Honour(credit, "waive", "2", nil))
	l.want("", "bank1", trade.Honour(credit, "waive", "1", nil))
}

func TestABillThatWasSurrenderedWithoutItsTitleStaysItsOwners(t *testing.T) {
	for _, right := range [][2]string{{"bank1", ""}, {exporter, "bank1"}} {
		l := underVersion1(t)
		l.save(exporter, trade.Endorse(theBill, 1, trade.Endorsement{Endorsee: trade.Party{Member: "bank1"}}))
		l.save(exporter, trade.Surrender(theBill, 2, true)) // by a leader of an earlier release
		l.save("shipper1", trade.AcceptSurrender(theBill, 3, exporter))
		l.enact(governancetest.RaiseVersion)
		again := func(holder, endorsee string) entry.Write {
			return trade.IssueBill(theBill, 4, trade.BillTerms{Commitment: trade.Commitment{2}, Holder: trade.Party{Member: holder}, Endorsee: trade.Party{Member: endorsee}})
		}
		l.want(trade.RuleVersion1Fault, "shipper1", again("bank2", ""))
		l.want(trade.RuleVersion1Fault, "shipper1", again(exporter, ""))
		l.want("", "shipper1", again(right[0], right[1]))
	}
}

func TestAPaymentOfVersion1InAnAcceptedLoss(t *testing.T) {
	l := underVersion1(t)
	paidAt := l.payOnce(0)
	l.enact(governancetest.RaiseVersion)
	l.holes = []governance.Span{{First: paidAt, End: paidAt + 1}}
	l.enact(governance.Action{Lost: l.holes})
	known.Bug(t, "version-1-payment-lost", func() error {
		if l.judge(exporter, present("bank2/B", "1", l.billVersion()))[0].IsNew() {
			return errors.New("a bill that has been paid for is presented again")
		}
		return nil
	})
}
