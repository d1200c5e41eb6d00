package state

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/state/lthash"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// Version 4 of apply hashes rows with a cheaper function than versions 1 to 3 do. Hashing all rows again at the switch would
// stop a large ledger for minutes. So such a ledger keeps both sums, and the position that a row records says which of
// them it is in. No row from before the switch records a position at or after it. A bill moves over at its next event.

// notSwitched stands for the position of the switch to version 4 until there has been one.
const notSwitched = math.MaxUint64

// switchAtGenesis returns the position of the switch as a ledger is founded.
func switchAtGenesis(genesis *governance.Genesis) uint64 {
	if !genesis.Roster().Has(governance.RowSums) {
		return notSwitched
	}
	return 0
}

// rowSum is the hash of a set of rows.
type rowSum struct {
	since  uint64       // the position of the switch
	before *lthash.Sum  // of the rows from before it; nil stands for zeros, and what it points to never changes
	after  lthash.Sum64 // of the others
}

func (s *rowSum) sumBefore() lthash.Sum {
	if s.before == nil {
		return lthash.Sum{}
	}
	return *s.before
}

func (s *rowSum) add(other *rowSum) {
	if s.after.Add(&other.after); other.before != nil {
		s.before = new(s.sumBefore())
		s.before.Add(other.before)
	}
}

func (s *rowSum) subtract(other *rowSum) {
	if s.after.Subtract(&other.after); other.before != nil {
		s.before = new(s.sumBefore())
		s.before.Subtract(other.before)
	}
}

// appendLanes appends the sums that can have rows.
func (s *rowSum) appendLanes(b []byte) []byte {
	if s.since > 0 {
		before := s.sumBefore()
		b = append(b, before[:]...)
	}
	if s.since != notSwitched {
		b = s.after.Append(b)
	}
	return b
}

// readLanes reads what appendLanes wrote.
func readLanes(r *entry.Reader, since uint64) rowSum {
	s := rowSum{since: since}
	if since > 0 {
		s.before = new(lthash.Sum)
		copy(s.before[:], r.Take(lthash.Size))
	}
	if since != notSwitched {
		var lanes [lthash.Size64]byte
		copy(lanes[:], r.Take(lthash.Size64))
		s.after.AddBytes(&lanes)
	}
	return s
}

// digest returns the short form of the sum, which root entries carry.
func (s *rowSum) digest() merkle.Hash {
	b := make([]byte, 0, binary.MaxVarintLen64+lthash.Size+lthash.Size64)
	if s.since != notSwitched {
		b = entry.AppendUint(b, s.since)
	}
	return sha256.Sum256(s.appendLanes(b))
}

// rowHasher sums rows.
type rowHasher struct {
	since  uint64
	before *lthash.Hasher // nil until a row needs it
	after  *lthash.Hasher64
}

func newRowHasher(since uint64) rowHasher {
	return rowHasher{since: since, after: lthash.NewHasher64()}
}

// setHasher is either kind of hasher.
type setHasher interface {
	Add(key, value []byte)
	Remove(key, value []byte)
}

func (h *rowHasher) add(key, value []byte)    { h.of(key, value).Add(key, value) }
func (h *rowHasher) remove(key, value []byte) { h.of(key, value).Remove(key, value) }

func (h *rowHasher) of(key, value []byte) setHasher {
	if h.since == 0 || h.since != notSwitched && recordedPosition(key, value) >= h.since {
		return h.after
	}
	if h.before == nil {
		h.before = lthash.NewHasher()
	}
	return h.before
}

// recordedPosition returns the position that a row records, or 0 for a row of governance.
func recordedPosition(key, value []byte) uint64 {
	if key[0] == rules.GuardPrefix {
		return math.MaxUint64 // it records none, but no such row is older than the new hash
	}
	if key[0] == rules.ReferencePrefix || key[0] == rules.FilingPrefix {
		position, _ := binary.Uvarint(value)
		return position
	}
	return trade.RecordedPosition(key, value)
}

// finish returns the sum of the rows. The hasher must not be used again.
func (h *rowHasher) finish() rowSum {
	sum := rowSum{since: h.since, after: h.after.Finish()}
	if h.before != nil {
		sum.before = new(h.before.Finish())
	}
	return sum
}
