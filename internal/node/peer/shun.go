package peer

import (
	"errors"
	"slices"
	"sync/atomic"
)

var errShunned = errors.New("this node's operator shuns it")

// Shunned is the nodes that the operator has cut off. The mesh closes its links to them, and neither dials nor greets
// them. It is safe for concurrent use, and a nil Shunned is empty.
type Shunned struct{ names atomic.Pointer[[]string] }

// Set replaces the names, and tells whether they have changed.
func (s *Shunned) Set(names []string) (changed bool) {
	before := s.names.Swap(&names)
	return before == nil && len(names) > 0 || before != nil && !slices.Equal(*before, names)
}

func (s *Shunned) has(name string) bool {
	if s == nil {
		return false
	}
	names := s.names.Load()
	return names != nil && slices.Contains(*names, name)
}
