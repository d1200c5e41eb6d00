package datadir

import (
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/state"
)

// MigrateEarly is state.MigrateEarly for a folder that release 0.1.0 may have open.
func MigrateEarly(c Config) (size uint64, err error) {
	history := ledger.NewPeek(c.FS, c.LedgerDir(), c.Ledger)
	defer history.Close() // It was only read.
	return state.MigrateEarly(c.State(), history, ledger.ErrMissing)
}
