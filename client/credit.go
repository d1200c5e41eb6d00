package client

import (
	"slices"

	"tidewater.example/tidewater/internal/protocol"
)

// credit is a call that a node answers once it has passed some flights on. They then leave the window.
type credit []*batch

// askCredit comes before the last of some flights on one link.
func askCredit(flights []*batch) {
	_, _ = flights[0].link.queue(protocol.KindCredit, protocol.Raw(nil), openCall{waiter: credit(slices.Clone(flights))})
}

func (c credit) answered(a answer) {
	l, w := c[0].link, c[0].writer
	if a.err != nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.client.elapsed()
	for _, b := range c {
		if b.place == 0 {
			continue
		}
		if b.credited, w.flying = true, w.flying-b.cost(); b.round == w.round {
			w.window.credited(b.cost(), b.flying, now-b.left, l.roundTrip, now)
		}
	}
	w.rouse()
}
