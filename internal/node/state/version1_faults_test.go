package state

import (
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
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

// The bill is issued, moves, is presented, is paid for or withdrawn, and moves again. Any of those five entries may be lost.
func TestAPaymentOfVersion1InAnAcceptedLoss(t *testing.T) {
	const changes = 5
	for mode := range 2 << changes {
		l, paid := underVersion1(t), mode>>changes == 1
		issuedAt, first := must(trade.DecodeBill(theBill, l.txn.Get(trade.BillKey(theBill)))).IssuedAt, l.Size()
		l.txn.discard()
		l.move(exporter, exporter)
		l.save(exporter, present("bank1/A", "1", l.billVersion()))
		if paid {
			l.save("bank1", honour("bank1/A", "1", l.billVersion()))
			l.move("bank1", exporter)
		} else {
			l.save(exporter, trade.Withdraw("bank1/A", "back", "1", []trade.BillVersion{{ID: theBill, Version: l.billVersion()}}))
			l.move(exporter, exporter)
		}
		l.enact(governancetest.RaiseVersion)
		lost := func(change int) bool { return mode>>change&1 == 1 }
		for change, position := range [changes]uint64{issuedAt, first, first + 1, first + 2, first + 3} {
			if lost(change) {
				l.holes = append(l.holes, governance.Span{First: position, End: position + 1})
			}
		}
		if l.holes != nil {
			l.enact(governance.Action{Lost: l.holes})
		}
		l.settle(false)
		couldHideOne := lost(1) && lost(2) || lost(2) && lost(3)
		for _, l.recaller = range []*Recaller{nil, {Machine: l.Machine, Entries: l}} {
			size := l.Size()
			o := l.judge(exporter, present("bank2/B", "1", l.billVersion()))[0]
			if held := o.Denial != nil && o.Denial.Rule == trade.RuleVersion1Fault; held == o.IsNew() || held != (paid || couldHideOne) {
				t.Fatalf("paid for: %v; lost: %05b; a new presentation gives %+v (%v)", paid, mode&(1<<changes-1), o, o.Denial)
			}
			l.Rollback(size)
			l.cut(size)
		}
	}
}
