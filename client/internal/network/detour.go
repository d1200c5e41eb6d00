package network

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/budget"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/transport/detour"
	"tidewater.example/tidewater/internal/transport/hedge"
)

// A client is stranded while no node that it reaches directly can serve its writes, as when its own is catching up or is
// cut off from the leader. So is one that reaches a single member's nodes, and does not trust them. It then has a node in
// reach carry its connections to those that it cannot dial. TLS runs from end to end, so those are nodes like any others,
// and are chosen, trusted and checked by the same rules.

const (
	// strandedAfter lets a quick election pass without detours.
	strandedAfter = budget.Stranded
	// A detour costs three handshakes, just when the nodes may be busy with an election. So only two open at first. If they do
	// not serve after firstDetours, all the others follow together. They follow detourRest apart if a guide is starved of processor
	// time, or if they have failed within detourMemory.
	firstDetours = budget.FirstDetours
	detourRest   = 250 * time.Millisecond
	detourMemory = 10 * time.Second
	// longestBusy limits the wait for a guide that was late only once, as after a pause.
	longestBusy = time.Second
	// detoursKept is how long detours outlast the need for them. A node that has just caught up may fall behind again.
	detoursKept   = 10 * time.Second
	mostGuides    = 2 // that are asked for one detour
	mostWitnesses = 2 // which can outvote the one node in reach
)

// detours is guarded by Network.mu.
type detours struct {
	stranded, served time.Duration // for how long the client has been; one of them is 0
	restUntil        time.Duration
	allAt            time.Duration // when the first two have had their time
	reserveAt        time.Duration // no other node is tried as the reserve before this
}

// guiding tells a guide that is short of processor time from a target that is dead. Only the second is a reason to ask
// for more detours than are needed. It is guarded by Network.mu.
type guiding struct {
	knocks    int           // handshakes that it has yet to finish
	busyUntil time.Duration // when a detour's other two handshakes should be over, if they are as late as the first
	slow      bool          // its last handshake was so late that those will outlast busyUntil
}

func (g guiding) busy(now time.Duration) bool { return g.knocks > 0 || now < g.busyUntil }

// knock makes the handshake with a guide.
func (n *Node) knock(ctx context.Context) (handshake, error) {
	w, began := n.network, n.network.elapsed()
	w.mu.Lock()
	n.guiding.knocks++
	w.mu.Unlock()
	h, err := n.connect(ctx, transport.DetourProtocol, nil)
	w.mu.Lock()
	defer w.mu.Unlock()
	if n.guiding.knocks--; err == nil {
		now := n.network.elapsed()
		late := now - began - 2*n.roundTrip
		n.guiding.busyUntil, n.guiding.slow = now+min(4*late, longestBusy), 4*late > longestBusy
	}
	return h, err
}

func (n *Node) detoured() bool { return n.guide.Load() != nil }

// gone tells whether the client has no direct way to the node. It has one to a node that hangs up on it. It needs Network.mu.
func (n *Node) gone() bool {
	_, hungUp := errors.AsType[HangUp](n.trouble)
	return n.detoured() || !n.up && !hungUp
}

// checkDetours runs once a tick. It needs w.mu.
func (w *Network) checkDetours(now time.Duration) {
	var guides, targets, direct, detoured []*Node // the last two could serve a call now
	opening := 0
	for _, n := range w.nodes {
		if n.spare != nil && n.spare.detour && n.spare.err != nil {
			n.dropSpare()
			n.detourFailed = true
		} else if n.spare != nil && n.spare.detour || n.detoured() && !n.up {
			opening++
		}
		if n.up && now-n.triedDetour > longestRedial {
			n.triedDetour, n.detourFailed = 0, false
		}
		if !n.gone() && !n.inDoubt {
			guides = append(guides, n)
		} else if n.spare == nil && (n.inDoubt || !n.up && len(n.openLinks()) == 0) {
			targets = append(targets, n)
		}
		if serves := w.serves(n); serves && n.detoured() {
			detoured = append(detoured, n)
		} else if serves {
			direct = append(direct, n)
		}
	}
	d := &w.detours
	if entry := w.entry.Load(); entry != nil && entry.suspect != 0 && !entry.crowded() { // its writes have waited for that long already
		d.stranded = strandedAfter
	}
	_, suffice := witnesses(detoured, nil)
	kept, served := witnesses(direct, slices.Clone(detoured))
	if served || len(guides) == 0 { // no detour is tried again now, so the failures would grow stale
		for _, n := range w.nodes {
			n.detourFailed = false
		}
	}
	if len(direct) == 0 {
		w.leaveForDetour(detoured, now)
	}
	if served {
		if reserve := w.keepReserve(direct, detoured, targets, opening, now); reserve != nil {
			kept = append(kept, reserve)
		}
		if d.stranded, d.served = 0, d.served+tick; d.served >= detoursKept {
			w.closeDetours(kept)
		}
	} else if d.stranded, d.served = d.stranded+tick, 0; d.stranded >= strandedAfter && !suffice && len(guides) > 0 && !w.config.NoDetours {
		d.open(targets, guides, opening, now)
	} else if d.stranded >= strandedAfter && !suffice && len(guides) == 0 && now >= d.restUntil && len(detoured) > 0 {
		d.restUntil = now + longestRedial
		for _, n := range detoured {
			w.config.Background.Go(n.leaveDetourIfReached)
		}
	}
}

// leaveDetourIfReached is for a client whose detours have outlived their guide, as when that has retired. A node is not dialled while
// its detour lasts, so the client would never find that it could have it as its next guide.
func (n *Node) leaveDetourIfReached() {
	l, err := n.open(n.life, nil, nil)
	if err != nil {
		return
	}
	l.close(errIdle)
	for _, l := range n.openLinks() {
		if l.guide != nil {
			l.close(errIdle)
		}
	}
}

