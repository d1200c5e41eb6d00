// Package rising has a size that many goroutines may raise at once.
package rising

import "sync/atomic"

// Size is an atomic size of the ledger.
type Size struct{ atomic.Uint64 }

// Raise sets the size, unless it is larger already.
func (s *Size) Raise(size uint64) {
	for {
		if seen := s.Load(); size <= seen || s.CompareAndSwap(seen, size) {
			return
		}
	}
}
