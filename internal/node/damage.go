package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/join"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/state"
)

const (
	// folderPoll is how often a node looks whether its data folder is still there, or there at last.
	folderPoll = 200 * time.Millisecond
	// A node never gives up on damage. After promptRebuilds in a row it waits a second longer each time,
	// up to maxRebuildPause. The row ends after calmAfter without one.
	promptRebuilds  = 3
	maxRebuildPause = 30 * time.Second
	calmAfter       = 10 * time.Minute
	// riftPatience is how long the others must have been committing, with none of them giving the entries of
	// a rift in the log, before the node stops asking.
	riftPatience = 10 * time.Second
)

// watched runs work until stop ends, or the data folder is no longer the one that was opened. Either that
// or damage makes it ask for another session, which starts from whatever is then on disk.
func (s *session) watched(stop context.Context, work func(stop context.Context) error) error {
	ctx, cancel := context.WithCancel(stop)
	defer cancel()
	ended := make(chan error)
	go func() { ended <- work(ctx) }()
	for {
		select {
		case <-time.After(folderPoll):
			_ = s.data.KeepArchiveLabel() // The next poll tries again.
			if s.data.Check() != nil {
				cancel()
			}
		case err := <-ended:
			if failure := s.data.Check(); failure != nil && stop.Err() == nil {
				time.Sleep(folderPoll) // so that an rm that is under way can finish
				err = failure
			}
			return s.recover(err)
		}
	}
}

// recover turns a failure that a rebuild can mend into a reopen. Both stores remember the damage that
// they have met, so the next session does the rest.
func (s *session) recover(err error) error {
	if !errors.Is(err, state.ErrDamaged) && !errors.Is(err, ledger.ErrMissing) && !errors.Is(err, disk.ErrRemoved) {
		return err
	}
	if time.Since(s.reopenAt) > calmAfter {
		s.rebuilds = 0
	}
	s.rebuilds++
	pause := min(time.Duration(max(0, s.rebuilds-promptRebuilds))*time.Second, maxRebuildPause)
	if pause > 0 {
		s.Log.Error("the data folder keeps turning out damaged, so its disk may be failing; to change the disk, stop the node and copy the folder over",
			"times", s.rebuilds, "pause", pause)
	}
	s.soughtState, s.reopenAt = false, time.Now().Add(pause)
	return reopen{reason: fmt.Sprint("rebuilding after damage: ", err)}
}

// patchLog ends a mending session once the rift in the log is closed, or given up.
func (s *session) patchLog(ctx context.Context) error {
	err := s.transfers.PatchLog(ctx, riftPatience)
	if errors.Is(err, join.ErrNoSource) {
		s.Log.Warn("the node will be confirmed through the others instead of mending its log", "cause", err)
		err = s.data.Ledger.DropRift()
	}
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	return reopen{reason: "the entries that the log had lost are dealt with"}
}
