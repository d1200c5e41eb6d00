package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/internal/daemon"
)

// lastWords is how long a failed daemon waits for standard error to take the reason.
const lastWords = 2 * time.Second

// asDaemon marks a command that serves until it is told to stop. Nothing that happens to its log may end
// it, or keep it from ending: a service manager restarts only a process that has exited.
func asDaemon(cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		daemon.IgnoreStraySignals()
		err := run(cmd, args)
		if err != nil {
			time.AfterFunc(lastWords, func() { os.Exit(exitStatus(err)) })
		}
		return err
	}
	return cmd
}
