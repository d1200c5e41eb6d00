package office

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/trade"
)

// drawings is how many a credit gets. Each is of a fifth to a half of the amount, so they never all fit.
const drawings = 6

// deal is the life of one credit. Its parties act on what they last knew, all at once, so the order
// in the ledger decides who succeeds. The checker replays that order.
type deal struct {
	*Office
	random                         *rand.Rand
	id                             string
	issuer, nominated, beneficiary string
	terms                          trade.CreditTerms
	version                        uint64
	answerers                      []string // of an amendment
	bills                          [drawings]string
	version6                       bool // it was in force when the deal began
}

func (o *Office) runDesk(ctx context.Context, stream int) {
	random := o.random(stream)
	banks, shippers := o.classes[governance.Bank], o.classes[governance.Shipper]
	for count := 0; ctx.Err() == nil; count++ {
		order, number := random.Perm(len(banks)), fmt.Sprintf("%s-%X-%d", o.prefix, stream, count)
		d := &deal{
			Office: o, random: random, id: banks[order[0]] + "/" + number,
			issuer: banks[order[0]], nominated: banks[order[1]], beneficiary: shippers[random.IntN(len(shippers))],
		}
		for i := range d.bills {
			d.bills[i] = fmt.Sprintf("%s/%s-%d", shippers[random.IntN(len(shippers))], number, i)
		}
		stages := []func() []func(){d.open, d.present, d.decide, d.finish}
		if d.learnVersion(ctx); d.version6 {
			stages = slices.Insert(stages, 3, d.forward, d.split)
		}
		for _, stage := range stages {
			d.race(append(stage(), func() { d.read(ctx, count%2 == 0) }))
		}
		d.read(ctx, true)
		pause(ctx, random, time.Second)
	}
}

// race runs steps at once, in an order of the seed's choosing.
func (d *deal) race(steps []func()) {
	var shuffled []func()
	for _, i := range d.random.Perm(len(steps)) {
		shuffled = append(shuffled, steps[i])
	}
	together(shuffled...)
}

func together(steps ...func()) {
	var all sync.WaitGroup
	for _, step := range steps {
		all.Go(step)
	}
	all.Wait()
}

// try sends an event that the rules may deny, and tells whether it was saved.
func (d *deal) try(member string, write entry.Write) bool {
	answer := d.Write(d.clients[member], write, record.Write{Contested: true})
	if answer.Result == record.Refused || answer.Result == record.NotNow {
		denial := record.Denial{Member: member, Body: write.Body(), Call: answer.Call, Size: answer.AsOf, Reason: answer.Reason, Undecided: answer.Undecided}
		d.Add(func(r *record.Record) { r.Denials = append(r.Denials, denial) })
	}
	return answer.Result == record.Saved
}

func (d *deal) step(member string, write entry.Write) func() { return func() { d.try(member, write) } }

// change tries an event that names the credit's version. Only one step of a race may call it.
func (d *deal) change(member string, event func(id string, version uint64) entry.Write) bool {
	saved := d.try(member, event(d.id, d.version))
	if saved {
		d.version++
	}
	return saved
}

func (d *deal) ref(event string, drawing int) string {
	return fmt.Sprint(d.id, "/", event, "/", drawing)
}

func (d *deal) bill(i int, version uint64) []trade.BillVersion {
	return []trade.BillVersion{{ID: d.bills[i], Version: version}}
}

func number(drawing int) string { return fmt.Sprint("D", drawing) }

func (d *deal) open() (steps []func()) {
	life, confirmed := time.Hour, d.random.IntN(2) == 0
	if d.random.IntN(3) == 0 { // it expires in the middle of the deal
		life = time.Duration(d.random.Int64N(int64(50 * time.Millisecond)))
	}
	d.terms = trade.CreditTerms{Commitment: trade.Commitment{1}, Expiry: trade.MaxExpiry, Cap: trade.Whole}
	for _, id := range d.bills {
		terms := trade.BillTerms{Commitment: trade.Commitment{2}, Holder: trade.Party{Member: d.beneficiary}}
		steps = append(steps, d.step(trade.Issuer(id), trade.IssueBill(id, 0, terms)))
	}
	return append(steps, func() {
		parties := trade.CreditParties{Beneficiary: trade.Party{Member: d.beneficiary}, Nominated: d.nominated}
		if confirmed {
			parties.Confirming = d.nominated
		}
		// No credit is issued with an expiry that has passed, as a short one may have on the way. So that comes by amendment.
		d.try(d.issuer, trade.IssueCredit(d.id, parties, d.terms))
		d.version, d.answerers = 1, []string{d.beneficiary}
		d.terms.Expiry = entry.TimeOf(time.Now().Add(life))
		if d.amend(d.terms) {
			d.answer()
		}
		if confirmed && d.change(d.nominated, trade.Confirm) {
			d.answerers = append(d.answerers, d.nominated)
		}
	})
}

