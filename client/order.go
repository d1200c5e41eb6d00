package client

import (
	"hash/maphash"
	"sync"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// Nothing keeps two requests in order: signers race, a node checks requests side by side, and either may be sent
// again. So a batch is held out of the queue until every earlier write on its subjects has a result.
// Within a request the leader keeps the order, in every copy: it saves no write while an earlier one is open.

// order has, for each subject, the line of the unfinished writes that touch it. It is guarded by writer.mu.
type order struct {
	last   map[uint64]*place
	held   map[*batch]struct{}
	recent []*pending // that were held, and have yet to hurry what they wait for
}

// place is a write's in the line of one subject: a row or a reference.
type place struct {
	subject       uint64 // a hash, so a rare collision only keeps an order that did not matter
	before, after *place
	batch         *batch // in which the write was admitted
}

// waits is 1 if the place holds its batch back, and otherwise 0.
func (p *place) waits() int {
	if p != nil && p.before != nil && p.before.batch != p.batch {
		return 1
	}
	return 0
}

var (
	hashSeed = maphash.MakeSeed()
	keyRoom  = sync.Pool{New: func() any { return new([2 * entry.MaxDocumentLength]byte) }}
)

// findPlaces gives a write a place for each row and reference that it touches.
func (p *pending) findPlaces(write *entry.Write) {
	if p.places = p.ownPlaces[:0]; p.governing {
		p.places = append(p.places, place{}) // proposals and votes keep their order among themselves
		return
	}
	room := keyRoom.Get().(*[2 * entry.MaxDocumentLength]byte)
	defer keyRoom.Put(room)
	trade.Keys(room[:0], *write, func(key []byte) { p.places = append(p.places, place{subject: maphash.Bytes(hashSeed, key)}) })
	if write.Ref != "" {
		p.places = append(p.places, place{subject: maphash.String(hashSeed, write.Ref)})
	}
}

// admit queues a new batch, or holds it. Writes that wait one behind another share a request, whatever
// Options.MaxBatch says, since a busy key would otherwise get one write in each round trip. It needs w.mu.
func (w *writer) admit(b *batch) {
	o, writes := &w.order, b.writes
	if ahead := o.nearestAhead(b); ahead != nil && ahead.waits > 0 && ahead.hasRoom(writes[0], len(writes), b.bytes, entry.MaxWrites) {
		ahead.add(writes...)
		b = ahead
	}
	for _, p := range writes {
		for i := range p.places {
			at := &p.places[i]
			if at.batch, at.before = b, o.last[at.subject]; at.before != nil {
				at.before.after = at
			}
			o.last[at.subject], b.waits = at, b.waits+at.waits()
		}
	}
	if b.waits == 0 {
		w.queue.pushFresh(b)
		return
	}
	o.held[b], o.recent = struct{}{}, append(o.recent, writes...)
}

// nearestAhead returns the latest of the batches that a new one must not pass, or nil. To join that one keeps
// every line in the order of its batches, so none can wait for itself.
func (o *order) nearestAhead(b *batch) (nearest *batch) {
	for _, p := range b.writes {
		for i := range p.places {
			if last := o.last[p.places[i].subject]; last != nil && (nearest == nil || last.batch.order > nearest.order) {
				nearest = last.batch
			}
		}
	}
	return nearest
}

// leave takes a write that this client will save no more out of its lines, and queues what waited only for it. It needs w.mu.
func (w *writer) leave(p *pending) {
	if p.outOfLine {
		return
	}
	p.outOfLine = true
	for i := range p.places {
		at := &p.places[i]
		before, after := at.before, at.after
		own, next := -at.waits(), -after.waits()
		if at.before, at.after = nil, nil; before != nil {
			before.after = after
		}
		switch {
		case after != nil:
			after.before = before
			w.adjust(after.batch, next+after.waits()) // first, since the wait may only be passing on within one batch
		case before != nil:
			w.order.last[at.subject] = before
		default:
			delete(w.order.last, at.subject)
		}
		w.adjust(at.batch, own)
	}
}

// adjust changes how many places hold a batch back, and queues it if that was the last.
func (w *writer) adjust(b *batch, change int) {
	if b.waits += change; change == 0 || b.waits > 0 {
		return
	}
	delete(w.order.held, b)
	if w.client.elapsed()-b.began > newFor {
		w.queue.pushOld(b)
	} else {
		w.queue.pushFresh(b)
	}
	w.rouse()
}

// usedUp tells whether an entry has taken the version or reference of a write that a node calls unknown. That
// entry may be the write, but no other can be any more.
func usedUp(r *protocol.Result) bool {
	return r.Outcome == protocol.Unknown && (r.Rule == protocol.RuleNoHistory || r.Rule == protocol.RuleRepeatWaits || r.Rule == protocol.RuleLostEntry)
}

// hurryAhead takes all that new writes wait for to the front of the backlog. In an outage every write is new
// for a while, so only those count that still are as it ends. It needs w.mu.
func (w *writer) hurryAhead(now time.Duration) {
	o := &w.order
	for len(o.recent) > 0 && now-o.recent[0].began > newFor {
		o.recent[0], o.recent = nil, o.recent[1:]
	}
	if w.entry == nil {
		return
	}
	hurry := func(at *place) {
		if at != nil && !at.batch.hurried {
			if w.queue.backlog.hurry(at.batch); at.batch.waits > 0 {
				o.recent = append(o.recent, at.batch.writes...)
			}
		}
	}
	for ; len(o.recent) > 0; o.recent = o.recent[1:] {
		for p, i := o.recent[0], 0; i < len(p.places) && !p.finished; i++ {
			hurry(&p.places[i])
			hurry(p.places[i].before)
		}
	}
	o.recent = nil
}
