package network

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

// TCP stops for a round trip at each lost packet, and then halves its rate. At 160 ms, with one packet lost in
// 1,000, a connection carries only about 1.5 Mbit/s on time. So writes to a distant node are spread over as
// many connections as keep each within what TCP sends even from a cold start.

// LinkShare is how many bytes one link to a distant node should have in flight: TCP's first window.
const LinkShare = 14 << 10

const (
	// linkTurn is how long calls keep to one link, so that they and their answers share packets.
	linkTurn = time.Millisecond
	// nearTurn is that for writes to a near node, so that the answers of a whole commit share a packet and a certificate.
	// Once nearShare bytes are in flight on that link, the work of checking them is worth sharing too.
	nearTurn  = 16 * time.Millisecond
	nearShare = 64 << 10
	// distantTurn is that for writes to a distant node, where the answers of a turn also share a certificate.
	distantTurn = 4 * time.Millisecond
	maxLinks    = 64 // that a client opens by itself to one node
	maxDials    = 32 // at once
	linkIdle    = time.Minute
)

var errIdle = errors.New("it was no longer needed")

// spread is how a node's links share the writes. It is guarded by the writer's lock.
type spread struct {
	current *Link
	until   time.Duration
	dials   int           // under way
	restAt  time.Duration // no more are begun before this, after one has failed
}

// pick returns the link whose turn it is, or nil. No call waits for the pool to grow.
func (n *Node) pick() *Link {
	links := n.openLinks()
	if len(links) == 0 {
		return nil
	}
	if len(links) < n.network.config.Connections && n.filling.CompareAndSwap(false, true) {
		go n.fill()
	}
	if len(links) == 1 {
		return links[0]
	}
	return inTurn(links, n.network.elapsed(), linkTurn)
}

func inTurn(links []*Link, now, turn time.Duration) *Link {
	return links[int64(now/turn)%int64(len(links))]
}

// fill dials one link at a time, so that a new entry node is not met by a storm of handshakes.
func (n *Node) fill() {
	defer n.filling.Store(false)
	// A node that takes no writes gets more links only as long as calls come its way.
	for more := true; more && len(n.openLinks()) < n.network.config.Connections; more = n == n.network.entry.Load() {
		if !n.addLink() {
			n.network.Sleep(longestRedial, n.life.Done())
			return
		}
	}
}

func (n *Node) addLink() bool {
	if !n.network.Enter() {
		return false
	}
	defer n.network.config.Background.Done()
	l, err := n.openAgain(n.life)
	if err == nil {
		n.enlist(l)
	}
	return err == nil
}

// PickToWrite is pick for a write. At a distant node it takes the link that owes least, which is not one that has
// just lost a packet. It returns nil too while all are overloaded and more are about to open. It needs the writer's lock.
func (n *Node) PickToWrite(now time.Duration) *Link {
	l, links, s := n.pick(), n.openLinks(), &n.spread
	if l == nil || len(links) == 0 {
		return nil
	}
	if !n.distant.Load() {
		if steady := inTurn(links, now, nearTurn); steady.load < nearShare {
			return steady
		}
		return l
	}
	if now < s.until && s.current.load < LinkShare {
		return s.current
	}
	load := 0
	for _, l := range links {
		load += l.load
	}
	if load > 3*LinkShare {
		n.WidenFor(load*3/2, now) // more than is needed now, since dialling takes two round trips
	}
	// Rounding keeps light traffic on the first links, so that the others can close.
	l = slices.MinFunc(links, func(a, b *Link) int { return cmp.Compare(2*a.load/LinkShare, 2*b.load/LinkShare) })
	if l.load > 8*LinkShare && s.dials > 0 && s.restAt == 0 {
		return nil
	}
	s.current, s.until = l, now+distantTurn
	return l
}

// WidenFor dials until there are links for so many bytes in flight. It needs the writer's lock.
func (n *Node) WidenFor(load int, now time.Duration) {
	s, open := &n.spread, len(n.openLinks())
	for wanted := min(maxLinks, 1+load/LinkShare); open+s.dials < wanted && s.dials < n.network.mostDials(now) && now >= s.restAt; s.dials++ {
		go n.widen()
	}
}

func (n *Node) widen() {
	opened := n.addLink()
	n.network.config.Writer.Relink(func() {
		if n.spread.dials, n.spread.restAt = n.spread.dials-1, 0; !opened {
			n.spread.restAt = n.network.elapsed() + longestRedial
		}
	})
}

// closeIdle runs once a tick, and ends the links that PickToWrite added and has not used for long. It needs Network.mu.
func (n *Node) closeIdle() {
	links := n.openLinks()
	for _, l := range links[min(len(links), n.network.config.Connections):] {
		if l.idleFor(tick) > linkIdle {
			l.close(errIdle)
		}
	}
}
