package trade_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/trade"
)

func (w *world) get(key []byte) ([]byte, error) { return w.rows[string(key)], nil }

var errHole = errors.New("a hole")

func (w *world) witness() *trade.Witness {
	return &trade.Witness{End: w.position, Recall: new(trade.Recall), WriteAt: func(position uint64) (string, entry.Write, error) {
		saved, held := w.saved[position]
		if !held {
			return "", entry.Write{}, errHole
		}
		return saved.who, saved.write, nil
	}}
}

// told returns the members in whose feeds a saved write is, with or without a witness.
func (w *world) told(position uint64, x *trade.Witness) ([]string, error) {
	saved := w.saved[position]
	names := map[string]bool{saved.who: true}
	visit := func(member string) { names[member] = true }
	err := errors.Join(trade.EachConcerned(saved.write, w.get, visit),
		trade.EachBystander(position, saved.write, w.get, visit), x.EachBystander(position, saved.write, w.get, visit))
	return slices.Sorted(maps.Keys(names)), err
}

// wander has a bill that is endorsed to bank3 pass to and fro between two others, and returns the position of its issue.
func wander(t *testing.T, w *world, moves uint64) uint64 {
	issue, banks := w.position, []string{"bank1", "bank2"}
	_ = w.expect(t, "saved", "shipper1", trade.IssueBill(billID, 0, trade.BillTerms{Holder: trade.Party{Member: "bank1"}, Endorsee: trade.Party{Member: "bank3"}}))
	for i := range moves {
		_ = w.expect(t, "saved", banks[i%2], trade.Transfer(billID, i+1, trade.Party{Member: banks[(i+1)%2]}))
	}
	return issue
}

func TestAnEndorseeIsToldWhereItsBillGoes(t *testing.T) {
	const moves = 3 * trade.PageEvents
	for version := 1; version <= governance.MaxApplyVersion; version++ {
		w := newWorld()
		w.setVersion(version)
		issue, x, reads := wander(t, w, moves), w.witness(), 0
		if version >= 3 {
			x.End = issue
		}
		writeAt := x.WriteAt
		x.WriteAt = func(position uint64) (string, entry.Write, error) { reads++; return writeAt(position) }
		for position := issue; position < w.position; position++ {
			if told, err := w.told(position, x); err != nil || !slices.Contains(told, "bank3") {
				t.Fatalf("under version %d, event %d is in the feeds of %v: %v", version, position-issue, told, err)
			}
		}
		if reads > moves {
			t.Errorf("under version %d, %d entries were read for %d events", version, reads, moves)
		}
	}
}

// Each page of a feed has a witness of its own.
func TestABillsLongPastIsReplayedOnceForAllWitnesses(t *testing.T) {
	const moves = 1000
	w, shared := newWorld(), new(trade.Recall)
	w.setVersion(2)
	issue := wander(t, w, moves)
	for i, position := range []uint64{moves, moves - 1, 500, moves, 129, 64, 63} {
		x, reads := w.witness(), 0
		writeAt := x.WriteAt
		x.Recall, x.WriteAt = shared, func(position uint64) (string, entry.Write, error) { reads++; return writeAt(position) }
		want, _ := w.told(issue+position-1, w.witness())
		if told, err := w.told(issue+position-1, x); err != nil || !slices.Equal(told, want) || i > 0 && reads >= 64 {
			t.Errorf("event %d is in the feeds of %v, not %v, after %d reads: %v", position, told, want, reads, err)
		}
	}
}

func TestTheFirstWitnessOfALongLivedBillReadsLittle(t *testing.T) {
	w, reads := newWorld(), 0
	w.setVersion(2)
	wander(t, w, 1000)
	x := w.witness()
	writeAt := x.WriteAt
	x.WriteAt = func(position uint64) (string, entry.Write, error) { reads++; return writeAt(position) }
	if _, err := w.told(w.position-2, x); err != nil {
		t.Fatal(err)
	}
	known.Bug(t, "first-feed-replays-long-bills", func() error { return known.Excess("the entries read to judge one", reads, 64, 1000) })
}

func TestAWitnessDoesNotGuessAtAnEntryThatMayYetTurnUp(t *testing.T) {
	w := newWorld()
	w.setVersion(2)
	issue := wander(t, w, 3)
	delete(w.saved, issue+1)
	if told, err := w.told(issue+2, w.witness()); !errors.Is(err, errHole) {
		t.Errorf("beside a hole it tells %v: %v", told, err)
	}
	if told, err := w.told(issue+3, w.witness()); err != nil || !slices.Contains(told, "bank3") {
		t.Errorf("of the last change, which the row shows, it tells %v: %v", told, err)
	}
	x := w.witness()
	x.Lost = []governance.Span{{First: issue + 1, End: issue + 2}}
	if told, err := w.told(issue+2, x); err != nil || !slices.Contains(told, "bank3") {
		t.Errorf("after an accepted loss it tells %v: %v", told, err)
	}
}

