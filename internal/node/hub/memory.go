package hub

import (
	"cmp"
	"context"
	"slices"
)

const (
	// MaxHeldBytes bounds the frames that have partly arrived, and the replies that are unread, on all
	// connections together. Each connection's own limits are of no help against thousands of them.
	MaxHeldBytes = 192 << 20
	// sweepBytes is how much may pass through the connections between two counts of what they hold.
	sweepBytes = 16 << 20
)

// noteGrowth is told of the bytes that connections take on. It never waits.
func (h *Hub) noteGrowth(bytes int) {
	if h.grown.Add(int64(bytes)) >= sweepBytes {
		h.sweepDue.Raise()
	}
}

// sweep closes connections while all together hold too much.
func (h *Hub) sweep(ctx context.Context) {
	for {
		select {
		case <-h.sweepDue:
		case <-ctx.Done():
			return
		}
		h.grown.Store(0)
		var held []holding
		h.conns.Range(func(conn, party any) bool {
			c := conn.(*Conn)
			if bytes := c.Held() + c.socket.outlet.Held(); bytes > 0 {
				held = append(held, holding{c, party.(string), bytes})
			}
			return true
		})
		for _, victim := range excess(held, MaxHeldBytes) {
			_ = victim.conn.Close()
		}
	}
}

type holding struct {
	conn  *Conn
	party string
	bytes int
}

// excess picks the connections to close: each time the largest of the party that holds most. So no party
// pays for another's flood.
func excess(held []holding, limit int) (victims []holding) {
	total, totals := 0, map[string]int{}
	for _, h := range held {
		total, totals[h.party] = total+h.bytes, totals[h.party]+h.bytes
	}
	if total <= limit {
		return nil
	}
	slices.SortFunc(held, func(a, b holding) int { return cmp.Compare(b.bytes, a.bytes) })
	left := map[string][]holding{}
	for _, h := range held {
		left[h.party] = append(left[h.party], h)
	}
	for total > limit {
		most := held[0].party
		for party, bytes := range totals {
			if bytes > totals[most] {
				most = party
			}
		}
		victim := left[most][0]
		victims, left[most] = append(victims, victim), left[most][1:]
		total, totals[most] = total-victim.bytes, totals[most]-victim.bytes
	}
	return victims
}
