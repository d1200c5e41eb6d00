package trade_test

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// world is a ledger's state in memory, and the rules.Txn of the write in hand.
type world struct {
	rows     map[string][]byte
	roster   *governance.Roster
	position uint64
	time     entry.Time
	key      uint32 // that signs
	saved    map[uint64]attempt

	changes map[string][]byte
	reads   []string
}

var founded = governance.Found(governancetest.Rows{}, governancetest.New(1, 12, 3).Genesis)

var sixMembers = func() *governance.Roster {
	roster := *founded
	roster.Members = nil
	w := &world{roster: &roster}
	for _, name := range everyone[:6] {
		w.setMember(name, false)
	}
	return w.roster
}()

func newWorld() *world {
	return &world{rows: map[string][]byte{}, saved: map[uint64]attempt{}, roster: sixMembers, position: 1 << 33, time: 1000}
}

// setMember admits a member, whose name gives its class, or makes it leave.
func (w *world) setMember(name string, left bool) { w.put(governance.Member{Name: name, Left: left}) }

// succeed makes a member leave, and another act in its name.
func (w *world) succeed(leaver, successor string) {
	w.put(governance.Member{Name: leaver, Left: true, Successor: successor})
}

func (w *world) put(member governance.Member) {
	member.Class = map[byte]governance.Class{'b': governance.Bank, 's': governance.Shipper, 'i': governance.Insurer}[member.Name[0]]
	roster := *w.roster
	roster.Members = append(slices.DeleteFunc(slices.Clone(roster.Members), func(m governance.Member) bool { return m.Name == member.Name }), member)
	slices.SortFunc(roster.Members, func(a, b governance.Member) int { return strings.Compare(a.Name, b.Name) })
	w.roster = must(governance.DecodeRoster(entry.MarshalCanonical(&roster)))
}

func (w *world) setVersion(version int) {
	roster := *w.roster
	roster.ApplyVersion, w.roster = version, &roster
}

func (w *world) Get(key []byte) []byte {
	w.reads = append(w.reads, string(key))
	if value, changed := w.changes[string(key)]; changed {
		return value
	}
	return w.rows[string(key)]
}

func (w *world) Put(key, value []byte) { w.changes[string(key)] = value }
func (w *world) Delete([]byte)         { panic("these rules never delete a row") }

// try runs a write, and keeps nothing. A sketch of it at another time must be the same, or know that it is not.
func (w *world) try(member string, write entry.Write) error {
	var sketcher rules.Sketcher
	w.changes = map[string][]byte{}
	sketchAt := func(now entry.Time) rules.Sketch {
		sketcher.Begin(now, rules.Doubt{})
		return sketcher.End(trade.Judge(&sketcher, w, member, w.key, w.roster, &write))
	}
	guess := [...]entry.Time{0, w.time - 1, w.time + 1, trade.MaxExpiry}[(w.position+uint64(len(write.Payload)))%4]
	if got, want := sketchAt(guess), sketchAt(w.time); got.HoldsAt(w.time, rules.Doubt{}) && (!reflect.DeepEqual(got.Err, want.Err) || !reflect.DeepEqual(got.Changes, want.Changes)) {
		panic(fmt.Sprintf("the sketch of %s at %v is %v, and at %v it is %v", trade.Describe(write), guess, got, w.time, want))
	}
	for _, change := range sketchAt(w.time).Changes {
		if key := change.FillKey(nil, w.position); change.New && w.rows[string(key)] != nil {
			panic(fmt.Sprintf("%s takes row %q for new", trade.Describe(write), key))
		}
	}
	concerned := sketchAt(w.time).Concerned
	w.reads = nil
	err := trade.Apply(w, rules.Context{Position: w.position, Time: w.time, Member: member, Key: w.key}, w.roster, write)
	if err == nil {
		w.checkConcerned(write, concerned)
		w.checkFollowed(member, write)
		w.checkStandings(member, write)
	}
	return err
}

