package datadir

import (
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/state"
)

// MigrateEarly is state.MigrateEarly for a folder that release 0.1.0 may have open.
func MigrateEarly(c Config) (size uint64, err error) {
	history := ledger.NewPeek(c.FS, c.LedgerDir(), c.Ledger)
	defer history.Close() // It was only read.
	return state.MigrateEarly(c.ReleasedState(), history, ledger.ErrMissing)
}

// ReleasedState is State for the folder in which release 0.1.0 has its rows, if it has any. That release knows
// nothing of state/volume/, so after a trial of a later one it builds them beside that, until Open moves them.
func (c Config) ReleasedState() state.Config {
	outer := c.State()
	if outer.Dir = c.path("state"); state.HasReleased(outer) {
		return outer
	}
	return c.State()
}

// openState opens the state. That opens the ledger too, if an early migration has entries left to replay.
func (d *Data) openState(c Config) (*state.Machine, error) {
	config := c.State()
	config.History = func() (state.History, uint64, error) {
		if err := d.openLedger(c); err != nil {
			return nil, 0, err
		}
		return d.Ledger, d.Ledger.Committed(), nil
	}
	return state.Open(config)
}

func (d *Data) openLedger(c Config) (err error) {
	if d.Ledger == nil {
		d.Ledger, err = ledger.Open(c.FS, c.LedgerDir(), c.Ledger)
	}
	return err
}
