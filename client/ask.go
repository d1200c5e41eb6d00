package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/protocol"
)

// question is a call that changes nothing, and so may be put to one node after another.
type question struct {
	kind  protocol.Kind
	body  protocol.Body
	node  string        // the only node to ask; empty for any
	fresh bool          // best put to the entry node; otherwise to the nearest follower
	wait  time.Duration // how long the node may rightly take
	avoid string        // a node to ask last
	asked *string       // if set, gets the name of the node that answered
}

// ask puts a question until accept takes an answer, or time runs out.
func (c *Client) ask(ctx context.Context, q question, accept func(body []byte) error) error {
	if ctx.Value(forWrite{}) == nil {
		return c.askAround(ctx, q, accept)
	}
	q.node = ""
	err := c.askAround(ctx, q, accept)
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.unjudged()
	}
	return err
}

func (c *Client) askAround(ctx context.Context, q question, accept func(body []byte) error) error {
	kit := c.takeKit()
	defer c.putKit(kit)
	var (
		began    = c.elapsed()
		changed  chan struct{}
		brief    = true  // kit.timer runs for briefWait, and not yet for the timeout
		box      mailbox // of the attempt in progress, if there is one
		l        *link
		number   uint64
		trickled uint64 // the link's count when the attempt began, or last got more time
		tried    = make([]*node, 0, 1)
		last     *Error
		rest     <-chan time.Time
		pause    = firstPause
	)
	for {
		if box == nil {
			changed = *c.network.changed.Load()
			if l = c.network.choose(&q, tried); l != nil {
				var err error
				box, tried, trickled = kit.mailbox(), append(tried, l.node), l.trickled.Load()
				if number, err = l.send(q.kind, q.body, openCall{waiter: box, patient: q.wait > 0}); err != nil {
					box.answered(answer{err: err})
				}
			} else if last != nil && last.final() && (q.node != "" || last.Rule != RuleForbidden) {
				// Every node in reach has said so. Only the leader's word against a key is final, since a
				// lagging or retired node has not heard of a new one, and may be the first to be reached.
				return last
			} else if q.node != "" && c.network.unlisted(q.node) {
				return c.network.obstacle(q.node)
			} else if rest == nil {
				rest, pause = time.After(pause), min(2*pause, longestPause)
			}
		}
		var news, closed <-chan struct{}
		if !brief || box == nil {
			news, closed = changed, c.life.Done()
		}
		select {
		case a := <-box:
			if kit.box, box = box, nil; a.err == nil {
				a.err = l.withLineage(ctx, func() error { return accept(a.body) })
			}
			if a.err == nil {
				if l.node.noteServed(); q.asked != nil {
					*q.asked = l.node.name
				}
				return nil
			}
			if last = explain(l.node.name, a.err); last.Rule == RuleBadAnswer {
				c.network.distrust(l.node)
			} else if last.Rule == "invalid" || last.final() && l.node == c.network.leader.Load() {
				return last
			}
			continue
		case <-news:
			changed = *c.network.changed.Load()
			if box != nil && q.fresh && q.node == "" && c.network.cutOff(l.node) {
				l.forget(number)
				box, tried = nil, nil
			}
			continue
		case <-rest:
			if rest = nil; box == nil {
				tried = nil
			}
			continue
		case <-closed:
			return errClosed()
		case <-ctx.Done():
		case <-kit.timer.C:
			if _, bounded := ctx.Deadline(); brief {
				if brief = false; !bounded {
					kit.timer.Reset(began + c.options.Timeout + q.wait - c.elapsed())
				}
				continue
			}
			// On a narrow link the answer, or one ahead of it, may still be arriving.
			if box != nil && l.trickled.Load() != trickled {
				trickled = l.trickled.Load()
				kit.timer.Reset(c.options.Timeout)
				continue
			}
		}
		if box != nil {
			l.forget(number)
		}
		if last == nil {
			last = c.network.obstacle(q.node)
		}
		return gaveUp(ctx, last)
	}
}

// briefWait is how long a question that is under way waits only for its answer and its context. Most end
// sooner, and so never contend for the channels that all of a client's calls share.
const briefWait = 20 * time.Millisecond

// kit is what a question needs to wait, kept from one to the next.
type kit struct {
	timer *time.Timer
	box   mailbox // nil while an answer may still come to it
}

func (c *Client) takeKit() *kit {
	k, _ := c.kits.Get().(*kit)
	if k == nil {
		return &kit{timer: time.NewTimer(briefWait)}
	}
	k.timer.Reset(briefWait)
	return k
}

func (c *Client) putKit(k *kit) {
	k.timer.Stop()
	c.kits.Put(k)
}

func (k *kit) mailbox() (box mailbox) {
	if box, k.box = k.box, nil; box == nil {
		box = make(mailbox, 1)
	}
	return box
}

// final tells whether asking again is useless, provided that the node was not lagging.
func (e *Error) final() bool { return e.Result == Refused || e.Rule == protocol.CodeNotFound.String() }

// choose returns a link to the best node that has not been tried, or nil.
func (w *network) choose(q *question, tried []*node) *link {
	leader, first := w.leader.Load(), w.entry.Load()
	if q.kind == protocol.KindDirectory && leader != nil {
		first = leader // nothing in that call makes a follower catch up first
	}
	if q.fresh && q.node == "" && first != nil && len(tried) == 0 {
		if l := first.pick(); l != nil {
			return l
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if q.node != "" {
		if n := w.nodes[q.node]; n != nil && n.usable() && !slices.Contains(tried, n) {
			return n.pick()
		}
		return nil
	}
	var best *node
	var bestCost time.Duration
	for _, n := range w.nodes {
		if !n.usable() || slices.Contains(tried, n) {
			continue
		}
		cost := n.roundTrip
		if !n.led() || n.stuck {
			cost += time.Hour
		}
		if n.name == q.avoid {
			cost += time.Minute
		}
		if (n == leader) != (q.fresh || len(tried) > 0) {
			cost += 20 * time.Millisecond // worth going this much further to spare the leader, or to reach it
		}
		if best == nil || cost < bestCost {
			best, bestCost = n, cost
		}
	}
	if best == nil {
		return nil
	}
	return best.pick()
}

// cutOff tells whether n cannot confirm a read, and another node can.
func (w *network) cutOff(n *node) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	entry := w.entry.Load()
	return entry != nil && entry != n && w.lost(n)
}

// unlisted tells whether the directory of the leader, or else of the entry node, lacks a node, so that waiting for it is useless.
func (w *network) unlisted(name string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	witness := cmp.Or(w.leader.Load(), w.entry.Load())
	return w.nodes[name] == nil && witness != nil && witness.outlook.Directory == w.hash
}
