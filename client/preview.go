package client

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

// A distant leader's reply takes two round trips: the client's to the leader, and the leader's to a
// majority. But the voters near the client sign half a trip after the leader has appended. So the leader
// sends a preview at once, with its own neighbours' signatures, and the client asks its neighbours for
// the rest. The result is an ordinary certificate, verified like any other. Whatever goes wrong here,
// nothing is done about it, since the reply still follows.

const (
	// leastPreviewTrip is the round trip to the leader from which previews are worth their bytes.
	leastPreviewTrip = 10 * time.Millisecond
	// A neighbour that owes this many answers is asked for no signature, since each open call holds previews.
	maxOwed = 256
)

// findNeighbours notes the nodes that are much nearer than the leader, nearest first. It needs w.mu.
func (w *network) findNeighbours(leader *node) {
	var near []*node
	for _, n := range w.nodes {
		if leader != nil && leader.roundTrip >= leastPreviewTrip && n.roundTrip < leader.roundTrip/2 &&
			n.usable() && n.outlook.Term == leader.outlook.Term {
			near = append(near, n)
		}
	}
	slices.SortFunc(near, func(a, b *node) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	w.neighbours.Store(&near)
}

// askForPreviews does so once, if they could be of use.
func (l *link) askForPreviews() {
	if len(*l.node.client.network.neighbours.Load()) > 0 {
		l.askOnce(protocol.KindPreviews, &l.previews)
	}
}

// takePreview heeds one preview for each open write, so that no node can make the client hold or ask
// for more than its own writes account for.
func (l *link) takePreview(frame protocol.Frame, partial *entry.Certificate) {
	l.mu.Lock()
	l.silence, l.pinged = 0, 0
	call := l.calls[frame.Call]
	b, writes := call.waiter.(*batch)
	heeded := writes && !call.previewed && partial != nil
	if heeded {
		call.previewed = true
		l.calls[frame.Call] = call
	}
	l.mu.Unlock()
	if !heeded {
		return
	}
	if g := l.node.client.gather(partial); g != nil {
		g.add(preview{b, frame.Call, frame.Body})
	}
}

func (l *link) owesLittle() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.urgent < maxOwed
}

// gathering is a certificate that lacks signatures, and the previews that lead to it.
type gathering struct {
	verifier   *verifier
	checkpoint entry.Checkpoint

	mu      sync.Mutex
	signers []entry.Signer
	missing int
	waiting []preview
	whole   *certified
}

type preview struct {
	batch *batch
	call  uint64
	body  []byte
}

// gatherings lets a client's connections share the work on each checkpoint.
type gatherings struct {
	mu     sync.Mutex
	recent [31]*gathering // by size
}

// gather asks the neighbours for the signatures that a certificate lacks. It returns nil if they are too few.
func (c *Client) gather(partial *entry.Certificate) *gathering {
	c.gatherings.mu.Lock()
	defer c.gatherings.mu.Unlock()
	slot := &c.gatherings.recent[partial.Size%uint64(len(c.gatherings.recent))]
	if *slot != nil && (*slot).checkpoint == partial.Checkpoint {
		return *slot
	}
	sets := c.verifier.trust.Load().Sets()
	set := sets[len(sets)-1]
	missing := set.Majority() - len(partial.Signers)
	var asked []*link
	for _, n := range *c.network.neighbours.Load() {
		_, votes := set.Voter(n.name)
		signed := slices.ContainsFunc(partial.Signers, func(s entry.Signer) bool { return s.Node == n.name })
		// One more than are needed, so that one slow disk costs nothing.
		if links := n.openLinks(); votes && !signed && len(links) > 0 && len(asked) <= missing && links[0].owesLittle() {
			asked = append(asked, links[0])
		}
	}
	if partial.Set != set.Number || missing <= 0 || len(asked) < missing {
		return nil
	}
	*slot = &gathering{verifier: c.verifier, checkpoint: partial.Checkpoint, signers: slices.Clone(partial.Signers), missing: missing}
	for _, l := range asked {
		_, _ = l.send(protocol.KindSignature, protocol.AskSignature(partial.Size), openCall{waiter: signatureCall{*slot, l.node.name}})
	}
	return *slot
}

type signatureCall struct {
	*gathering
	voter string
}

func (g signatureCall) answered(a answer) {
	signature, err := protocol.ParseSignature(a.body)
	if a.err != nil || err != nil {
		return
	}
	var ready []preview
	g.mu.Lock()
	if g.missing--; g.missing >= 0 {
		g.signers = append(g.signers, entry.Signer{Node: g.voter, Signature: signature})
	}
	if g.missing == 0 {
		slices.SortFunc(g.signers, func(a, b entry.Signer) int { return strings.Compare(a.Node, b.Node) })
		g.whole = g.verifier.intern(&entry.Certificate{Checkpoint: g.checkpoint, Signers: g.signers})
		ready, g.waiting = g.waiting, nil
	}
	g.mu.Unlock()
	for _, p := range ready {
		p.settle(g.whole)
	}
}

func (g *gathering) add(p preview) {
	g.mu.Lock()
	whole := g.whole
	if whole == nil {
		g.waiting = append(g.waiting, p)
	}
	g.mu.Unlock()
	if whole != nil {
		p.settle(whole)
	}
}

// settle reports the writes that a preview proves saved. All other results wait for the reply.
func (p preview) settle(certificate *certified) {
	b, w := p.batch, p.batch.writer
	saved, reply, err := b.check(answer{body: p.body, certificate: certificate})
	if err != nil {
		return
	}
	var outcomes []outcome
	w.mu.Lock()
	for i, write := range b.writes {
		if reply.Results[i].Outcome == protocol.Saved {
			outcomes = w.finish(outcomes, outcome{write: write, saved: &saved[i]})
		}
	}
	done := len(outcomes) == len(b.writes)
	if done && w.land(b) {
		w.succeed(b)
		w.rouse()
	}
	w.mu.Unlock()
	if done {
		b.link.forget(p.call)
		b.link.node.noteServed()
	}
	if len(outcomes) > 0 {
		w.client.observeSize(certificate.Size)
	}
	deliver(outcomes)
}