// Who had each bill is noted as each write is saved. The witness is asked at once, and again at the end.
func TestFeedsAreTheSameUnderEveryVersion(t *testing.T) {
	byWitness := 0
	for seed := range effort.Seeds(*seeds) {
		r := newRun(t, seed, 1+int(seed%3), map[string]int{})
		w, want := r.world, map[uint64][]string{}
		check := func(position uint64, x *trade.Witness) {
			if got, err := w.told(position, x); err != nil || !slices.Equal(got, want[position]) {
				t.Fatalf("seed %d: %s is in the feeds of %v, not %v: %v", seed, trade.Describe(w.saved[position].write), got, want[position], err)
			}
		}
		for range 1000 {
			who, write := r.draw()
			position, had := w.position, w.partiesTo(write)
			if w.apply(who, write) != nil {
				continue
			}
			byRows, _ := w.told(position, nil)
			want[position] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(byRows, had, w.partiesTo(write)))))
			byWitness += len(want[position]) - len(byRows)
			check(position, w.witness())
		}
		x := w.witness()
		for _, position := range slices.Sorted(maps.Keys(want)) {
			check(position, x)
		}
	}
	if byWitness < 100 {
		t.Errorf("only %d bystanders had no row", byWitness)
	}
}

// partiesTo returns the holders and endorsees of the bills that a write names.
func (w *world) partiesTo(write entry.Write) (members []string) {
	e, _ := trade.ParseEvent(write)
	if trade.KindOf(write.Op) == trade.KindBill {
		e.Bills = []trade.BillVersion{{ID: write.Document}}
	}
	for _, named := range e.Bills {
		if b, err := trade.DecodeBill(named.ID, w.rows[string(trade.BillKey(named.ID))]); err == nil {
			members = append(members, b.Holder.Member, b.Endorsee.Member)
		}
	}
	return slices.DeleteFunc(members, func(member string) bool { return member == "" })
}

func TestWhatWasGuessedDuringALossIsNotRecalledAfterIt(t *testing.T) {
	w := newWorld()
	w.setVersion(2)
	issue := wander(t, w, 200)
	recall, saved, position := new(trade.Recall), w.saved[issue], issue+150
	for _, held := range []bool{false, true} {
		if delete(w.saved, issue); held {
			w.saved[issue] = saved
		}
		x := w.witness()
		x.Recall, x.Lost = recall, []governance.Span{{First: issue, End: issue + 1}}
		if told, err := w.told(position, x); err != nil || slices.Contains(told, "bank3") != held {
			t.Errorf("with the issue held: %t, it tells %v (%v)", held, told, err)
		}
	}
}

// noted has a bill pass to and fro, with a run of notes after its issue and after each move. It returns the issue's position.
func noted(t *testing.T, w *world, runs ...int) uint64 {
	issue, banks := wander(t, w, 0), []string{"bank1", "bank2"}
	for i, notes := range runs {
		if i > 0 {
			_ = w.expect(t, "saved", banks[(i+1)%2], trade.Transfer(billID, uint64(i), trade.Party{Member: banks[i%2]}))
		}
		for range notes {
			_ = w.expect(t, "saved", "shipper1", trade.NoteBill(billID, fmt.Sprint(w.position), trade.Commitment{1}))
		}
	}
	return issue
}

func TestAWitnessReadsLittleForALongRunOfNotes(t *testing.T) {
	const notes = 2000
	w, reads := newWorld(), 0
	w.setVersion(2)
	issue := noted(t, w, notes, notes)
	get := func(key []byte) ([]byte, error) { reads++; return w.get(key) }
	// Each page of a feed has a witness of its own, and may begin anywhere.
	for _, first := range []uint64{issue, issue + notes - 1, issue + notes + 2} {
		x := w.witness()
		reads = 0
		for position := first; position < w.position; position++ {
			if err := x.EachBystander(position, w.saved[position].write, get, func(string) {}); err != nil {
				t.Fatal(err)
			}
		}
		if reads > 100 {
			t.Errorf("from event %d on it reads %d rows", first-issue, reads)
		}
	}
}

// The runs begin and end anywhere in a page. One witness goes on while the bill does, as that of the index may.
func TestNotesAreToldToWhoHadTheBillThen(t *testing.T) {
	for seed := range uint64(40) {
		random, runs := rand.New(rand.NewPCG(seed, 0)), make([]int, 5)
		for i := range runs {
			runs[i] = random.IntN(6)*trade.PageEvents/2*random.IntN(3) + random.IntN(3)
		}
		var x *trade.Witness
		for length := range runs {
			w := newWorld()
			w.setVersion(2)
			issue := noted(t, w, runs[:length+1]...)
			if x == nil {
				x = w.witness()
			}
			x.End, x.WriteAt = w.position, w.witness().WriteAt
			var changes, visited []uint64
			for position := issue; position < w.position; position++ {
				if w.saved[position].write.Op != trade.OpNoteBill {
					changes = append(changes, position)
					continue
				}
				want := []string{[]string{"bank2", "bank1"}[len(changes)%2], "bank3", "shipper1"}
				for _, x := range []*trade.Witness{x, w.witness()} {
					if told, err := w.told(position, x); err != nil || !slices.Equal(told, want) {
						t.Fatalf("runs %v: event %d is in the feeds of %v, not %v: %v", runs[:length+1], position-issue, told, want, err)
					}
				}
			}
			b := w.bill(billID)
			err := b.VisitChanges(0, w.position, w.get, func(position uint64) error { visited = append(visited, position); return nil })
			if err != nil || !slices.Equal(visited, changes) {
				t.Fatalf("runs %v: the changes are %v, not %v: %v", runs[:length+1], visited, changes, err)
			}
		}
	}
}
