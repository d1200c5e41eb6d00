// Package wake tells a goroutine that there is work, without ever waiting for it, and ends its sleep when its context does.
package wake

// Signal is received from by the goroutine that does the work. Several raises before it looks count as one.
type Signal chan struct{}

// New returns a signal that is not raised.
func New() Signal { return make(Signal, 1) }

// Raise makes the next receive succeed.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}
