package state

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/trade"
)

const (
	theBill  = "shipper1/B1"
	exporter = "shipper2"
)

func (l *testLeader) billVersion() uint64 {
	defer l.txn.discard()
	return must(trade.DecodeBill(theBill, l.txn.Get(trade.BillKey(theBill)))).Version
}

func present(credit, drawing string, version uint64) entry.Write {
	return trade.Present(credit, credit+drawing, trade.Presentation{Drawing: drawing, Share: 1, Bills: []trade.BillVersion{{ID: theBill, Version: version}}})
}

func honour(credit, drawing string, version uint64) entry.Write {
	return trade.Honour(credit, credit+drawing, drawing, []trade.BillVersion{{ID: theBill, Version: version}})
}

// underVersion1 has a bill in the exporter's hands, two credits in its favour, and one in that of shipper3.
func underVersion1(t *testing.T) *testLeader {
	l := &testLeader{chain: newChainOf(t, nil, governancetest.NewWith(1, 12, 4, governancetest.AtVersion1))}
	l.save("shipper1", issue(1, exporter))
	for credit, beneficiary := range map[string]string{"bank1/A": exporter, "bank2/B": exporter, "bank1/C": "shipper3"} {
		parties := trade.CreditParties{Beneficiary: trade.Party{Member: beneficiary}}
		l.save(trade.Issuer(credit), trade.IssueCredit(credit, parties, trade.CreditTerms{Commitment: trade.Commitment{1}, Expiry: never, Cap: trade.Whole}))
	}
	return l
}

// move transfers the bill, as a leader of an earlier release would.
func (l *testLeader) move(from, to string) {
	l.save(from, trade.Transfer(theBill, l.billVersion(), trade.Party{Member: to}))
}

// payOnce returns the position of the honour. The exporter has the bill again afterwards.
func (l *testLeader) payOnce(movesAround int) uint64 {
	wander := func() {
		for range movesAround {
			l.move(exporter, exporter)
		}
	}
	wander()
	l.save(exporter, present("bank1/A", "1", l.billVersion()))
	l.save("bank1", honour("bank1/A", "1", l.billVersion()))
	position := l.Size() - 1
	l.move("bank1", exporter)
	wander()
	return position
}

func TestABillThatWasPaidForUnderVersion1IsNotPaidForAgain(t *testing.T) {
	for mode := range 16 {
		raised, recalled, committed, long := mode&1 != 0, mode&2 != 0, mode&4 != 0, mode&8 != 0
		t.Run(fmt.Sprint("raised ", raised, " recalled ", recalled, " committed ", committed, " long ", long), func(t *testing.T) {
			l, moves := underVersion1(t), 0
			if l.settle(false); long {
				moves = 2*trade.PageEvents + 3
			}
			if l.payOnce(moves); raised {
				last := l.canvass(governancetest.RaiseVersion)
				l.save(last.Member, last.Write)
			}
			if committed {
				l.settle(false)
			}
			if recalled {
				l.recaller = &Recaller{Machine: l.Machine, Entries: l}
			}
			l.want(trade.RuleVersion1Fault, exporter, present("bank1/A", "2", l.billVersion()))
			l.want(trade.RuleVersion1Fault, exporter, present("bank2/B", "1", l.billVersion()))

			l.save(exporter, present("bank2/B", "1", l.billVersion())) // by a leader of an earlier release
			l.want(trade.RuleVersion1Fault, "bank2", honour("bank2/B", "1", l.billVersion()))
			l.want("", exporter, trade.Withdraw("bank2/B", "back", "1", []trade.BillVersion{{ID: theBill, Version: l.billVersion()}}))

			l.move(exporter, "shipper3") // sold on
			l.want("", "shipper3", present("bank1/C", "1", l.billVersion()))
			l.want("", "bank1", honour("bank1/C", "1", l.billVersion()))
		})
	}
}

