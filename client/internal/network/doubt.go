package network

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/budget"
)

// What kills one connection to a node, such as a firewall's restart, has most likely killed them all. So once one has left
// a ping unanswered for a round trip, the client pings the others, and dials a spare beside them. If any answers, the spare is
// dropped. If the spare is answered first, it replaces them all.

// doubtAfter, and a round trip, is how long a ping may be unanswered before that happens. For the spare it doubles with each strike.
const doubtAfter = budget.Spare

var errOutrun = errors.New("it was silent, while a new connection was answered")

// A spare is a link that is opened beside a node's present ones, or beside its dial. The node's own goroutine takes it over.
type spare struct {
	detour bool // the node is down, and is dialled directly meanwhile
	guided bool // it was to replace a detour
	cancel context.CancelFunc
	done   chan struct{} // closed once link or err is set
	link   *Link
	err    error
}

// openSpare needs Network.mu.
func (n *Node) openSpare(detour bool, open func(context.Context) (*Link, error)) {
	if n.network.stopped {
		return
	}
	ctx, cancel := context.WithCancel(n.life)
	s := &spare{detour: detour, guided: n.detoured(), cancel: cancel, done: make(chan struct{})}
	n.spare = s
	n.network.config.Background.Go(func() {
		defer cancel()
		defer close(s.done)
		l, err := open(ctx)
		n.network.mu.Lock()
		defer n.network.mu.Unlock()
		if s.link, s.err = l, err; err == nil && ctx.Err() != nil {
			l.close(errIdle)
		} else if err == nil && detour {
			n.endDial()
			n.wake.Raise()
		}
	})
}

// dropSpare needs Network.mu.
func (n *Node) dropSpare() {
	if n.spare.cancel(); n.spare.link != nil {
		n.spare.link.close(errIdle)
	}
	n.spare = nil
}

// checkDoubt runs once a tick, and tells whether it has closed the node's links. struck says that one has just been
// closed for its silence. It needs Network.mu.
func (n *Node) checkDoubt(struck bool) (closed bool) {
	links, was := n.openLinks(), n.inDoubt
	if n.inDoubt = slices.ContainsFunc(links, func(l *Link) bool { return l.overdue(0) }); n.inDoubt && !was {
		n.challengePath()
	} else if was && !n.inDoubt {
		n.network.update()
	}
	switch lively := slices.ContainsFunc(links, (*Link).lively); {
	case lively && n.spare != nil:
		n.dropSpare()
	case !lively && n.spare == nil && slices.ContainsFunc(links, (*Link).needsSpare):
		n.openSpare(false, n.openEitherWay)
	}
	outrun := n.spare != nil && n.spare.link != nil && n.spare.link.answered.Load()
	for _, l := range links {
		switch {
		case outrun:
			l.close(errOutrun)
		case struck && l.overdue(l.patience()): // or the calls that are sent again would meet the next dead link
			l.close(errSilent(l.unanswered()))
		case l.guide != nil && l.guide.gone() && l.overdue(0):
			l.close(errSilent(l.unanswered()))
		}
	}
	return outrun && len(links) > 0
}

// patience returns how often the time is doubled for which the link may be silent before it is replaced. One to a distant node on which
// no caller waits, while a near node takes the writes, gets long. Its path may be full, and the handshakes of all clients would
// then keep it so. It needs Network.mu.
func (l *Link) patience() int {
	const unneeded = 4
	n := l.Node
	if entry := n.network.entry.Load(); entry == nil || entry.distant.Load() || entry.inDoubt || !n.distant.Load() || l.awaited() {
		return n.strikes
	}
	return max(n.strikes, unneeded)
}

// awaited tells whether a call is open other than those by which the client watches the node.
func (l *Link) awaited() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, call := range l.calls {
		switch call.waiter.(type) {
		case ignored, probeCall, *timing:
		default:
			if !call.patient {
				return true
			}
		}
	}
	return false
}

// needsSpare needs Network.mu. Strikes do not put the spare off for long while a caller waits, since it takes over only if it is answered first.
func (l *Link) needsSpare() bool {
	return l.overdue(l.patience()) || l.stillFor() >= budget.LongestSpare && l.awaited()
}

// overdue needs Network.mu.
func (l *Link) overdue(strikes int) bool { return l.stillFor() >= (doubtAfter+l.bestTrip())<<strikes }

// challengePath challenges every link that goes to the same machine first. If a caller waits for the node, it also challenges
// those that would replace it. It needs Network.mu.
func (n *Node) challengePath() {
	first, awaited := cmp.Or(n.guide.Load(), n), slices.ContainsFunc(n.openLinks(), (*Link).awaited)
	for _, other := range n.network.nodes {
		if cmp.Or(other.guide.Load(), other) == first || awaited {
			other.challengeAll()
		}
	}
}

func (n *Node) challengeAll() {
	for _, l := range n.openLinks() {
		l.challenge()
	}
}

func errSilent(silence time.Duration) error {
	return errors.New("the node was silent for " + silence.Round(tick).String())
}
