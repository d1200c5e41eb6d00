package main

import (
	"errors"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/state"
)

func (a *app) nodeMigrateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "migrate FOLDER",
		Short: "Migrate the state of a node of release 0.1.0 while it still runs",
		Long: "Build this release's state beside that of a node of release 0.1.0, which goes on running, so that its restart on " +
			"this release is short. Run it as the node's user, and once more just before that restart: it then adds only what is new.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var migrated struct {
				Size uint64 `json:"size"`
			}
			done := make(chan error, 1)
			go func() {
				var err error
				migrated.Size, err = node.Migrate(args[0], slog.New(slog.NewTextHandler(os.Stderr, nil)))
				done <- err
			}()
			select {
			case <-cmd.Context().Done(): // It survives a crash at any step.
				return exitError{exitNotNow, errors.New("interrupted; the next run goes on from here")}
			case err := <-done:
				if errors.Is(err, state.ErrNotReleased) {
					return wrongCall("%v, so there is nothing to migrate", err)
				} else if err != nil {
					return exitError{exitNotNow, err}
				}
				return a.printf(migrated, "The new state holds %d entries. Restart the node on this release now.", migrated.Size)
			}
		},
	}
}
