package state

import (
	"slices"
	"sync"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

// workspace holds all that preparing finds out about a batch of requests or units, in a few arrays. It
// goes back to its pool when the last of them has been through the ordered goroutine. If some never get
// there, the collector takes it.
type workspace struct {
	signed  []signed
	writes  []write
	hashes  []merkle.Hash // of the writes' bodies
	checks  []sig.Check
	rows    fetchedRows
	want    func(key []byte) // rows.want
	scratch [256]byte
	users   int
}

// signed is writes under one signature, or a root entry's signature alone.
type signed struct {
	space   *workspace
	member  string
	key     uint32
	expiry  entry.Time
	writes  []write
	hashes  []merkle.Hash
	trusted bool      // the signature needs no check
	checked bool      // check.OK is the answer for check.Key
	check   sig.Check // Message and Signature are set unless trusted
	message [136]byte // room for that of any request
}

type write struct {
	entry.Write
	malformed error
	rows      int // how many it is expected to read
}

// maxPooledBytes keeps the rare workspace that has held huge rows out of the pool.
const maxPooledBytes = 4 << 20

var workspaces = sync.Pool{New: func() any {
	w := new(workspace)
	w.want = w.rows.want
	return w
}}

// newWorkspace has room for this many signatures and writes.
func (m *Machine) newWorkspace(signatures, writes int) *workspace {
	w := workspaces.Get().(*workspace)
	w.signed, w.writes = slices.Grow(w.signed[:0], signatures), slices.Grow(w.writes[:0], writes)
	w.hashes, w.users = slices.Grow(w.hashes[:0], writes), 0
	w.rows.reset(m.log)
	return w
}

// carve takes the next count elements of an array that has room for them.
func carve[T any](array *[]T, count int) []T {
	start := len(*array)
	*array = (*array)[:start+count]
	return (*array)[start : start+count : start+count]
}

// add returns room for a signature and its writes. The workspace is in use until that is released.
func (w *workspace) add(writes int) *signed {
	w.users++
	s := &carve(&w.signed, 1)[0]
	s.space, s.writes, s.hashes = w, carve(&w.writes, writes), carve(&w.hashes, writes)
	return s
}

// release ends the use of s.
func (s *signed) release() {
	w := s.space
	if w.users--; w.users == 0 && cap(w.rows.bytes) <= maxPooledBytes {
		clear(w.signed)
		clear(w.writes)
		w.rows.log = nil
		workspaces.Put(w)
	}
}

// verify tells whether the signature is key's, with no work if preparation guessed the key right.
func (s *signed) verify(key sig.PublicKey) bool {
	if !s.trusted && (!s.checked || s.check.Key != key) {
		s.checked, s.check.Key, s.check.OK = true, key, sig.Verify(key, s.check.Message, s.check.Signature)
	}
	return s.trusted || s.check.OK
}

func (m *Machine) expectSignature(s *signed, writes merkle.Hash, signature sig.Signature) {
	s.check.Message = entry.AppendRequestMessage(s.message[:0], m.id, s.member, s.key, s.expiry, writes)
	s.check.Signature = signature
	if roster := m.tipRoster.Load(); roster != nil {
		key, known := roster.Key(s.member, s.key)
		s.check.Key, s.checked = key.Public, known
	}
}

// checkAndFetch checks the signatures whose keys are known, and fetches rows for all but the forgeries.
// It does each for the whole batch at once, which is cheaper.
func (m *Machine) checkAndFetch(w *workspace) {
	w.checks = w.checks[:0]
	for i := range w.signed {
		if s := &w.signed[i]; s.checked {
			w.checks = append(w.checks, s.check)
		}
	}
	sig.VerifyAll(w.checks)
	checks := w.checks
	for i := range w.signed {
		s := &w.signed[i]
		if s.checked {
			s.check.OK, checks = checks[0].OK, checks[1:]
		}
		if !s.checked || s.check.OK {
			w.wantRows(s)
		}
	}
	m.fetch(&w.rows)
}

func (w *workspace) wantRows(s *signed) {
	for i := range s.writes {
		write, first := &s.writes[i], len(w.rows.rows)
		if write.malformed != nil {
			continue
		}
		if write.Op < entry.FirstGovernanceOp {
			trade.Keys(w.scratch[:], write.Write, w.want)
		}
		if write.Ref != "" {
			w.want(rules.AppendReferenceKey(w.scratch[:0], s.member, write.Ref))
		}
		write.rows = len(w.rows.rows) - first
	}
}
