package trade_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

var seeds = flag.Uint64("seeds", 150, "how many random sequences of events to run")

// The last bank is admitted only in the course of a run.
var everyone = []string{"bank1", "bank2", "bank3", "insurer1", "shipper1", "shipper2", "bank4"}

var (
	allOps      = opsExcept()
	version1Ops = opsExcept(trade.OpCertify, trade.OpReimburse, trade.OpDispute)
)

// opsExcept returns the ops of versions 1 to 3, whose frozen digests depend on this list.
func opsExcept(omitted ...entry.Op) (ops []entry.Op) {
	for op := range entry.FirstGovernanceOp {
		released := op <= trade.OpCertify || trade.OpIssueCredit <= op && op <= trade.OpDispute || op == trade.OpPutRecord
		if released && trade.KindOf(op) != 0 && !slices.Contains(omitted, op) {
			ops = append(ops, op)
		}
	}
	return ops
}

// run is one random sequence of events, given both to the rules and to their twin.
type run struct {
	*rand.Rand
	t       *testing.T
	world   *world
	twin    *twin
	refused []attempt
	reached map[string]int
	// onlyVersion1 keeps to the writes that version 1 knows, and never raises the version.
	onlyVersion1 bool
}

func newRun(t *testing.T, seed uint64, version int, reached map[string]int) *run {
	m := &twin{
		old: version == 1, successors: map[string]string{}, members: map[string]bool{}, bills: map[string]*twinBill{},
		credits: map[string]*twinCredit{}, records: map[string]*twinRecord{}, history: map[string][]trade.Mark{},
	}
	for _, name := range everyone[:len(everyone)-1] {
		m.members[name] = true
	}
	r := &run{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, world: newWorld(), twin: m, reached: reached}
	r.world.setVersion(version)
	return r
}

type attempt struct {
	who   string
	write entry.Write
}

func pick[T any](r *run, choices ...T) T { return choices[r.IntN(len(choices))] }

func (r *run) party() trade.Party {
	return trade.Party{Member: pick(r, everyone...), Customer: pick(r, "", "", "", "", "c1")}
}

func (r *run) version(key []byte) uint64 {
	version := r.twin.version(key)
	return pick(r, version+1, r.Uint64N(version+1), version, version, version, version, version, version, version, version)
}

// draw returns an event on one of a few documents, often by a member that has a part in it.
func (r *run) draw() (string, entry.Write) {
	bill := func() string { return pick(r, "shipper1/A", "shipper1/B", "shipper2/A", "shipper2/C D", "bank1/A") }
	ops := allOps
	if r.onlyVersion1 {
		ops = version1Ops
	}
	e := trade.Event{
		Op: pick(r, ops...), Commitment: trade.Commitment{byte(r.IntN(3))}, Straight: r.IntN(4) == 0, ForAmendment: r.IntN(4) > 0,
		Holder: r.party(), Endorsee: pick(r, trade.Party{}, r.party()), Surrenderer: pick(r, everyone...),
		Expiry: r.world.time + entry.Time(r.IntN(2000)), Cap: pick(r, 0, trade.Whole/2, trade.Whole, 2*trade.Whole),
		Drawing: fmt.Sprint(r.IntN(4)), Share: trade.Whole / trade.Share(1+r.IntN(4)), Shared: r.IntN(4) == 0, Value: []byte(pick(r, "", "x", "yz")),
	}
	e.Named = !e.Endorsee.IsZero() && r.IntN(4) == 0
	bank := func() string { return pick(r, "", "", "bank2", "bank3", pick(r, everyone...)) }
	e.CreditParties = trade.CreditParties{Beneficiary: r.party(), Nominated: bank(), Advising: bank(), Confirming: bank()}
	if (e.Op == trade.OpEndorse || e.Op == trade.OpRelease) && r.IntN(2) == 0 {
		e.Holder = trade.Party{}
	}
	who := pick(r, everyone...)
	switch trade.KindOf(e.Op) {
	case trade.KindBill:
		e.Document = bill()
		who = pick(r, who, trade.Issuer(e.Document))
		if b := r.twin.bills[e.Document]; b != nil {
			who, e.Surrenderer = pick(r, who, b.holder.Member), pick(r, e.Surrenderer, b.holder.Member, b.holder.Member)
		}
	case trade.KindCredit:
		e.Document = pick(r, "bank1/A", "bank1/B", "bank2/A", "bank3/A", "shipper1/A")
		who = pick(r, who, trade.Issuer(e.Document))
		bills := map[string]bool{}
		if c := r.twin.credits[e.Document]; c != nil {
			who = pick(r, who, who, c.parties.Beneficiary.Member)
			if d := c.drawings[e.Drawing]; d != nil && r.IntN(8) > 0 {
				for _, id := range d.bills {
					bills[id] = true
				}
			}
		}
		for range 3 {
			if id := bill(); r.IntN(20) == 0 || e.Op == trade.OpPresent && r.twin.bills[id] != nil && r.twin.bills[id].holder.Member == who {
				bills[id] = true
			}
		}
		for _, id := range slices.Sorted(maps.Keys(bills)) {
			e.Bills = append(e.Bills, trade.BillVersion{ID: id, Version: r.version(trade.BillKey(id))})
		}
	default:
		e.Document = pick(r, "key", "clé")
	}
	if trade.NamesRef(e.Op) && (!trade.NamesVersion(e.Op) || r.IntN(2) == 0) {
		e.Ref = fmt.Sprint(r.Uint64())
	} else {
		e.Version = r.version(keyOf(e))
	}
	if !r.onlyVersion1 {
		who = r.addVersion2(who, &e)
	}
	if e.Op == trade.OpReimburse { // Only from version 6 does its write hold them.
		e.Bills = nil
	}
	return who, e.Write()
}

