package state

import (
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/rules"
)

// Request is a member's request, ready to be built into entries, once.
type Request struct {
	*entry.Request
	signed *signed // nil once built, or if there is a denial
	denial *rules.Denial

	// Room for what Build returns, so that the ordered goroutine need not allocate it.
	built    Unit
	outcomes []Outcome
}

// Denial returns the refusal of a request whose signature is wrong, which holds in any state, or nil.
func (r *Request) Denial() *rules.Denial { return r.denial }

// PrepareRequest does all the work on a request that needs no order. Any goroutine may call it.
func (m *Machine) PrepareRequest(r *entry.Request) *Request {
	return m.PrepareRequests([]*entry.Request{r})[0]
}

// PrepareRequests is PrepareRequest for several, whose signatures it checks and rows it reads together.
func (m *Machine) PrepareRequests(requests []*entry.Request) []*Request {
	writes := 0
	for _, r := range requests {
		writes += len(r.Bodies)
	}
	prepared, all, w := make([]*Request, len(requests)), make([]Request, len(requests)), m.newWorkspace(len(requests), writes)
	outcomes, entries, leaves := make([]Outcome, 0, writes), make([][]byte, 0, writes), make([]merkle.Hash, 0, writes)
	for i, r := range requests {
		q, count := &all[i], len(r.Bodies)
		q.Request, q.signed, q.outcomes = r, w.add(count), carve(&outcomes, count)
		q.built.Entries, q.built.Leaves, prepared[i] = carve(&entries, count)[:0], carve(&leaves, count)[:0], q
		s := q.signed
		s.member, s.key, s.expiry = r.Member, r.Key, r.Expiry
		for j, body := range r.Bodies {
			s.writes[j].Write, s.writes[j].malformed = entry.ParseWrite(body)
			s.hashes[j] = merkle.LeafHash(body)
		}
		m.expectSignature(s, merkle.RootOf(s.hashes), r.Signature)
	}
	m.checkAndFetch(w)
	for _, q := range prepared {
		// A key that is not committed may be rolled back, and its number given to another.
		if s, roster := q.signed, m.committed.Load().roster; s.checked && !s.check.OK && roster != nil {
			if key, _ := roster.Key(s.member, s.key); key.Public == s.check.Key {
				q.signed, q.denial = nil, badSignature(s)
				s.release()
			}
		}
	}
	return prepared
}

// Build runs a request's writes at the tip, as the leader does, and makes entries of those that the
// rules allow. It returns their unit, already applied, or nil if there are none. Ledger time never
// runs backward, so a now before the tip's time counts as that.
func (m *Machine) Build(r *Request, now entry.Time) (*Unit, []Outcome) {
	if r.denial != nil {
		return nil, r.deny(r.denial)
	}
	s := r.signed
	r.signed = nil
	defer s.release()
	now = max(now, m.tip.time)
	saved := 0
	err := m.atomically(s, func() error {
		key, denial := m.authenticate(s)
		if denial != nil {
			return denial
		}
		for i := range r.outcomes {
			if r.outcomes[i] = m.buildWrite(s, &key, &s.writes[i], now); r.outcomes[i].IsNew() {
				saved++
			}
		}
		return nil
	})
	if err != nil {
		return nil, r.deny(err)
	}
	if saved == 0 {
		return nil, r.outcomes
	}
	m.finishUnit()
	return m.makeEntries(r, s.hashes, saved, now), r.outcomes
}

func (r *Request) deny(err error) []Outcome {
	for i := range r.outcomes {
		r.outcomes[i] = outcomeOf(err)
	}
	return r.outcomes
}

// makeEntries makes the unit of a request's saved writes.
func (m *Machine) makeEntries(r *Request, hashes []merkle.Hash, saved int, now entry.Time) *Unit {
	header := entry.Header{Time: now, Member: r.Member, Sealed: true}
	header.Seal = entry.Seal{Entries: saved, Key: r.Key, Expiry: r.Expiry, Signature: r.Signature}
	for i := range r.outcomes {
		if !r.outcomes[i].IsNew() {
			header.Seal.Omitted = append(header.Seal.Omitted, entry.Omitted{Index: i, Hash: hashes[i]})
		}
	}
	u := &r.built
	u.Kind, u.Time = entry.KindWrite, now
	for i, body := range r.Bodies {
		if !r.outcomes[i].IsNew() {
			continue
		}
		m.header, header.Sealed = header.Append(m.header[:0]), false
		size := len(m.header) + len(body)
		if size > entry.MaxSize {
			panic(fmt.Sprintf("a request within the limits made an entry of %d bytes", size))
		}
		e := append(append(m.roomForEntry(size), m.header...), body...)
		u.Entries, u.Leaves = append(u.Entries, e), append(u.Leaves, merkle.LeafHash(e))
	}
	return u
}

// entryBlockBytes is how much is allocated at a time for entries. The ledger keeps them for a while, and
// lets go of them in order, so those that share a block go together.
const entryBlockBytes = 32 << 10

func (m *Machine) roomForEntry(size int) []byte {
	if size > entryBlockBytes/8 {
		return make([]byte, 0, size)
	}
	if len(m.entries)+size > cap(m.entries) {
		m.entries = make([]byte, 0, entryBlockBytes)
	}
	return carve(&m.entries, size)[:0]
}
