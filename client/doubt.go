package client

import (
	"context"
	"errors"
	"slices"
	"time"
)

// What kills one connection to a node, such as a firewall's restart, has most likely killed them all. So once one has left
// a ping unanswered for a round trip, the client pings the others, and dials a spare beside them. If any answers, the spare is
// dropped. If the spare is answered first, it replaces them all.

// doubtAfter, and a round trip, is how long a ping may be unanswered before that happens. It doubles with each strike.
const doubtAfter = 2 * tick

var errOutrun = errors.New("it was silent, while a new connection was answered")

// A spare is a link that is opened beside a node's present ones, or beside its dial. The node's own goroutine takes it over.
type spare struct {
	cancel context.CancelFunc
	done   chan struct{} // closed once link or err is set
	link   *link
	err    error
}

// openSpare needs network.mu.
func (n *node) openSpare(open func(context.Context) (*link, error)) {
	if n.client.network.stopped {
		return
	}
	ctx, cancel := context.WithCancel(n.life)
	s := &spare{cancel: cancel, done: make(chan struct{})}
	n.spare = s
	n.client.background.Go(func() {
		defer cancel()
		defer close(s.done)
		l, err := open(ctx)
		n.client.network.mu.Lock()
		defer n.client.network.mu.Unlock()
		if s.link, s.err = l, err; err == nil && ctx.Err() != nil {
			l.close(errIdle)
		}
	})
}

// dropSpare needs network.mu.
func (n *node) dropSpare() {
	if n.spare.cancel(); n.spare.link != nil {
		n.spare.link.close(errIdle)
	}
	n.spare = nil
}

// checkDoubt runs once a tick, and tells whether it has closed the node's links. struck says that one has just been
// closed for its silence. It needs network.mu.
func (n *node) checkDoubt(struck bool) (closed bool) {
	links, patience := n.openLinks(), (doubtAfter+n.roundTrip)<<n.strikes
	overdue := func(l *link) bool { return n.up && l.stillFor() >= patience }
	was := n.inDoubt
	if n.inDoubt = slices.ContainsFunc(links, overdue); n.inDoubt && !was {
		n.challengeAll()
		if n.spare == nil {
			n.openSpare(n.openAgain)
		}
	}
	if n.spare != nil && slices.ContainsFunc(links, (*link).lively) {
		n.dropSpare()
	}
	outrun := n.spare != nil && n.spare.link != nil && n.spare.link.answered.Load()
	for _, l := range links {
		switch {
		case outrun:
			l.close(errOutrun)
		case struck && overdue(l): // or the calls that are sent again would meet the next dead link
			l.close(errSilent(l.unanswered()))
		}
	}
	return outrun && len(links) > 0
}

func (n *node) challengeAll() {
	for _, l := range n.openLinks() {
		l.challenge()
	}
}

func errSilent(silence time.Duration) error {
	return errors.New("the node was silent for " + silence.Round(tick).String())
}
