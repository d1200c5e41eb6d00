package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/internal/lab/bench/load"
	"tidewater.example/tidewater/trade"
)

// The values of Config.Calls. Both send the same calls, so their runs compare.
const (
	ClearCalls  = "clear"
	SealedCalls = "sealed"
)

const (
	issueShare    = 0.15
	callsInFlight = 8192
)

// A namedBill is what a bill must be.
type namedBill struct {
	id       string // with its number, as a user types it
	sealedID string
	holder   int // in the cast
	customer string
	version  uint64
	position uint64
}

// caller issues and transfers bills by number, through Client.Do, which is where the SDK seals.
type caller struct {
	*session
	file *document.Document

	idleMu sync.Mutex
	idle   []namedBill // no call is under way on these
	random *rand.Rand
}

// newCaller issues the live bills, and has each holder read its own, as it would have before the run.
func (s *session) newCaller() (*caller, error) {
	for i, c := range s.clients {
		if name := c.Profile().Name; !s.cast.IsCarrier(i) {
			continue
		} else if c.Seals() && s.Calls == ClearCalls {
			return nil, fmt.Errorf("%s seals its bills, so clear calls need another network", name)
		} else if !c.Seals() && s.Calls == SealedCalls {
			return nil, fmt.Errorf("%s does not seal: each member must first run 'tidewater member seal', which cannot be undone", name)
		}
	}
	file, err := document.Parse([]byte("a bill of lading"))
	if err != nil {
		return nil, err
	}
	c := &caller{session: s, file: file, random: rand.New(rand.NewPCG(s.Seed, 0xca))}
	if s.Live == 0 {
		s.Live = 10_000
	}
	s.Progress("issuing %d bills to work on", s.Live)
	var issues errgroup.Group
	issues.SetLimit(bulkBatch)
	for range s.Live {
		issues.Go(func() error {
			if s.ctx.Err() == nil && c.call(true) != load.Saved {
				return errors.New("an issue has failed")
			}
			return s.ctx.Err()
		})
	}
	if err := issues.Wait(); err != nil {
		return nil, fmt.Errorf("%w: %q", err, s.complaints)
	}
	if wrong, err := c.readBack(c.idle); err != nil {
		return nil, err
	} else if wrong > 0 {
		return nil, fmt.Errorf("%d new bills read wrongly: %q", wrong, s.complaints)
	}
	return c, nil
}

// next draws a call. It returns the bill as it is, or with version 0 if it is new, and as it must be afterwards.
func (c *caller) next(issue bool) (sender int, before, after namedBill) {
	sender, before, holder, customer := c.draw(issue)
	if before.version == 0 {
		before.id = fmt.Sprintf("%s/B%016X", c.cast.Names[sender], rand.Uint64())
	}
	return sender, before, namedBill{id: before.id, holder: holder, customer: fmt.Sprint("customer-", customer), version: before.version + 1}
}

// draw must not allocate. The collector could make it wait, with the lock that every call needs, and that would count as the system's time.
func (c *caller) draw(issue bool) (sender int, bill namedBill, holder int, customer uint32) {
	c.idleMu.Lock()
	defer c.idleMu.Unlock()
	holder, customer = c.cast.Bank(c.random.Uint64()), c.random.Uint32()
	if issue || len(c.idle) == 0 || c.random.Float64() < issueShare {
		return c.cast.Carrier(c.random.Uint64()), bill, holder, customer
	}
	i, last := c.random.IntN(len(c.idle)), len(c.idle)-1
	bill, c.idle[i], c.idle = c.idle[i], c.idle[last], c.idle[:last]
	if c.random.Float64() >= c.Handovers {
		holder = bill.holder
	}
	return bill.holder, bill, holder, customer
}

// call makes one write. A bill whose write is not answered rightly is left alone from then on.
func (c *caller) call(issue bool) load.Outcome {
	sender, before, after := c.next(issue)
	to := trade.Party{Member: c.cast.Names[after.holder], Customer: after.customer}
	action := client.Action{Event: trade.Event{Op: trade.OpTransfer, Document: before.id, Holder: to}}
	if before.version == 0 {
		_, number, _ := strings.Cut(before.id, "/")
		action = client.NewBill{File: c.file, Number: number, Holder: to, Blank: true}.Action()
	}
	done, err := c.clients[sender].Do(c.calls, action, client.AtVersion(before.version))
	outcome := load.Wrong
	switch {
	case err != nil:
		if _, outcome = classify(err); outcome == load.Refused { // Nothing races.
			outcome = load.Wrong
		}
	case done.Event.Document != after.id || done.Event.Holder != to || done.Event.Version != before.version || done.Position <= before.position ||
		done.Unreadable || (done.SealedID != "") != (c.Calls == SealedCalls) || before.version > 0 && done.SealedID != before.sealedID:
		err = fmt.Errorf("it was answered as %q, %+v, at position %d", done.Event.Describe(), done.Sealed, done.Position)
	default:
		after.sealedID, after.position = done.SealedID, done.Position
		c.idleMu.Lock()
		defer c.idleMu.Unlock()
		c.idle = append(c.idle, after)
		return load.Saved
	}
	c.complain(outcome, func() string {
		return fmt.Sprintf("%s, version %d of %s: %v", c.cast.Names[sender], after.version, after.id, err)
	})
	return outcome
}

// readBack has some bills read by their holders, and returns how many differ from the model.
func (c *caller) readBack(bills []namedBill) (wrong int, _ error) {
	differs := make([]bool, len(bills))
	var reads errgroup.Group
	reads.SetLimit(bulkBatch)
	for i, want := range bills {
		reads.Go(func() error {
			got, err := c.clients[want.holder].Bill(c.calls, client.Read{}, want.id)
			for isFillingBook(err) && c.ctx.Err() == nil {
				got, err = c.clients[want.holder].Bill(c.calls, client.Read{}, want.id)
			}
			if err != nil && client.ResultOf(err) != client.Refused {
				return err
			}
			holder := trade.Party{Member: c.cast.Names[want.holder], Customer: want.customer}
			if differs[i] = err != nil || got.ID != want.id || got.Holder != holder || got.Version != want.version || got.SealedID != want.sealedID; differs[i] {
				c.complain(load.Wrong, func() string { return fmt.Sprintf("reading back %+v: %+v, %v", want, got, err) })
			}
			return nil
		})
	}
	err := reads.Wait()
	return len(slices.DeleteFunc(differs, func(d bool) bool { return !d })), err
}

// isFillingBook tells whether a read has run out of time on a long feed. Asking again gets further.
func isFillingBook(err error) bool {
	e, ok := errors.AsType[*client.Error](err)
	return ok && e.Rule == client.RuleBook && errors.Is(err, context.DeadlineExceeded)
}
