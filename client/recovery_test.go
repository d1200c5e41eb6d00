package client_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/member/feed"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// recoverFrom makes all but the first entries void, and returns the trust that the order gives. The same nodes go on.
func (f *fakes) recoverFrom(size uint64) *receipt.Trust { return f.recoverBeside(size, size, size) }

// recoverBeside is recoverFrom for a base that shares only some entries with the ledger, and may have a tail.
func (f *fakes) recoverBeside(shared, certified, size uint64, details ...byte) *receipt.Trust {
	f.mu.Lock()
	defer f.mu.Unlock()
	kept, id := f.entries[:shared], f.Genesis.ID()
	f.entries, f.tree = nil, merkle.Tree{}
	for _, e := range kept {
		f.append(e)
	}
	for f.tree.Size() < size {
		f.appendRoot()
	}
	f.set.Number++
	checkpoints := slices.Compact([]merkle.Prefix{{Size: certified, Root: must(merkle.Root(&f.tree, certified))}, {Size: size, Root: f.tree.Root()}})
	base := entry.Base{Size: size, Edge: must(merkle.EdgeAt(&f.tree, size)).Hashes(), Checkpoints: checkpoints}
	o := &entry.Order{Plan: entry.Plan{Base: base, Lineage: entry.HashLinks(nil), Time: f.now(), Set: f.set, Needs: len(f.Members), Details: details}}
	for _, m := range f.Members {
		o.Electors = append(o.Electors, entry.Elector{Name: m.Name, Key: m.GovernanceKey})
	}
	for _, m := range f.Members {
		o.Consents = append(o.Consents, entry.Consent{Member: m.Name, Signature: m.Governance.Sign(o.Message(id))})
	}
	slices.SortFunc(o.Consents, func(a, b entry.Consent) int { return strings.Compare(a.Member, b.Member) })
	f.append(o.Entry())
	f.appendRoot()
	f.links = []entry.Link{o.Link(id)}
	lineage := receipt.Lineage{Genesis: f.Genesis.Hash(), First: f.Genesis.FirstSet(), Links: f.links}
	return must((&receipt.Order{Entries: [][]byte{o.Entry()}, Lineage: lineage}).Installed(id))
}

// The order comes while the client waits for a second node's word.
func TestAConflictWithAnEntryThatIsVoidByNowRefusesNothing(t *testing.T) {
	doubting(t, "n2", nil, func(t *testing.T, f *busyRows, c *client.Client) {
		f.change(func() {
			f.onWrite = func(call *fakeCall, q *entry.Request) {
				if len(f.requests) == 1 {
					call.refuseFor(f.rival(q.Member, trade.PutRecord("key", 0, []byte("void"), false)))
				} else if f.links != nil {
					call.answer(f.save(q))
				}
			}
		})
		time.AfterFunc(200*time.Millisecond, func() { c.TakeUp(f.recoverFrom(2)) })
		if _, err := c.Write(t.Context(), trade.PutRecord("key", 0, []byte("own"), false)); err != nil {
			f.change(func() { t.Errorf("%d writes are saved, and the caller is told: %v", len(f.saved), err) })
		}
	})
}

func TestALedgerTimeThatIsVoidDatesNoRequest(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const jump = 10000 * time.Hour
		f := strangers(t)
		f.skew, f.dead["n2"], f.dead["n3"] = jump, true, true
		c := f.open("", client.Options{})
		save(t, c, record(1))
		f.change(func() { f.skew, f.ahead = 0, map[string]time.Duration{"n1": jump} })
		c.TakeUp(f.recoverFrom(2))
		save(t, c, record(2))
		f.change(func() {
			if expiry := f.requests[len(f.requests)-1].Expiry; expiry > f.now().Add(11*time.Minute) {
				t.Errorf("at %v, a request expires at %v", f.now(), expiry)
			}
		})
	})
}

func TestAFeedHandsOnNoVoidEventThatItHasFetchedAhead(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		for i := range 4 {
			save(t, c, record(i))
		}
		f.change(func() {
			f.onCall = func(call *fakeCall) bool { // a call at the ledger's end waits
				return call.Kind == protocol.KindEvents && must(protocol.ParseEvents(call.Body)).From >= f.tree.Size()
			}
		})
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		var handled []string
		reader := must(feed.Open(ctx, c, client.Query{From: 2, Limit: 2}, ""))
		reader.Handle = func(_ context.Context, events []client.Event) error {
			if handled = append(handled, events[0].Details.Document); len(handled) > 1 {
				stop()
				return nil
			}
			time.Sleep(5 * time.Second)
			c.TakeUp(f.recoverFrom(4))
			save(t, c, record(9))
			return nil
		}
		if err := reader.Follow(ctx); err != nil || !slices.Equal(handled, []string{"key0", "key9"}) {
			t.Errorf("it has handled %v, and ends with %v", handled, err)
		}
	})
}
