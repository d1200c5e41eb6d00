package office

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path/filepath"
	"sync"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/trade"
)

const (
	sellers    = 4                      // sales that are under way at once
	shortOffer = 200 * time.Millisecond // most offers lapse within this
)

// staff is the gateways of a bank's clerk and checker, which have a key each, and of the bank that buys from them.
type staff struct{ clerk, checker, buyer *pair }

// RunClerks is Run for a bank that sells bills under dual control, by offers that soon lapse. Every step of a sale goes through
// gateways that are killed in turn. Meanwhile the bank keeps lifting its demand for approval, and making it again.
func (o *Office) RunClerks(ctx context.Context) (err error) {
	seller, buyer := o.classes[governance.Bank][0], o.classes[governance.Bank][1]
	checker := filepath.Join(o.Dir, "checker")
	if err := o.addKey(context.WithoutCancel(ctx), seller, checker); err != nil {
		return err
	}
	var pairs []*pair
	for _, of := range [][2]string{{seller, o.network.Profile(seller)}, {seller, checker}, {buyer, o.network.Profile(buyer)}} {
		p, failure := o.startGateways(of[0], of[1])
		defer func() { err = errors.Join(err, p.close()) }()
		if pairs = append(pairs, p); failure != nil {
			return failure
		}
	}
	var all sync.WaitGroup
	failures := make([]error, len(pairs))
	for i, p := range pairs {
		all.Go(func() { failures[i] = p.killInTurn(ctx, o.random(gatewayStream+i)) })
	}
	all.Go(func() { o.toggleDemand(ctx, seller) })
	for i := range sellers {
		all.Go(func() { o.sell(ctx, staff{pairs[0], pairs[1], pairs[2]}, deskStreams+i) })
	}
	all.Wait()
	return errors.Join(failures...)
}

func (o *Office) addKey(ctx context.Context, member, profile string) error {
	note := record.Write{Call: record.Now(), Result: record.Saved, Flood: true} // It takes several exchanges, so no one bound holds.
	added, err := o.clients[member].AddProfile(ctx, profile)
	if err != nil {
		return err
	}
	saved := added.Saved.Receipt().Entry
	_, body, err := entry.ParseHeader(saved)
	note.ID, note.Return, note.Position, note.Leaf = record.Identify(member, body), record.Now(), added.Saved.Position, record.FingerprintOf(string(saved))
	o.Add(func(r *record.Record) { r.Writes = append(r.Writes, note) })
	return err
}

func (o *Office) toggleDemand(ctx context.Context, member string) {
	random := o.random(callerStreams)
	for count := 0; ctx.Err() == nil; count++ {
		controls, lasts := governance.Controls{}, 500*time.Millisecond
		if count%2 == 0 {
			controls.NeedsApproval, lasts = governance.Events{record.ControlledEvent}, 2*time.Second
		}
		o.Write(o.clients[member], governance.ChangeControls(fmt.Sprint(o.prefix, "/controls/", count), governance.ControlChange{Controls: &controls}), record.Write{})
		pause(ctx, random, lasts)
	}
}

// sale is the life of one offer.
type sale struct {
	staff
	random                        *rand.Rand
	bill                          string
	lasts                         time.Duration
	offer, approve, cancel, takes request
}

func (o *Office) sell(ctx context.Context, s staff, stream int) {
	random, carrier := o.random(stream), o.classes[governance.Shipper][0]
	var ended []*sale
	for count := 0; ctx.Err() == nil; count++ {
		next := s.newSale(random, fmt.Sprintf("%s/%s-%X-%d", carrier, o.prefix, stream, count))
		seller := trade.Party{Member: s.clerk.member}
		terms := trade.BillTerms{Commitment: trade.Commitment{4}, Holder: seller, Endorsee: seller}
		o.Write(o.clients[carrier], trade.IssueBill(next.bill, 0, terms), record.Write{})
		if next.make(ctx) {
			next.take(ctx)
		}
		ended = append(ended, next)
		s.clerk.ask(ctx, ended[random.IntN(len(ended))].offer) // long after, and perhaps under another demand
	}
}