// present also has a second drawing and a transfer race for two of the bills.
func (d *deal) present() (steps []func()) {
	for i := range drawings + 1 {
		// Whole tenths often add up to the cap exactly, and one billionth more just misses.
		share := trade.Whole/10*trade.Share(2+d.random.IntN(4)) + trade.Share(d.random.IntN(4)/3)
		presentation := trade.Presentation{Drawing: number(i), Share: share, Bills: d.bill(i%drawings, 1)}
		steps = append(steps, d.step(d.beneficiary, trade.Present(d.id, d.ref("present", i), presentation)))
	}
	return append(steps, d.step(d.beneficiary, trade.Transfer(d.bills[1], 1, trade.Party{Member: d.nominated})))
}

// decide has both banks honour every drawing, while some are refused or withdrawn and the cap moves.
func (d *deal) decide() (steps []func()) {
	for i := range drawings + 1 {
		for _, bank := range []string{d.issuer, d.nominated} {
			steps = append(steps, d.step(bank, trade.Honour(d.id, d.ref("honour", i), number(i), d.bill(i%drawings, 2))))
		}
		if d.version6 { // under which that bank's other honour must be denied
			steps = append(steps, d.step(d.nominated, trade.HonourFor(d.id, d.ref("forward", i), number(i), d.bill(i%drawings, 2), trade.Party{Member: d.beneficiary})))
		}
		switch d.random.IntN(5) {
		case 0:
			steps = append(steps, d.step(d.issuer, trade.Refuse(d.id, d.ref("refuse", i), number(i), trade.Commitment{})))
		case 1:
			steps = append(steps, d.withdraw("early", i))
		}
	}
	amended := d.terms
	amended.Cap = trade.Whole / 10 * trade.Share(5+d.random.IntN(10))
	amend := func() { d.amend(amended) }
	if d.random.IntN(2) == 0 { // so that the acceptance, and not the proposal, meets the honours
		amend()
		amend = func() {}
	}
	return append(steps, func() { amend(); d.answer() })
}

func (d *deal) amend(terms trade.CreditTerms) bool {
	return d.change(d.issuer, func(id string, version uint64) entry.Write { return trade.Amend(id, version, terms) })
}

// answer accepts what is pending, and rejects it if that fails.
func (d *deal) answer() {
	for _, member := range d.answerers {
		if !d.change(member, trade.AcceptAmendment) {
			d.change(member, trade.RejectAmendment)
			return
		}
	}
}

func (d *deal) withdraw(when string, i int) func() {
	return d.step(d.beneficiary, trade.Withdraw(d.id, d.ref("withdraw-"+when, i), number(i), d.bill(i%drawings, 2)))
}

// finish ends every drawing, while the issuer tries to end the credit.
func (d *deal) finish() (steps []func()) {
	for i := range drawings + 1 {
		for _, bank := range []string{d.issuer, d.nominated} {
			steps = append(steps, d.step(bank, trade.Settle(d.id, d.ref("settle", i), number(i))))
		}
		steps = append(steps, d.withdraw("late", i))
	}
	return append(steps, func() {
		if !d.change(d.issuer, trade.Close) && d.change(d.issuer, trade.Cancel) {
			d.answer()
		}
	})
}

// read gets the credit, its drawings and its bills from one state, so it would see half an event.
func (d *deal) read(ctx context.Context, linearizable bool) {
	keys := [][]byte{trade.CreditKey(d.id)}
	for i, id := range d.bills {
		keys = append(keys, trade.DrawingKey(d.id, number(i)), trade.BillKey(id))
	}
	read := record.Read{Linearizable: linearizable, Replayed: true, Call: record.Now()}
	values, err := d.clients[d.issuer].Get(ctx, client.Read{Stale: !linearizable}, keys...)
	if err != nil {
		return // a node may always decline to answer
	}
	read.Return, read.Size = record.Now(), values.Position+1
	for i, row := range values.Values {
		if read.Key, read.Value, err = describeRow(keys[i], row); len(row) == 0 {
			read.Value = 0
		} else if err != nil {
			d.Incident("a node served a row for %q that does not parse: %v", keys[i], err)
		}
		d.Add(func(r *record.Record) { r.Reads = append(r.Reads, read) })
	}
}

func describeRow(key, row []byte) (name, state record.Fingerprint, err error) {
	switch kind, id, number := trade.SplitKey(key); kind {
	case trade.KindCredit:
		c, err := trade.DecodeCredit(id, row)
		return record.FingerprintOf(id), record.CreditState(c.State.String(), c.Version, uint64(c.Cap), uint64(c.Drawn), c.OpenDrawings, c.Amendment.Pending), err
	case trade.KindDrawing:
		d, err := trade.DecodeDrawing(id, number, row)
		return record.DrawingKey(id, number), record.DrawingState(d.State.String(), d.Payer, uint64(d.Share), d.Late), err
	default:
		b, err := trade.DecodeBill(id, row)
		return record.FingerprintOf(id), billState(&b), err
	}
}
