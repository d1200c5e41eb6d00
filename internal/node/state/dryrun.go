package state

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/rules"
)

// DryRun judges writes against a view by the leader's own code, and saves none. A refusal holds in every later state,
// so any node can check one this way. It belongs to one goroutine, and serves until its view is released.
type DryRun struct {
	scratch *Machine // whose tip is the view
}

// viewRows stands in for a machine's store. Judging one write only gets rows.
type viewRows struct {
	store
	view View
}

func (r viewRows) get(key []byte) ([]byte, error) { return r.view.Get(key) }

// DryRun needs a view that has a roster.
func (v View) DryRun() *DryRun {
	m := &Machine{genesis: v.machine.genesis, id: v.machine.id, log: newVersionLog(smallShape), inline: true, failure: newFailure(), tip: v.at.point}
	m.tip.end = m.log.end
	m.txn = txn{log: m.log, store: viewRows{view: v}}
	return &DryRun{m}
}

// Size returns the number of entries that the view reflects.
func (d *DryRun) Size() uint64 { return d.scratch.tip.size }

// BadSignature returns the refusal of a request that is not signed by the key that it names, or nil.
func (d *DryRun) BadSignature(request *entry.Request) *rules.Denial {
	s := signedAs(request)
	d.scratch.expectSignature(s, merkle.RootOf(request.BodyHashes()), request.Signature)
	if _, denial := d.scratch.authenticate(s); denial != nil && denial.Final {
		return denial
	}
	return nil
}

// Judge returns what the rules make of one write of a request, at the view's own time. It takes the signature for good. A
// write that they allow has a denial that is not final. The error is that of a row which could not be read.
func (d *DryRun) Judge(request *entry.Request, index int) (_ Outcome, err error) {
	m, s := d.scratch, signedAs(request)
	s.trusted = true
	key, denial := m.authenticate(s)
	if denial != nil {
		return Outcome{Denial: denial}, nil
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case readFailure:
			err = cause.err
			m.txn.discard()
		default:
			panic(cause)
		}
	}()
	var w write
	w.Write, w.malformed = entry.ParseWrite(request.Bodies[index])
	// No write is saved out of order, so this one is undone even if the rules allow it.
	return m.buildWrite(alone(m.tip.time), nil, &Request{signed: s}, &key, &w, m.tip.time, true), nil
}

func signedAs(request *entry.Request) *signed {
	return &signed{signature: new(signature), member: request.Member, key: request.Key, expiry: request.Expiry, extras: request.Extras}
}
