package state

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
)

// Unit is a request's entries, or any other single entry, ready to be applied.
type Unit struct {
	Entries [][]byte
	Leaves  []merkle.Hash
	Kind    entry.Kind
	Time    entry.Time  // of writes and root entries; 0 for the rest
	Root    *entry.Root // of a root entry

	signed   *signed // nil if Build made the unit
	position uint64  // for which a root entry's signature was checked
}

// Request is a member's request, ready to be built into entries, once.
type Request struct {
	*entry.Request
	hashes []merkle.Hash
	signed signed
	denial *rules.Denial

	// Room for what Build returns, so that the ordered goroutine need not allocate it.
	built      Unit
	oneOutcome [1]Outcome
	oneEntry   [1][]byte
	oneLeaf    [1]merkle.Hash
}

// sliceOf returns count zero values, in one if that is enough. Requests of a single write are the
// costliest traffic, and so take a single allocation.
func sliceOf[T any](one *[1]T, count int) []T {
	if count == 1 {
		return one[:]
	}
	return make([]T, count)
}

// signed is writes under one signature, or a root entry's signature alone.
type signed struct {
	member  string
	key     uint32
	expiry  entry.Time
	writes  []write
	trusted bool      // the signature needs no check
	checked bool      // check.OK is the answer for check.Key
	check   sig.Check // Message and Signature are set unless trusted

	// Room for the usual case.
	oneWrite     [1]write
	shortMessage [112]byte
}

type write struct {
	entry.Write
	malformed error
	fetched   []*slot
}

// EntryError says which of several entries is invalid.
type EntryError struct {
	Index int
	Err   error
}

func (e *EntryError) Error() string { return e.Err.Error() }

func (e *EntryError) Unwrap() error { return e.Err }

// verify tells whether the signature is key's, with no work if preparation guessed the key right.
func (s *signed) verify(key sig.PublicKey) bool {
	if !s.trusted && (!s.checked || s.check.Key != key) {
		s.checked, s.check.Key, s.check.OK = true, key, sig.Verify(key, s.check.Message, s.check.Signature)
	}
	return s.trusted || s.check.OK
}

// PrepareRequest does all the work on a request that needs no order. Any goroutine may call it.
func (m *Machine) PrepareRequest(r *entry.Request) *Request {
	return m.PrepareRequests([]*entry.Request{r})[0]
}

// PrepareRequests is PrepareRequest for several, whose signatures it checks together.
func (m *Machine) PrepareRequests(requests []*entry.Request) []*Request {
	prepared, f := make([]*Request, len(requests)), newFetcher(m.table)
	for i, r := range requests {
		q := &Request{Request: r, hashes: r.BodyHashes()}
		s := &q.signed
		s.member, s.key, s.expiry, s.writes = r.Member, r.Key, r.Expiry, sliceOf(&s.oneWrite, len(r.Bodies))
		for j, body := range r.Bodies {
			s.writes[j].Write, s.writes[j].malformed = entry.ParseWrite(body)
		}
		m.expectSignature(s, merkle.RootOf(q.hashes), r.Signature)
		prepared[i] = q
		f.add(s)
	}
	f.finish()
	for _, q := range prepared {
		// A key that is not committed may be rolled back, and its number given to another.
		if s, roster := &q.signed, m.committed.Load().roster; s.checked && !s.check.OK && roster != nil {
			if key, _ := roster.Key(s.member, s.key); key.Public == s.check.Key {
				q.denial = badSignature(s)
			}
		}
	}
	return prepared
}

// Denial returns the refusal of a request whose signature is wrong, which holds in any state, or nil.
func (r *Request) Denial() *rules.Denial { return r.denial }

func (m *Machine) expectSignature(s *signed, writes merkle.Hash, signature sig.Signature) {
	s.check.Message = entry.AppendRequestMessage(s.shortMessage[:0], m.id, s.member, s.key, s.expiry, writes)
	s.check.Signature = signature
	if roster := m.tipRoster.Load(); roster != nil {
		key, known := roster.Key(s.member, s.key)
		s.check.Key, s.checked = key.Public, known
	}
}

// PrepareEntries does all the work on whole units that needs no order, on several cores if that
// pays. Any goroutine may call it. Without checkSignatures the entries are trusted, and Apply skips
// their signatures too. An error is an *EntryError, and comes with the units before that entry.
func (m *Machine) PrepareEntries(entries [][]byte, checkSignatures bool) ([]*Unit, error) {
	return m.PrepareEntriesAt(0, entries, checkSignatures)
}

// Rough costs in microseconds, and how much of them is worth another core.
const (
	signatureCost = 15
	entryCost     = 2
	shareCost     = 200
)

// PrepareEntriesAt is PrepareEntries for entries that begin at a known position other than 0. That
// lets it check the signatures of root entries too, which would otherwise be left to Apply.
func (m *Machine) PrepareEntriesAt(first uint64, entries [][]byte, checkSignatures bool) ([]*Unit, error) {
	return m.prepareEntries(first, entries, checkSignatures, 0)
}

// PrepareCertified is PrepareEntriesAt for entries of which a certificate is said to cover those
// below a size. It puts their signatures off: Apply checks each, unless the unit has been Waived.
func (m *Machine) PrepareCertified(first uint64, entries [][]byte, certified uint64) ([]*Unit, error) {
	return m.prepareEntries(first, entries, true, certified)
}

// Waive spares the unit the check of its signature, and no other. The caller must know that a majority
// has certified this very unit after this very log.
func (u *Unit) Waive() { u.signed.trusted = true }

