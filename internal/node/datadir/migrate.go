package datadir

import "tidewater.example/tidewater/internal/node/state"

// ReleasedState is State for the folder in which release 0.1.0 has its rows, if it has any. That release knows
// nothing of state/volume/, so after a trial of a later one it builds them beside that, until Open moves them.
func (c Config) ReleasedState() state.Config {
	outer := c.State()
	if outer.Dir = c.path("state"); state.HasReleased(outer) {
		return outer
	}
	return c.State()
}
