package node

import (
	"context"
	"errors"
	"time"

	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/disk"
)

// openFolder opens the data folder, once no earlier release can start with the counter.
func (n *node) openFolder() (*datadir.Data, error) {
	if err := n.counter.Open(); err != nil {
		return nil, err
	}
	return datadir.Open(n.folder())
}

// openData opens the data folder, and waits for it if one of its volumes is late. It returns neither data
// nor an error if stop ends first.
func (n *node) openData(stop context.Context) (*datadir.Data, error) {
	defer n.awaited.Store(nil)
	for pause, standing := time.Until(n.reopenAt), false; ; {
		select {
		case <-stop.Done():
			return nil, nil
		case <-time.After(pause):
		}
		began := time.Now()
		data, err := n.openFolder()
		if _, waits := errors.AsType[*datadir.WaitError](err); !waits && !errors.Is(err, disk.ErrRemoved) {
			return data, err
		}
		pause = max(folderPoll, 4*time.Since(began)) // A look may read the whole log.
		if said := n.awaited.Swap(&err); said == nil || (*said).Error() != err.Error() {
			n.Log.Warn("waiting for the data folder", "cause", err)
		}
		if !standing {
			_, stopStanding, err := n.standBy(func() string { return (*n.awaited.Load()).Error() })
			if err != nil {
				return nil, err
			}
			standing = true
			defer stopStanding()
		}
	}
}
