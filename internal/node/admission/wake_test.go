package admission

import (
	"testing"
	"testing/synctest"
)

func TestWaitingTakersWakeForWhateverMakesRoom(t *testing.T) {
	fill := func(b *bench, apply bool) []*Ticket[string] {
		b.offer("member", 4, maxUnapplied)
		tickets, _ := b.takeAll(apply)
		return tickets
	}
	for name, prepare := range map[string]func(b *bench) (makeRoom func(), takers int){
		"an offer": func(b *bench) (func(), int) { return func() { b.offer("member", 1, 1) }, 1 },
		"one offer of two": func(b *bench) (func(), int) {
			return func() { b.Offer("member", NewTicket(1, 1, 0, ""), NewTicket(1, 1, 0, "")) }, 2
		},
		"applied": func(b *bench) (func(), int) {
			tickets := fill(b, false)
			return func() { b.Applied(tickets[0]) }, 1
		},
		"applied in a surge": func(b *bench) (func(), int) {
			b.pass(stallAfter + 1)
			b.offer("member", 2*surgeDepth, maxUnapplied)
			b.pass(backlogWait + 1)
			tickets, _ := b.takeAll(false)
			return func() { b.Applied(tickets[0]) }, 1
		},
		"done": func(b *bench) (func(), int) {
			tickets := fill(b, true)
			b.pass(fullAfter + 1)
			b.offer("member", 1, 1)
			return func() { b.Done(tickets...) }, 1
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench()
			defer b.Close()
			makeRoom, takers := prepare(b)
			took := make(chan int, takers)
			for range takers {
				go func() { took <- len(b.Take(1)) }()
			}
			if synctest.Wait(); len(took) > 0 {
				t.Fatalf("%s: there was room already", name)
			}
			makeRoom()
			if synctest.Wait(); len(took) != takers {
				t.Errorf("%s: %d of %d takers woke", name, len(took), takers)
			}
		})
	}
}