func (r *run) step() {
	r.world.time += entry.Time(r.IntN(3))
	if name := pick(r, everyone...); r.IntN(500) == 0 && r.twin.successors[name] == "" {
		_, known := r.twin.members[name]
		r.twin.members[name] = !known
		r.world.setMember(name, known)
	}
	if !r.onlyVersion1 {
		r.govern()
	}
	who, write := r.draw()
	e, position := must(trade.ParseEvent(write)), r.world.position
	used := slices.IndexFunc(r.twin.history[string(keyOf(e))], func(m trade.Mark) bool { return e.Ref == "" && m.Version > e.Version })
	want := r.twin.apply(who, e, position, r.world.time)
	err := r.world.apply(who, write)
	var earlier rules.Earlier
	switch {
	case want != (err == nil):
		r.t.Fatalf("%s: %s: the twin saves it: %v; the rules say: %v", who, trade.Describe(write), want, err)
	case errors.As(err, &earlier) != (used >= 0), used >= 0 && earlier.Position != r.twin.history[string(keyOf(e))][used].Position:
		r.t.Fatalf("%s at version %d: got %v; the history is %v", trade.Describe(write), e.Version, err, r.twin.history[string(keyOf(e))])
	case err != nil:
		// Without a rise of version, what waits for one must never be saved either.
		if r.reached[outcome(err)]++; strings.HasPrefix(outcome(err), "refused") || r.onlyVersion1 && outcome(err) == "not now apply-version" {
			r.refused = append(r.refused, attempt{who, write})
		}
		return
	}
	r.reached[fmt.Sprint(trade.KindOf(e.Op), " ", trade.OpName(e.Op))]++
	if e.For != "" {
		r.reached["by a successor"]++
	}
	var prefetched []string
	trade.Keys(nil, write, func(key []byte) { prefetched = append(prefetched, string(key)) })
	if e.For == "" {
		trade.LeaversKeys(r.world.roster, who, &write, func(_ string, key []byte) { prefetched = append(prefetched, string(key)) })
	}
	reads := r.world.reads
	if r.world.roster.Has(governance.DualControl) { // Each write then also looks for its filing, which Keys leaves to its caller.
		reads = reads[:min(len(reads), len(prefetched))]
	}
	if !slices.Equal(prefetched, reads) {
		r.t.Fatalf("%s read %q, but Keys gives %q", trade.Describe(write), r.world.reads, prefetched)
	}
	r.compare()
	for range min(len(r.refused), 20) {
		if old := pick(r, r.refused[max(0, len(r.refused)-300):]...); r.world.try(old.who, old.write) == nil {
			r.t.Fatalf("%s: %s was refused for good, and is now allowed", old.who, trade.Describe(old.write))
		}
	}
}

