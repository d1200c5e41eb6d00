package feed

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"

	"tidewater.example/tidewater/client"
)

// Command returns a handler that runs a shell command for each run of events, and gives it them as
// JSON lines. They are handled if it exits with 0. An interrupt lets the run in progress end.
func Command(line string) func(context.Context, []client.Event) error {
	return func(_ context.Context, events []client.Event) error {
		var input bytes.Buffer
		encoder := json.NewEncoder(&input)
		for i := range events {
			if err := encoder.Encode(&events[i]); err != nil {
				return err
			}
		}
		cmd := exec.Command("sh", "-c", line)
		cmd.Stdin, cmd.Stdout, cmd.Stderr = &input, os.Stdout, os.Stderr
		if err := cmd.Run(); err != nil {
			return fmt.Errorf("the handler failed, so the events from position %d on will come again: %w", events[0].Position, err)
		}
		return nil
	}
}

// Settler returns what makes all that was written to out safe from a crash. For a pipe or a socket it
// returns nil: its reader may die with any amount read and not handled.
func Settler(out *os.File) func() error {
	switch info, err := out.Stat(); {
	case err != nil:
	case info.Mode().IsRegular():
		return out.Sync
	case info.Mode()&fs.ModeCharDevice != 0:
		return func() error { return nil }
	}
	return nil
}
