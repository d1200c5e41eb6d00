package recovery

import (
	"context"
	"errors"
	"io"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/receipt"
)

// RosterOn replays the data folder of a node that has installed an order, and returns its last roster. Like a plan, it changes
// nothing there, and works in the system's temporary folder. It fails unless the folder reaches the order.
func RosterOn(ctx context.Context, genesis *governance.Genesis, trust *receipt.Trust, dataDir string, now entry.Time) (*governance.Roster, error) {
	d := &Inputs{Genesis: genesis, Trust: trust, Now: now}
	err := d.OpenPool(ctx, dataDir)
	if err != nil {
		return nil, err
	}
	defer d.Pool.Close()
	for _, from := range append(d.Pool.States(), nil) {
		var found *candidate
		if err = withScratchState(genesis, "", func(scratch state.Config) (err error) {
			found, err = d.replayBest(ctx, scratch, from, io.Discard)
			return err
		}); err != nil {
			continue
		} else if found.Size > trust.Order().Base.Size && found.Size >= d.Pool.Logs[0].Settled {
			return found.roster, nil
		}
		err = errors.New("its entries cannot be replayed to their end")
	}
	return nil, d.withAccounts(err)
}
