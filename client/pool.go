package client

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

// TCP stops for a round trip at each lost packet, and then halves its rate. At 160 ms, with one packet lost in
// 1,000, a connection carries only about 1.5 Mbit/s on time. So writes to a distant node are spread over as
// many connections as keep each within what TCP sends even from a cold start.

const (
	// linkTurn is how long calls keep to one link, so that they and their answers share packets.
	linkTurn = time.Millisecond
	// nearTurn is that for writes to a near node, so that the answers of a whole commit share a packet and a certificate.
	// Once nearShare bytes are in flight on that link, the work of checking them is worth sharing too.
	nearTurn  = 16 * time.Millisecond
	nearShare = 64 << 10
	// distantTurn is that for writes to a distant node, where the answers of a turn also share a certificate.
	distantTurn = 4 * time.Millisecond
	linkShare   = 14 << 10 // bytes in flight: TCP's first window
	maxLinks    = 64       // that a client opens by itself to one node
	maxDials    = 32       // at once
	linkIdle    = time.Minute
)

var errIdle = errors.New("it was no longer needed")

// spread is how a node's links share the writes. It is guarded by writer.mu.
type spread struct {
	current *link
	until   time.Duration
	dials   int           // under way
	restAt  time.Duration // no more are begun before this, after one has failed
}

// pick returns the link whose turn it is, or nil. No call waits for the pool to grow.
func (n *node) pick() *link {
	links := n.openLinks()
	if len(links) == 0 {
		return nil
	}
	if len(links) < n.client.options.Connections && n.filling.CompareAndSwap(false, true) {
		go n.fill()
	}
	if len(links) == 1 {
		return links[0]
	}
	return inTurn(links, n.client.elapsed(), linkTurn)
}

func inTurn(links []*link, now, turn time.Duration) *link {
	return links[int64(now/turn)%int64(len(links))]
}

// fill dials one link at a time, so that a new entry node is not met by a storm of handshakes.
func (n *node) fill() {
	defer n.filling.Store(false)
	// A node that takes no writes gets more links only as long as calls come its way.
	for more := true; more && len(n.openLinks()) < n.client.options.Connections; more = n == n.client.network.entry.Load() {
		if !n.addLink() {
			n.client.sleep(longestRedial, n.life.Done())
			return
		}
	}
}

func (n *node) addLink() bool {
	if !n.client.network.enter() {
		return false
	}
	defer n.client.background.Done()
	l, err := n.openAgain(n.life)
	if err == nil {
		n.enlist(l)
	}
	return err == nil
}

// pickToWrite is pick for a write. At a distant node it takes the link that owes least, which is not one that has
// just lost a packet. It returns nil too while all are overloaded and more are about to open. It needs writer.mu.
func (n *node) pickToWrite(now time.Duration) *link {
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
	if now < s.until && s.current.load < linkShare {
		return s.current
	}
	load := 0
	for _, l := range links {
		load += l.load
	}
	if load > 3*linkShare {
		n.widenFor(load*3/2, now) // more than is needed now, since dialling takes two round trips
	}
	// Rounding keeps light traffic on the first links, so that the others can close.
	l = slices.MinFunc(links, func(a, b *link) int { return cmp.Compare(2*a.load/linkShare, 2*b.load/linkShare) })
	if l.load > 8*linkShare && s.dials > 0 && s.restAt == 0 {
		return nil
	}
	s.current, s.until = l, now+distantTurn
	return l
}

// prepare opens the links that a distant node would need to take all unfinished writes.
func (w *writer) prepare(n *node) {
	w.mu.Lock()
	defer w.mu.Unlock()
	n.widenFor(w.box.Pending(), w.client.elapsed())
}

// widenFor dials until there are links for so many bytes in flight. It needs writer.mu.
func (n *node) widenFor(load int, now time.Duration) {
	s, open := &n.spread, len(n.openLinks())
	for wanted := min(maxLinks, 1+load/linkShare); open+s.dials < wanted && s.dials < n.client.network.mostDials(now) && now >= s.restAt; s.dials++ {
		go n.widen()
	}
}

func (n *node) widen() {
	opened, w := n.addLink(), &n.client.writer
	w.mu.Lock()
	defer w.mu.Unlock()
	if n.spread.dials, n.spread.restAt = n.spread.dials-1, 0; !opened {
		n.spread.restAt = n.client.elapsed() + longestRedial
	}
	w.rouse()
}

// closeIdle runs once a tick, and ends the links that pickToWrite added and has not used for long. It needs network.mu.
func (n *node) closeIdle() {
	links := n.openLinks()
	for _, l := range links[min(len(links), n.client.options.Connections):] {
		if l.idleFor(tick) > linkIdle {
			l.close(errIdle)
		}
	}
}
