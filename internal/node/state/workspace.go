package state

import (
	"slices"
	"sync"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

// workspace holds all that preparing finds out about some requests or units, in a few arrays.
type workspace struct {
	signed   []signed
	writes   []write
	hashes   []merkle.Hash // of the writes' bodies
	checks   []sig.Check
	rows     fetchedRows
	want     func(key []byte) // rows.want
	sketcher rules.Sketcher
	roster   *governance.Roster // that the sketches rest on
	own      ownRows            // of the write that is being sketched
	scratch  [256]byte
	applied  int // of its units
}

// signed is writes under one signature, or a root entry's signature alone.
type signed struct {
	space   *workspace
	member  string
	key     uint32
	expiry  entry.Time
	date    entry.Time // of its entries, or a guess at that
	writes  []write
	hashes  []merkle.Hash
	rows    int       // of all its writes
	trusted bool      // the signature needs no check
	checked bool      // check.OK is the answer for check.Key
	check   sig.Check // Message and Signature are set unless trusted
	message [136]byte // room for that of any request
}

type write struct {
	entry.Write
	sketch         rules.Sketch
	malformed      error
	firstRow, rows int32 // those that are read ahead for it, in fetchedRows.rows
	sketched       bool
	unrecalled     bool // the Recaller's turn ended before it had read the past of the write's bills
}

// maxPooledBytes keeps the rare workspace that has held huge rows from being used again.
const maxPooledBytes = 4 << 20

func (w *workspace) isHuge() bool { return max(cap(w.rows.bytes), w.sketcher.Size()) > maxPooledBytes }

// workspaces is for units. One comes back when the last of its units has been applied. If some never are,
// the collector takes it.
var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// begin gives an empty workspace room for this many signatures and writes.
func (w *workspace) begin(log *versionLog, signatures, writes int) {
	w.signed, w.writes, w.hashes = slices.Grow(w.signed, signatures), slices.Grow(w.writes, writes), slices.Grow(w.hashes, writes)
	if w.rows.log = log; w.want == nil {
		w.want, w.rows.onFound = w.rows.want, w.rows.found
	}
}

// empty leaves nothing that would keep a request's bytes alive.
func (w *workspace) empty() {
	clear(w.signed)
	clear(w.writes)
	w.signed, w.writes, w.hashes, w.applied = w.signed[:0], w.writes[:0], w.hashes[:0], 0
	w.sketcher.Reset()
	w.rows.log, w.rows.rows, w.rows.bytes = nil, w.rows.rows[:0], w.rows.bytes[:0]
}

// carve takes the next count elements of an array that has room for them.
func carve[T any](array *[]T, count int) []T {
	start := len(*array)
	*array = (*array)[:start+count]
	return (*array)[start : start+count : start+count]
}

// add returns room for a signature and its writes.
func (w *workspace) add(writes int) *signed {
	s := &carve(&w.signed, 1)[0]
	s.space, s.writes, s.hashes = w, carve(&w.writes, writes), carve(&w.hashes, writes)
	return s
}

// release ends the use of a unit's part of its workspace.
func (s *signed) release() {
	w := s.space
	if w.applied++; w.applied == len(w.signed) && !w.isHuge() {
		w.empty()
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
func (m *Machine) checkAndFetch(w *workspace, rowsEach int) {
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
			w.wantRows(s, rowsEach)
		}
	}
	m.fetch(&w.rows)
	w.sketchAll(m.tipRoster.Load())
}

func (w *workspace) wantRows(s *signed, limit int) {
	for i := range s.writes {
		write, first := &s.writes[i], len(w.rows.rows)
		if write.malformed != nil || s.rows >= limit {
			continue
		}
		if write.Op < entry.FirstGovernanceOp {
			trade.Keys(w.scratch[:], write.Write, w.want)
		}
		if write.Ref != "" {
			w.want(rules.AppendReferenceKey(w.scratch[:0], s.member, write.Ref))
		}
		write.firstRow, write.rows = int32(first), int32(len(w.rows.rows)-first)
		s.rows += int(write.rows)
	}
}