func TestAPaymentInTheSameRequestCounts(t *testing.T) {
	l := underVersion1(t)
	parties := trade.CreditParties{Beneficiary: trade.Party{Member: "bank1"}}
	l.save("bank1", trade.IssueCredit("bank1/D", parties, trade.CreditTerms{Commitment: trade.Commitment{1}, Expiry: never, Cap: trade.Whole}))
	l.move(exporter, "bank1")
	l.save("bank1", present("bank1/D", "1", 2))
	l.want(trade.RuleVersion1Fault, "bank1", trade.Honour("bank1/D", "honour", "1", []trade.BillVersion{{ID: theBill, Version: 3}}), present("bank1/D", "2", 4))
}

func TestALeaderThatCannotReadABillsPastDoesNotGuess(t *testing.T) {
	l := underVersion1(t)
	paidAt := l.payOnce(0)
	last := l.canvass(governancetest.RaiseVersion)
	l.save(last.Member, last.Write)
	l.move(exporter, "shipper3")
	l.settle(false)
	l.recaller = &Recaller{Machine: l.Machine, Entries: l}
	l.holes = []governance.Span{{First: paidAt, End: paidAt + 1}}
	l.want("busy", "shipper3", present("bank1/C", "1", l.billVersion()))
	l.holes = []governance.Span{{First: l.Size() - 2, End: l.Size()}} // after the rise
	l.want("", "shipper3", present("bank1/C", "1", l.billVersion()))
}

func TestUnderVersion1NoBillIsTakenFromItsOwner(t *testing.T) {
	l := underVersion1(t)
	l.save(exporter, trade.Endorse(theBill, 1, trade.Endorsement{Endorsee: trade.Party{Member: "bank1"}}))
	l.want(trade.RuleVersion1Fault, exporter, trade.Surrender(theBill, 2, true))
	l.move(exporter, "bank1")
	l.want("", "bank1", trade.Surrender(theBill, 3, true))
	l.save("shipper1", trade.AcceptSurrender(theBill, 4, "bank1"))
	again := func(holder string) entry.Write {
		return trade.IssueBill(theBill, 5, trade.BillTerms{Commitment: trade.Commitment{2}, Holder: trade.Party{Member: holder}})
	}
	l.want(trade.RuleVersion1Fault, "shipper1", again("bank2"))
	l.want("", "shipper1", again("bank1"))
}

func TestALongPastIsReadOverSeveralTurns(t *testing.T) {
	const moves = 300
	l := underVersion1(t)
	l.payOnce(moves)
	last := l.canvass(governancetest.RaiseVersion)
	l.save(last.Member, last.Write)
	l.settle(false)
	l.recaller, l.entryTime = &Recaller{Machine: l.Machine, Entries: l}, time.Millisecond
	writes := []entry.Write{present("bank1/A", "2", l.billVersion()), trade.AppendRecord("key", "later", nil, false)}
	for {
		began := l.worked
		outcomes := l.judge(exporter, writes...)
		if took := l.worked - began; took > MaxTurnWork || took != l.recall || l.worked > 3*moves*l.entryTime {
			t.Fatalf("a turn took %v, of which %v were counted ahead, and all together %v", took, l.recall, l.worked)
		}
		if outcomes[0].Denial != CutShort {
			break
		}
		if outcomes[1].Denial != CutShort {
			t.Fatal("a later write has passed the one that was cut short")
		}
	}
	began := l.worked
	if l.want(trade.RuleVersion1Fault, exporter, writes[0]); l.worked != began {
		t.Error("the past is read again")
	}
}

func TestWhatWasNotRecalledIsReadOnlyUntilTheTurnEnds(t *testing.T) {
	l := underVersion1(t)
	l.payOnce(300)
	l.entryTime = time.Millisecond
	if o := l.judge(exporter, present("bank1/A", "2", l.billVersion()))[0]; o.Denial != CutShort || l.worked > MaxTurnWork {
		t.Errorf("after %v it gave %+v", l.worked, o.Denial)
	}
}
