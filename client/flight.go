package client

import (
	"cmp"
	"slices"
	"sync"

	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/outbox"
	"tidewater.example/tidewater/internal/protocol"
)

// flight is a flight of the outbox as a signed request on a link.
type flight struct {
	*outbox.Flight
	writer     *writer
	link       *network.Link
	request    entry.Request
	id         protocol.RequestID
	unsent     sync.WaitGroup     // until the request is signed, and queued on its link
	unsignable error              // why it was not, if so; set before unsent is done
	refusals   []uncheckedRefusal // in its reply
	oneBody    [1][]byte          // room for a write that is signed alone
}

// wireBytes guesses the bytes of its request or of the reply, whichever is larger.
func (f *flight) wireBytes() int { return 600 + f.Bytes() }

// send signs flights, and sends them together.
func send(run []*outbox.Flight) {
	var owed clearance
	for i, next := range run {
		f, kind := next.Owner.(*flight), protocol.KindWrite
		if f.signsApart() {
			f.unsignable = f.signApart()
		} else {
			f.unsignable = cmp.Or(f.sign(), f.awaitEarlier())
		}
		if f.unsignable != nil {
			f.unsent.Done()
			f.unsigned(f.unsignable)
			continue
		}
		f.link.Abridge()
		if f.Old {
			kind = protocol.KindOldWrite
		}
		if f.Pressed {
			owed = append(owed, f)
		}
		kind, body := f.call(kind)
		if owed != nil && (i+1 == len(run) || run[i+1].Old != f.Old || run[i+1].Owner.(*flight).link != f.link) {
			_ = f.link.Queue(protocol.KindClearance, protocol.Raw(nil), owed)
			owed = nil
		}
		err := f.link.CheckReleases()
		if err == nil {
			err = f.link.Queue(kind, body, f)
		}
		if f.unsent.Done(); err != nil {
			f.failed(err, true)
		}
	}
	for _, f := range slices.Backward(run) {
		f.Owner.(*flight).link.Push(true)
	}
}

// awaitEarlier waits until the flights that f follows have been sent by their signers, and fails if one could not be signed.
func (f *flight) awaitEarlier() error {
	for _, other := range f.After {
		earlier := other.Owner.(*flight)
		if earlier.unsent.Wait(); earlier.unsignable != nil {
			return earlier.unsignable
		}
	}
	return nil
}

// call returns the call that carries a flight's request.
func (f *flight) call(kind protocol.Kind) (protocol.Kind, protocol.Body) {
	if len(f.After) == 0 {
		f.id = protocol.IDOf(&f.request.Signature, nil)
		return kind, &f.request
	}
	after := &protocol.After{Kind: kind, Request: f.request.Append(make([]byte, 0, f.wireBytes()+len(f.Writes)))}
	for _, other := range f.After {
		after.Earlier = append(after.Earlier, other.Owner.(*flight).id)
	}
	f.id = protocol.IDOf(&f.request.Signature, after.Earlier)
	f.After = nil // or a busy key would keep all its flights in memory
	return protocol.KindAfter, after
}

// clearance is a call that a node answers once it has passed some flights on. It comes before the last of them.
type clearance []*flight

func (c clearance) Answered(a network.Answer) {
	w := c[0].writer
	if a.Err != nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.client.elapsed()
	for _, f := range c {
		w.box.Cleared(now, f.Flight, f.link.RoundTrip)
	}
	w.rouse()
}
