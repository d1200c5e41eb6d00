package outbox

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// A write must not pass an earlier one on the same subject, which is a row or a reference. Within a request the leader
// keeps the order, in every copy: it saves no write while an earlier one is open. But a node checks requests side by side,
// and any request may be lost. So a write leaves in one of three ways:
//
//   - after the earlier write has a result;
//   - behind it in the same request;
//   - in a request that follows that of the earlier write, which the leader judges only once it has settled that one.
//
// A batch that can do none of these is held. If a chain of requests is cut short, the rest follow its head again as that leaves.

// precedence has, for each subject, the line of the unfinished writes that touch it.
//
// It also ranks the batches, so that each waits only for batches of lower rank, and so none waits for itself. Those that
// have flown rank by their first flight, and all the others after them, by their submission.
type precedence struct {
	last          ends
	flown, unsent uint64   // ranks that have been given out
	stirred       []*batch // held ones, ahead of which something has moved
	visits        uint64
	found         []*batch // room for the result of ahead
}

func (o *precedence) rankFlown() uint64  { o.flown++; return o.flown }
func (o *precedence) rankUnsent() uint64 { o.unsent++; return 1<<62 + o.unsent }

// touch is one write in the line of one subject.
type touch struct {
	subject       uint64 // a hash, so a rare collision only keeps an order that did not matter
	before, after *touch
	write         *Write
}

var (
	hashSeed = maphash.MakeSeed()
	keyRoom  = sync.Pool{New: func() any { return new([2 * entry.MaxDocumentLength]byte) }}
)

// findTouches gives a write a touch for each of its rows and references.
func (w *Write) findTouches(write *entry.Write) {
	if w.touches = w.ownTouches[:0]; w.Governing {
		w.touches = append(w.touches, touch{}) // proposals and votes keep their order among themselves
		return
	}
	room := keyRoom.Get().(*[2 * entry.MaxDocumentLength]byte)
	defer keyRoom.Put(room)
	trade.Keys(room[:0], *write, func(key []byte) { w.touches = append(w.touches, touch{subject: maphash.Bytes(hashSeed, key)}) })
	if write.Ref != "" {
		w.touches = append(w.touches, touch{subject: maphash.String(hashSeed, write.Ref)})
	}
}

// enter puts a write at the end of its lines.
func (o *precedence) enter(w *Write) {
	for i := range w.touches {
		at := &w.touches[i]
		if at.write, at.before = w, o.last.swap(at); at.before != nil {
			at.before.after = at
		}
	}
}

// leave takes a write that this client will save no more out of its lines.
func (o *precedence) leave(w *Write) {
	o.stir(w.batch)
	for i := range w.touches {
		at := &w.touches[i]
		before, after := at.before, at.after
		if at.before, at.after = nil, nil; before != nil {
			before.after = after
		}
		switch {
		case after != nil:
			after.before = before
			o.stir(after.write.batch)
		case before != nil:
			o.last.swap(before)
		default:
			o.last.remove(at.subject)
		}
	}
	w.touches = nil
}

func (o *precedence) stir(b *batch) {
	if b.held && !b.stirred {
		b.stirred, o.stirred = true, append(o.stirred, b)
	}
}

// stirBehind stirs the batches that wait for b.
func (o *precedence) stirBehind(b *batch) {
	for _, w := range b.Writes {
		for i := range w.touches {
			if after := w.touches[i].after; after != nil {
				o.stir(after.write.batch)
			}
		}
	}
}

// ahead returns the other batches that have the write just before one of b's. The result is valid until the next call.
func (o *precedence) ahead(b *batch) []*batch {
	clear(o.found)
	if o.found, o.visits = o.found[:0], o.visits+1; b.unordered {
		return nil
	}
	b.visit = o.visits
	for _, w := range b.Writes {
		for i := range w.touches {
			if before := w.touches[i].before; before != nil && before.write.batch.visit != o.visits {
				before.write.batch.visit, o.found = o.visits, append(o.found, before.write.batch)
			}
		}
	}
	return o.found
}

// hold sets a batch aside until those ahead of it have results. Writes that are held one behind another share a request,
// whatever MaxBatch says, since a busy key would otherwise get one write in each round trip.
func hold(b *batch, ahead []*batch) {
	nearest := ahead[0] // to join any other would put b ahead of a batch that it waits for
	for _, other := range ahead {
		if other.rank > nearest.rank {
			nearest = other
		}
	}
	tied := slices.ContainsFunc(ahead, func(other *batch) bool { return other != nearest && other.rank == nearest.rank }) // parts of one flight
	if nearest.held && !tied && nearest.hasRoomFor(b, entry.MaxWrites) {
		nearest.absorb(b)
	} else {
		b.held = true
	}
}

// release queues the held batches that wait for nothing any more, or only for flights that they may follow.
func (o *Outbox) release() {
	for _, b := range o.precedence.stirred {
		if b.stirred = false; b.held && !slices.ContainsFunc(o.precedence.ahead(b), func(other *batch) bool { return !b.mayFollow(other) }) {
			b.held = false
			o.precedence.takeAlong(b, nil)
			o.enqueue(b)
		}
	}
	clear(o.precedence.stirred)
	o.precedence.stirred = o.precedence.stirred[:0]
}

// takeAlong joins to b the batches that wait for nothing else, and are held, to be sent again, or in a given lane. So a pile on one key
// leaves in few requests, and so does a chain that was cut short, in whatever order its requests have come back.
func (o *precedence) takeAlong(b *batch, from *lane) {
	var passed *batch                    // the last that could not join
	for i := 0; i < len(b.Writes); i++ { //nolint:intrange // b grows meanwhile
		for _, at := range b.Writes[i].touches {
			if at.after == nil {
				continue
			}
			switch next := at.after.write.batch; {
			case !next.held && (next.lane == nil || !next.resent() && next.lane != from) || next == passed:
			case b.hasRoomFor(next, entry.MaxWrites) && len(o.ahead(next)) == 1:
				if next.held, passed = false, nil; next.lane != nil {
					next.lane.remove(next)
				}
				b.absorb(next)
			default:
				passed = next
			}
		}
	}
}

// hurry makes all that a new batch waits for new as well. It passes over what has only lately been new, so a long line
// is walked about once a second.
func (o *Outbox) hurry(now time.Duration, waiting *batch) {
	for open := []*batch{waiting}; len(open) > 0; open = open[1:] {
		for _, b := range o.precedence.ahead(open[0]) {
			if now-b.newSince < newFor/2 {
				continue
			}
			if b.newSince, open = now, append(open, b); b.lane == &o.old {
				o.old.remove(b)
				o.enqueue(b)
			}
		}
	}
}