// leaveForDetour sends new writes by a detour as soon as one is open that is as near as a silent entry node. A node whose messages
// do not reach the leader takes over a second to find that out, and says only "busy" meanwhile. It needs w.mu.
func (w *Network) leaveForDetour(detoured []*Node, now time.Duration) {
	entry := w.entry.Load()
	if entry == nil || entry.detoured() || entry.suspect == 0 || entry.silent <= stallAfter || entry.avoidUntil != 0 {
		return
	}
	if slices.ContainsFunc(detoured, func(n *Node) bool { return nearAs(n, entry.roundTrip) }) {
		entry.avoidUntil = now + avoidFor
		w.update()
	}
}

// serves needs w.mu.
func (w *Network) serves(n *Node) bool {
	return n.usable() && !n.inDoubt && n.led() && !w.lags(n) && n.avoidUntil == 0 && (n.suspect == 0 || n.crowded() && n.silent <= longestCrowdWait)
}

// witnesses returns the detours that checked reads need beside the direct nodes, and tells whether the client then has all that it needs.
func witnesses(direct, detoured []*Node) (kept []*Node, enough bool) {
	if len(direct) == 0 {
		return nil, false
	}
	confirms := func(n *Node) bool { return n.Trusted || n.Owner != direct[0].Owner }
	if slices.ContainsFunc(direct, confirms) {
		return nil, true
	}
	kept = slices.DeleteFunc(detoured, func(n *Node) bool { return !confirms(n) })
	slices.SortFunc(kept, func(a, b *Node) int { return cmp.Or(cmp.Compare(a.roundTrip, b.roundTrip), cmp.Compare(a.lot, b.lot)) })
	return kept[:min(len(kept), mostWitnesses)], len(kept) > 0
}

// mayDetour needs Network.mu.
func (n *Node) mayDetour() bool { return !n.network.config.NoDetours && !n.detourFailed }

// open asks for more detours, given how many are opening. The nearest nodes go first, but a node that was leading goes last,
// since it is the likeliest to be out of the guide's reach.
func (d *detours) open(targets, guides []*Node, opening int, now time.Duration) {
	distance := func(n *Node) time.Duration {
		if n.outlook.Leader == n.Name {
			return time.Hour
		}
		return n.roundTrip
	}
	slices.SortFunc(targets, func(a, b *Node) int {
		return cmp.Or(cmp.Compare(a.triedDetour, b.triedDetour), cmp.Compare(distance(a), distance(b)))
	})
	slow := slices.ContainsFunc(guides, func(guide *Node) bool { return guide.guiding.slow })
	for _, n := range targets {
		due, fresh := d.restUntil, n.triedDetour == 0 || now-n.triedDetour >= detourMemory
		if !fresh {
			due += time.Duration(opening) * detourRest // they may be slow only because so many clients ask
		} else if opening < mostWitnesses {
			due = now
		} else if !slow {
			due = d.allAt
		}
		if opening >= mostWitnesses {
			guides = slices.DeleteFunc(guides, func(guide *Node) bool { return guide.guiding.busy(now) })
		}
		if now < due || len(guides) == 0 {
			return
		}
		if now > d.restUntil+longestBusy || d.allAt == 0 { // it is the first in a while
			d.allAt = now + firstDetours
		}
		opening++
		n.triedDetour, d.restUntil = now, now+detourRest
		rand.Shuffle(len(guides), func(i, j int) { guides[i], guides[j] = guides[j], guides[i] })
		asked := slices.Clone(guides[:min(len(guides), mostGuides)])
		n.openSpare(true, func(ctx context.Context) (*Link, error) { return n.openByAny(ctx, hedgeAfter, asked...) })
	}
}

// openEitherWay opens a spare. If a detour is silent, that may be for its guide, so the node is dialled directly too.
func (n *Node) openEitherWay(ctx context.Context) (*Link, error) {
	if guide := n.guide.Load(); guide != nil {
		return n.openByAny(ctx, tick, nil, guide)
	}
	return n.openAgain(ctx)
}

// openByAny takes a nil guide for the direct way.
func (n *Node) openByAny(ctx context.Context, pause time.Duration, guides ...*Node) (*Link, error) {
	return hedge.Race[*Link]{
		Attempt: func(ctx context.Context, number int) (*Link, error) { return n.open(ctx, guides[number], nil) },
		Pause:   pause, Discard: func(l *Link) { l.close(errIdle) },
	}.Among(ctx, len(guides))
}

// closeDetours needs w.mu.
func (w *Network) closeDetours(kept []*Node) {
	for _, n := range w.nodes {
		for _, l := range n.openLinks() {
			if l.guide != nil && n != w.entry.Load() && !slices.Contains(kept, n) && !l.owesAnswer() {
				l.close(errIdle)
			}
		}
	}
}

// connectBy is connect by way of a guide.
func (n *Node) connectBy(ctx context.Context, guide *Node) (handshake, error) {
	h, err := n.askGuide(ctx, guide)
	if err != nil {
		return h, fmt.Errorf("by way of node %s: %w", guide.Name, err)
	}
	return h, nil
}

func (n *Node) askGuide(ctx context.Context, guide *Node) (h handshake, err error) {
	outer, err := guide.knock(ctx)
	if err != nil {
		return h, err
	} else if outer.key != guide.key {
		outer.close()
		return h, errOtherKey(guide)
	}
	raw, err := detour.Ask(ctx, outer.conn, []byte(n.Name))
	if err != nil {
		return h, err
	}
	began := n.network.elapsed()
	h, signing, err := n.network.secure(ctx, raw, transport.ClientProtocol)
	h.trip, h.guide = n.network.elapsed()-began-signing, guide
	return h, err
}
