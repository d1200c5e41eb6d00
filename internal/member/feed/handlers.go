package feed

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"tidewater.example/tidewater/client"
)

// Command returns a handler that runs a shell command for each run of events, and gives it them as
// JSON lines. They are handled if it exits with 0. An interrupt lets the run in progress end.
func Command(line string) func(context.Context, []client.Event) error {
	return func(_ context.Context, events []client.Event) error {
		input, err := wholeInput(events)
		if err != nil {
			return fmt.Errorf("preparing the handler's input: %w", err)
		}
		defer input.Close()
		cmd := exec.Command("sh", "-c", line)
		cmd.Stdin, cmd.Stdout, cmd.Stderr = input, os.Stdout, os.Stderr
		if err := cmd.Run(); err != nil {
			return fmt.Errorf("the handler failed, so the events from position %d on will come again: %w", events[0].Position, err)
		}
		return nil
	}
}

// wholeInput returns events as a file with no name. A pipe would end in the middle of a line if this process were killed.
func wholeInput(events []client.Event) (*os.File, error) {
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	for i := range events {
		if err := encoder.Encode(&events[i]); err != nil {
			return nil, err
		}
	}
	file, err := os.CreateTemp("", "tidewater-feed-")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(file.Name()); err == nil {
		_, err = file.WriteAt(lines.Bytes(), 0)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
