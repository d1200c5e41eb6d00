package state

import (
	"fmt"
	"slices"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

const declined = "not now " + trade.RuleVersion1Fault

func TestATrialSavesNoWriteThatTheLeaderWouldDecline(t *testing.T) {
	l := underVersion1(t)
	l.payOnce(0)
	l.save("shipper1", issue(2, exporter))
	paid, fresh := trade.BillVersion{ID: theBill, Version: l.billVersion()}, trade.BillVersion{ID: "shipper1/B2", Version: 1}
	drawing := func(name string, bills ...trade.BillVersion) entry.Write {
		return trade.Present("bank2/B", name, trade.Presentation{Drawing: name, Share: 1, Bills: bills})
	}
	// Were the first drawing saved, it would lock the fresh bill, and there would be no second one to withdraw.
	withdrawal := trade.Withdraw("bank2/B", "back", "2", []trade.BillVersion{{ID: fresh.ID, Version: 2}})
	l.expect(l.judge(exporter, note(9, "a"), newRecord("X"), drawing("1", paid, fresh), drawing("2", fresh), withdrawal),
		"not now not-found", cutShort, declined, cutShort, cutShort)
}

func newRecord(key string) entry.Write {
	return trade.PutRecord(key, 0, nil, false)
}

func TestWritesThatTheLeaderDeclinesAreToldAtOnce(t *testing.T) {
	l := underVersion1(t)
	l.payOnce(0)
	again := func(drawing string) entry.Write { return present("bank2/B", drawing, l.billVersion()) }
	l.expect(l.judge(exporter, again("1"), again("2"), newRecord("X"), again("3"), newRecord("Y"), again("4")),
		declined, declined, cutShort, declined, cutShort, declined)
}

func TestATrialUsesUpNoAllowance(t *testing.T) {
	l := &testLeader{chain: newChain(t, nil)}
	var moves []entry.Write
	for i := range governance.MaxChangesPerMinute {
		moves = append(moves, governance.SetAddress(fmt.Sprint(i), "n1", "host:1"))
	}
	l.want("busy", "bank1", slices.Insert(slices.Clone(moves), 0, governance.SetAddress("early", "n9", "host:9"))...)
	l.want("", "bank1", moves...)
}

func TestDenialsCostACostlyRequestOneRoundTrip(t *testing.T) {
	if trips := tripsOfCostlyPairs(t, 100); trips > 3 { // two turns for the rows, and one for the denials
		t.Errorf("it took %d round trips", trips)
	}
}

func TestATrialThatIsTooLongForItsTurnTellsWhatItHasFound(t *testing.T) {
	if trips := tripsOfCostlyPairs(t, 350); trips > 7 { // five for the rows, and two for the denials
		t.Errorf("it took %d round trips", trips)
	}
}

// tripsOfCostlyPairs sends pairs of a "not now" and a write over a large record, until each write has a result.
func tripsOfCostlyPairs(t *testing.T, pairs int) int {
	l := &testLeader{chain: newChain(t, nil)}
	var writes []entry.Write
	for i := range pairs {
		l.save("shipper1", trade.PutRecord(fmt.Sprint(i), 0, make([]byte, trade.MaxValueSize), false))
		writes = append(writes, note(i, fmt.Sprint(i)), trade.PutRecord(fmt.Sprint(i), 1, nil, false))
	}
	trips := 0
	for len(writes) > 0 {
		if trips++; trips > 8 {
			t.Fatalf("%d writes are left after 8 round trips", len(writes))
		}
		var rest []entry.Write
		for i, outcome := range l.judge("shipper1", writes...) {
			if outcome.Denial == CutShort {
				rest = append(rest, writes[i])
			}
		}
		writes = rest
	}
	return trips
}