func (s staff) newSale(random *rand.Rand, bill string) *sale {
	lasts := time.Millisecond + time.Duration(random.Int64N(int64(shortOffer))).Truncate(time.Millisecond)
	if random.IntN(3) == 0 { // so that some are taken even on a slow machine
		lasts = time.Hour
	}
	offer := trade.Event{
		Op: trade.OpOffer, Document: bill, Version: 1, LapseMillis: uint64(lasts.Milliseconds()),
		Offer: trade.OfferTerms{To: trade.Party{Member: s.buyer.member}, Endorse: true},
	}
	bare := offer.Write()
	offer.Approval = &trade.Approval{FiledBy: 1, ApprovedBy: 2, Version: 1}
	id, filing := trade.InstructionID(s.clerk.member, bare.Body()), trade.FileInstruction(s.clerk.member, 0, bare)
	instruction := map[string]any{"id": id, "version": 1}
	return &sale{
		staff: s, random: random, bill: bill, lasts: lasts,
		offer: request{
			path: "bills/offer", saves: []entry.Write{bare, offer.Write()}, filing: &filing,
			body: map[string]any{"id": bill, "version": 1, "to": s.buyer.member, "endorse": true, "lapses_after": lasts.String()},
		},
		approve: request{path: "instructions/approve", body: instruction, saves: []entry.Write{offer.Write()}},
		cancel:  request{path: "instructions/cancel", body: instruction, saves: []entry.Write{trade.CancelInstruction(id, 1)}},
		takes: request{
			path: "bills/take", body: map[string]any{"id": bill, "version": 2},
			saves: []entry.Write{trade.Event{Op: trade.OpTake, Document: bill, Version: 2, Holder: trade.Party{Member: s.buyer.member}}.Write()},
		},
	}
}

// make has the clerk's offer race an approval that comes too early, and then an approval race a cancellation. It tells whether
// the offer is saved.
func (s *sale) make(ctx context.Context) bool {
	var beside sync.WaitGroup
	if s.random.IntN(3) == 0 {
		beside.Go(func() { s.checker.ask(ctx, s.approve) })
	}
	ending := s.random.IntN(4)
	if s.clerk.ask(ctx, s.offer).Rule == client.RuleAwaitingApproval {
		if ending > 0 {
			beside.Go(func() { s.checker.ask(ctx, s.approve) })
		}
		if ending < 2 {
			if a := s.clerk.ask(ctx, s.cancel); a.status == http.StatusOK {
				s.clerk.told(record.Told{From: a.Position, What: "its instruction is cancelled"}, s.offer.saves...)
			}
		}
	}
	beside.Wait()
	a := s.clerk.ask(ctx, s.offer)
	if a.status != http.StatusOK && (ending >= 2 || a.Rule != client.RuleInstructionCancelled) {
		s.clerk.Incident("the offer of %s is neither saved nor cancelled: %d %s", s.bill, a.status, a.Detail)
	}
	return a.status == http.StatusOK
}

// take has the buyer take the offer at about the time of its lapse, while the seller keeps reading the bill.
func (s *sale) take(ctx context.Context) {
	reading, stop := context.WithCancel(ctx)
	var beside sync.WaitGroup
	beside.Go(func() {
		for side := 0; reading.Err() == nil; side++ {
			path := fmt.Sprintf("/v1/bills/show?id=%s&stale=%t", url.QueryEscape(s.bill), side%4 < 2)
			if a, err := s.clerk.exchange(reading, side, http.MethodGet, path, http.Header{}, nil); err == nil && a.Lapsed {
				s.buyer.told(record.Told{What: "the offer that it takes has lapsed"}, s.takes.saves...)
				return
			}
			time.Sleep(retryPause)
		}
	})
	pause(reading, s.random, 2*min(s.lasts, shortOffer))
	if a := s.buyer.ask(ctx, s.takes); a.status != http.StatusOK && (s.lasts > shortOffer || a.Rule != trade.RuleLapsed) {
		s.buyer.Incident("the take of %s got %d: %s", s.bill, a.status, a.Detail)
	}
	stop()
	beside.Wait()
}
