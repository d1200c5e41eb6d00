package client

import (
	"slices"

	"tidewater.example/tidewater/entry"
)

// sign completes a request, of which only the expiry is set. Its bodies go in room if they fit.
func (w *writer) sign(request *entry.Request, writes []*pending, room [][]byte) {
	profile := w.client.profile
	key, number := profile.WriterKey, profile.WriterKeyNumber
	if writes[0].governing {
		key, number = profile.GovernanceKey, profile.GovernanceKeyNumber
	}
	request.Member, request.Key, request.Bodies = profile.Name, number, slices.Grow(room, len(writes))[:len(writes)]
	for i, p := range writes {
		request.Bodies[i] = p.body
	}
	request.Sign(w.client.verifier.trust.Load().ID(), key)
}

// maySignAhead is true in an outage, which leaves time for that where its end does not. A leader that is only
// busy is no reason, since the whole queue would be signed at once, just when processors are short.
// Without a last entry node the ledger's time is unknown.
func (w *writer) maySignAhead() bool {
	return w.entry == nil && w.lastEntry != nil && w.queue.hasUnsigned() && !w.stopped
}

// signAhead signs one waiting batch, if it may. It needs w.mu, and lets go of it meanwhile.
func (w *writer) signAhead() (signed bool) {
	if !w.maySignAhead() {
		return false
	}
	b := w.queue.nextUnsigned()
	if b == nil {
		return false
	}
	request, writes := &entry.Request{Expiry: b.expiry(w.lastEntry.requestTime())}, slices.Clone(b.writes)
	w.mu.Unlock()
	w.sign(request, writes, nil)
	w.mu.Lock()
	if b.link == nil { // else it has left without waiting for this
		b.request = request
	}
	return true
}
