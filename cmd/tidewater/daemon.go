package main

import (
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/hsm"
	"tidewater.example/tidewater/internal/daemon"
	"tidewater.example/tidewater/internal/wake"
)

// lastWords is how long a failed daemon waits for standard error to take the reason.
const lastWords = 2 * time.Second

// pinCheck is how often a daemon that cannot start for a wrong PIN looks whether that has been corrected.
const pinCheck = 2 * time.Second

// asDaemon marks a command that serves until it is told to stop. Nothing that happens to its log may end
// it, or keep it from ending: a service manager restarts only a process that has exited.
func asDaemon(cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		daemon.IgnoreStraySignals()
		err := run(cmd, args)
		// Only this process knows not to try that PIN again. Each restart would use one of the token's few tries.
		for errors.Is(err, hsm.ErrWrongPIN) && wake.Sleep(cmd.Context(), pinCheck) {
			err = run(cmd, args)
		}
		if err != nil {
			time.AfterFunc(lastWords, func() { os.Exit(exitStatus(err)) })
		}
		return err
	}
	return cmd
}
