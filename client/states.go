package client

import (
	"context"
	"sync"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// State is one bill, credit or drawing as an event has left it. One of its first three fields is set.
type State struct {
	Bill    *trade.BillStanding    `json:"bill,omitempty"`
	Credit  *trade.CreditStanding  `json:"credit,omitempty"`
	Drawing *trade.DrawingStanding `json:"drawing,omitempty"`
	// Later says that this is the state after a later event, since the document's past was lost, out of reach or too long to follow.
	Later bool `json:"later,omitempty"`
	Sealed
}

func stateOf(f *trade.Followed) State {
	if f.Kind == trade.KindBill {
		return State{Bill: f.Bill()}
	}
	return State{Credit: f.Credit()}
}

// tradeEvents returns the span's events of bills and credits, as the ledger has them, and with no descriptions.
func (s *Span) tradeEvents() []Event {
	events := make([]Event, 0, len(s.Entries)) // They are large, so growing would cost more than decoding.
	for _, e := range s.Entries {
		if entry.KindOf(e.Bytes) != entry.KindWrite {
			continue
		}
		event, err := e.undescribed() // the span's reader meets an error itself
		if kind := trade.KindOf(event.Details.Op); err == nil && (kind == trade.KindBill || kind == trade.KindCredit) {
			events = append(events, event)
		}
	}
	return events
}

// findStates notes what state each of a span's events has left.
func (c *Client) findStates(ctx context.Context, order *receipt.Trust, node string, span *Span) error {
	events := span.tradeEvents()
	tracks := tracksOf(events)
	f := follower{timeline: c.timeline(), read: Read{Node: node}, patience: c.options.Timeout / 4}
	if err := f.follow(ctx, tracks, c.followed.recall(order, tracks)); err != nil {
		return err
	}
	c.followed.keep(order, tracks)
	span.after = make(map[uint64][]State, len(events))
	var states []*State
	for _, e := range events {
		span.after[e.Position] = e.After
		for i := range e.After {
			states = append(states, &e.After[i])
		}
	}
	return c.openStates(ctx, states)
}

// followedBytes bounds each of the two generations of recentlyFollowed, at about 80,000 bills.
const followedBytes = 16 << 20

// recentlyFollowed spares a feed's reader the past of documents that it has met lately.
type recentlyFollowed struct {
	mu           sync.Mutex
	order        *receipt.Trust // under which they were followed
	newer, older map[string][]byte
	bytes        int // of newer
}

func (r *recentlyFollowed) recall(order *receipt.Trust, tracks []*track) [][]byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	known := make([][]byte, len(tracks))
	for i := 0; i < len(tracks) && r.order == order; i++ {
		if known[i] = r.newer[string(tracks[i].key)]; known[i] == nil {
			known[i] = r.older[string(tracks[i].key)]
		}
	}
	return known
}

func (r *recentlyFollowed) keep(order *receipt.Trust, tracks []*track) {
	const overhead = 80 // of an entry in a map
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.order != order {
		r.order, r.newer, r.older, r.bytes = order, map[string][]byte{}, nil, 0
	}
	for _, t := range tracks {
		if r.bytes > followedBytes {
			r.newer, r.older, r.bytes = map[string][]byte{}, r.newer, 0
		}
		value := t.document.Encode()
		r.newer[string(t.key)], r.bytes = value, r.bytes+len(t.key)+len(value)+overhead
	}
}