func (m *Machine) prepareEntries(first uint64, entries [][]byte, checkSignatures bool, certified uint64) ([]*Unit, error) {
	units, splitErr := splitUnits(first, entries)
	putOff := sort.Search(len(units), func(i int) bool { return units[i].position >= certified })
	cost := entryCost * len(entries)
	if checkSignatures {
		cost += signatureCost * (len(units) - putOff)
	}
	shares := max(1, min(cost/shareCost, runtime.GOMAXPROCS(0), len(units)))
	if m.inline {
		shares = 1
	}
	errs := make([]*EntryError, len(units))
	forEach(shares, func(share int) {
		from, to := share*len(units)/shares, (share+1)*len(units)/shares
		f, signatures := newFetcher(m.table), make([]signed, to-from)
		for i := from; i < to; i++ {
			units[i].signed = &signatures[i-from]
			if errs[i] = m.parseUnit(units[i], checkSignatures); errs[i] == nil {
				units[i].signed.checked = units[i].signed.checked && i >= putOff
				f.add(units[i].signed)
			}
		}
		f.finish()
	})
	index := 0
	for i, err := range errs {
		if err != nil {
			return units[:i], &EntryError{index + err.Index, err.Err}
		}
		index += len(units[i].Entries)
	}
	return units, splitErr
}

// forEach calls do for each number below count, in parallel. The caller takes any that the other
// goroutines are too slow to start, so a busy machine costs it no wait.
func forEach(count int, do func(i int)) {
	if count == 1 {
		do(0)
		return
	}
	var next atomic.Int32
	var done sync.WaitGroup
	done.Add(count)
	work := func() {
		for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
			do(i)
			done.Done()
		}
	}
	for range count - 1 {
		go work()
	}
	work()
	done.Wait()
}

func splitUnits(first uint64, entries [][]byte) (units []*Unit, err error) {
	leaves := make([]merkle.Hash, len(entries))
	var spare []Unit
	for i := 0; i < len(entries); {
		length := entry.UnitLength(entries[i])
		if length == 0 {
			return units, &EntryError{i, errors.New("the write entry is malformed, or belongs to no sealed request")}
		}
		end := i + length
		if end > len(entries) {
			return units, &EntryError{i, fmt.Errorf("the request has %d entries, but only %d follow", length, len(entries)-i)}
		}
		if len(spare) == 0 { // enough for the rest, if they are as long as this one
			spare = make([]Unit, (len(entries)-i)/length)
			units = slices.Grow(units, len(spare))
		}
		u := &spare[0]
		u.Entries, u.Leaves, u.Kind = entries[i:end:end], leaves[i:end:end], entry.KindOf(entries[i])
		if first > 0 {
			u.position = first + uint64(i)
		}
		units, spare, i = append(units, u), spare[1:], end
	}
	return units, nil
}

func (m *Machine) parseUnit(u *Unit, checkSignatures bool) *EntryError {
	for i, e := range u.Entries {
		u.Leaves[i] = merkle.LeafHash(e)
	}
	u.signed.trusted = !checkSignatures
	var err error
	switch u.Kind {
	case entry.KindWrite:
		return m.parseWrites(u)
	case entry.KindRoot:
		if u.Root, err = entry.ParseRoot(u.Entries[0]); err == nil {
			u.Time = u.Root.Time
			m.expectRootSignature(u)
		}
	case entry.KindGenesis:
		_, err = entry.ParseGenesis(u.Entries[0])
	case entry.KindTransition:
		_, err = entry.ParseTransition(u.Entries[0])
	case entry.KindHandover:
		_, err = entry.ParseHandover(u.Entries[0])
	default:
		err = fmt.Errorf("the entry is of %v", u.Kind)
	}
	if err != nil {
		return &EntryError{0, err}
	}
	return nil
}

func (m *Machine) expectRootSignature(u *Unit) {
	if roster := m.tipRoster.Load(); roster != nil && u.position > 0 && !u.signed.trusted {
		leader, known := findVoter(roster, u.Root.Leader)
		u.signed.check = sig.Check{Key: leader.Key, Message: u.Root.Message(m.id, u.position), Signature: u.Root.Signature}
		u.signed.checked = known
	}
}

func (m *Machine) parseWrites(u *Unit) *EntryError {
	s := u.signed
	s.writes = sliceOf(&s.oneWrite, len(u.Entries))
	var seal entry.Seal
	var few [1]merkle.Hash
	hashes := few[:0]
	if !s.trusted && len(u.Entries) > len(few) {
		hashes = make([]merkle.Hash, 0, len(u.Entries))
	}
	for i, e := range u.Entries {
		header, body, err := entry.ParseHeader(e)
		switch {
		case err != nil:
		case i == 0:
			seal, u.Time, s.member, s.key, s.expiry = header.Seal, header.Time, header.Member, header.Seal.Key, header.Seal.Expiry
		case header.Sealed || header.Time != u.Time || header.Member != s.member:
			err = errors.New("the entry does not continue its request: its member or time differs, or it has a seal of its own")
		}
		if err == nil {
			s.writes[i].Write, err = entry.ParseWrite(body)
		}
		if err != nil {
			return &EntryError{i, err}
		}
		if !s.trusted {
			hashes = append(hashes, merkle.LeafHash(body))
		}
	}
	if !s.trusted {
		m.expectSignature(s, seal.WritesRoot(hashes), seal.Signature)
	}
	return nil
}