// checkFollowed requires that a reader of receipts finds each bill as the rules have left it.
func (w *world) checkFollowed(member string, write entry.Write) {
	for key, row := range w.changes {
		if key[0] != byte(trade.KindBill) || write.Op == trade.OpNoteBill {
			continue
		}
		var followed trade.Bill
		if followed.ID = key[1:]; write.Op != trade.OpIssueBill && w.rows[key] != nil {
			followed = must(trade.DecodeBill(key[1:], w.rows[key]))
		}
		if want, err := must(trade.DecodeBill(key[1:], row)), followed.Follow(member, w.time, write); err != nil || followed.Claim() != want.Claim() {
			panic(fmt.Sprintf("after %s, %s, but a reader finds that %s: %v", trade.Describe(write), want.Summary(), followed.Summary(), err))
		}
	}
}

// checkConcerned compares the members that the rules have noted for a write with those that a feed would find.
func (w *world) checkConcerned(write entry.Write, noted rules.MemberSet) {
	reader := *w // whose reads do not count
	var want rules.MemberSet
	if w.roster.ApplyVersion < 3 {
		want, noted = rules.Others, noted&rules.Others
	} else {
		get := func(key []byte) ([]byte, error) { return reader.Get(key), nil }
		visit := func(member string) { want |= w.roster.SetOf(member) }
		must(0, trade.EachConcerned(write, get, visit))
		must(0, trade.EachBystander(w.position, write, get, visit))
	}
	if noted != want {
		panic(fmt.Sprintf("%s concerns the members %b, and its sketch says %b", trade.Describe(write), want, noted))
	}
}

func (w *world) apply(member string, write entry.Write) error {
	err := w.try(member, write)
	if err == nil {
		for key, value := range w.changes {
			checkListings([]byte(key), w.rows[key], value)
		}
		maps.Copy(w.rows, w.changes)
		w.saved[w.position] = attempt{member, write}
		w.position++
	}
	return err
}

// checkListings holds the short cuts to the lists themselves.
func checkListings(key, from, to []byte) {
	before, after := trade.AppendListings(nil, key, from), trade.AppendListings(nil, key, to)
	if trade.IsListed(key, to) != (len(after) > 0) || trade.ListedAlike(key, from, to) && !slices.Equal(before, after) {
		panic(fmt.Sprintf("a short cut is wrong about row %q, which goes from %v to %v", key, before, after))
	}
}

// outcome is "saved", "earlier", "refused RULE" or "not now RULE".
func outcome(err error) string {
	var denial *rules.Denial
	switch {
	case err == nil:
		return "saved"
	case !errors.As(err, &denial):
		return "earlier"
	case denial.Final:
		return "refused " + denial.Rule
	}
	return "not now " + denial.Rule
}

func (w *world) expect(t testing.TB, want, member string, write entry.Write) error {
	t.Helper()
	err := w.apply(member, write)
	if got := outcome(err); got != want {
		t.Fatalf("%s: %s: got %s (%v), want %s", member, trade.Describe(write), got, err, want)
	}
	return err
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (w *world) bill(id string) trade.Bill {
	return must(trade.DecodeBill(id, w.rows[string(trade.BillKey(id))]))
}

func (w *world) credit(id string) trade.Credit {
	return must(trade.DecodeCredit(id, w.rows[string(trade.CreditKey(id))]))
}

func (w *world) drawing(credit, number string) trade.Drawing {
	return must(trade.DecodeDrawing(credit, number, w.rows[string(trade.DrawingKey(credit, number))]))
}

func (w *world) marks(key []byte, h trade.History) (marks []trade.Mark) {
	for page := range h.Pages() {
		marks = append(marks, must(trade.DecodePage(w.rows[string(trade.PageKey(key, page))]))...)
	}
	return append(marks, h.Recent()...)
}

// list returns a member's list from the index, as "KIND ID" or "drawing ID NUMBER".
func (w *world) list(list trade.List, member string) (items []string) {
	for key, value := range w.rows {
		trade.Index([]byte(key), value, func(indexKey []byte) {
			if row, ok := strings.CutPrefix(string(indexKey), string(trade.ListPrefix(list, member))); ok {
				kind, id, drawing := trade.SplitKey([]byte(row))
				items = append(items, strings.TrimSpace(kind.String()+" "+id+" "+drawing))
			}
		})
	}
	slices.Sort(items)
	return items
}

func party(text string) trade.Party { return must(trade.ParseParty(text)) }