func (r *run) equal(what string, got, want any) {
	if !reflect.DeepEqual(got, want) {
		r.t.Fatalf("%s: got %+v, want %+v", what, got, want)
	}
}

func (r *run) compare() {
	w, m := r.world, r.twin
	history := func(key []byte, h trade.History) {
		want := m.history[string(key)]
		r.equal(string(key), w.marks(key, h), want)
		r.equal(string(key), [3]uint64{h.Version, h.Events, h.ChangedAt}, [3]uint64{m.version(key), uint64(len(want)), want[len(want)-1].Position})
		r.reached["history pages"] += int(h.Pages())
	}
	for id, want := range m.bills {
		b := w.bill(id)
		r.equal(id, twinBill{b.State.String(), b.Holder, b.Endorsee, b.Straight, b.Named, b.Pledged, b.Commitment}, *want)
		r.equal(id+" is locked", b.Credit != "", m.locked(id))
		history(trade.BillKey(id), b.History)
	}
	for id, want := range m.credits {
		c := w.credit(id)
		drawn, open := want.totals()
		r.equal(id, []any{c.State.String(), c.CreditParties, c.CreditTerms, c.Advised, c.Confirmed, c.Amendment.Pending, c.Drawn, c.OpenDrawings},
			[]any{want.state, want.parties, want.terms, want.advised, want.confirmed, want.pending != nil, drawn, open})
		r.equal(id+" is within its cap", c.Drawn <= c.Cap, true)
		history(trade.CreditKey(id), c.History)
		for number, want := range want.drawings {
			d := w.drawing(id, number)
			r.equal(id+" "+number, []any{d.State.String(), d.Presenter, d.Payer, d.Late, d.Waived, d.Share}, []any{want.state, want.presenter, want.payer, want.late, want.waived, want.share})
			sorted := func(banks []string) []string { return slices.Sorted(slices.Values(banks)) }
			r.equal(id+" "+number, [][]string{d.RefusedBy, d.ReimbursedBy, d.DisputedBy}, [][]string{sorted(want.refusers), sorted(want.reimbursers), sorted(want.disputers)})
		}
	}
	for key, want := range m.records {
		record := must(trade.DecodeRecord(key, w.rows[string(trade.RecordKey(key))]))
		r.equal(key, twinRecord{record.Creator, string(record.Value), record.Shared}, *want)
		history(trade.RecordKey(key), record.History)
	}
}

// Beside agreeing on what is saved and on every row, the rules must never allow what they once refused.
func TestRulesAgreeWithNaiveTwin(t *testing.T) {
	reached := map[string]int{}
	for seed := range effort.Seeds(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := newRun(t, seed, 1+int(seed%2), reached)
			for range 2000 {
				r.step()
			}
		})
	}
	want := []string{"earlier", "history pages", "by a successor"}
	for _, op := range allOps {
		want = append(want, fmt.Sprint(trade.KindOf(op), " ", trade.OpName(op)))
	}
	for rule := range strings.FieldsSeq("future-version not-found unknown-member wrong-state not-party over-cap open-drawings not-expired not-successor apply-version") {
		want = append(want, "not now "+rule)
	}
	for rule := range strings.FieldsSeq(`conflict not-found exists member-left wrong-class wrong-state not-issuer not-holder not-endorsee
		not-negotiable not-party pledged locked amendment-pending over-cap wrong-bills not-creator past-expiry late already-paid same-party not-successor`) {
		want = append(want, "refused "+rule)
	}
	for _, outcome := range want {
		if reached[outcome] == 0 {
			t.Errorf("no sequence reached %q", outcome)
		}
	}
	t.Log(reached)
}
