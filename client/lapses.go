package client

import (
	"cmp"
	"context"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// What a read calls lapsed must stay so. The nodes' clocks can go back, and the date of a committed entry cannot.
// So a read goes only by that date, and has an idle ledger dated once the clocks say that a deadline has come.

// datePatience is how long a read waits for that. It then answers from the date that the ledger has.
const datePatience = 1500 * time.Millisecond

// lapses judges the deadlines of one read.
type lapses struct {
	now  entry.Time // the date of the last entry that the read has seen
	next entry.Time // the earliest deadline that is not past by that, or 0
}

func (l *lapses) isPast(deadline entry.Time) bool {
	if l.now <= deadline {
		l.next = min(cmp.Or(l.next, deadline), deadline)
	}
	return l.now > deadline
}

func (l *lapses) offer(o *trade.Offer) bool { return !o.IsZero() && l.isPast(o.Until) }

func (l *lapses) proposal(p *governance.Proposal, roster *governance.Roster) *governance.Proposal {
	if p = p.At(roster, l.now); p.State == governance.Open {
		l.isPast(p.Deadline)
	}
	return p
}

// withLapses makes a read that judges deadlines. Unless it is stale, it reads again if the ledger's date was behind one that has come.
func withLapses[T any](ctx context.Context, c *Client, read Read, judge func(*lapses) (T, error)) (T, error) {
	var first lapses
	answer, err := judge(&first)
	if err != nil || read.Stale || first.next == 0 || c.network.presentTime(first.now) <= first.next {
		return answer, err
	}
	c.askDate(ctx, read, first.next)
	return judge(new(lapses))
}

// askDate asks for an entry that is dated past a deadline. Only the next read shows whether there is one.
func (c *Client) askDate(ctx context.Context, read Read, deadline entry.Time) {
	ctx, cancel := context.WithTimeout(ctx, datePatience)
	defer cancel()
	q := c.rowsQuestion(ctx, read)
	q.kind, q.body = protocol.KindDate, protocol.JSON(protocol.Date{Deadline: deadline})
	_ = c.ask(ctx, q, func(*link, []byte) error { return nil })
}
