package session

import (
	"errors"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/door"
	"tidewater.example/tidewater/internal/lab/effort"
)

// The test runs itself in a process of its own, which stops while a visit to the folder is under way.
func TestAPausedProgramStillReadsTheProfilesSession(t *testing.T) {
	effort.Long(t)
	const variable = "TIDEWATER_TEST_PAUSED_PROFILE"
	if dir := os.Getenv(variable); dir != "" {
		readAfterAPause(t, dir)
		return
	}
	t.Parallel()
	program := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	program.Env = append(os.Environ(), variable+"="+t.TempDir())
	if output, err := program.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

func readAfterAPause(t *testing.T, dir string) {
	s := sessionIn(t, dir)
	pipe := s.folder.Load().name(7) // opening it waits for a reader
	if err := errors.Join(os.Mkdir(s.folder.Load().path, 0o700), syscall.Mkfifo(pipe, 0o600)); err != nil {
		t.Fatal(err)
	}
	f, visiting := s.folder.Load(), make(chan struct{}, 2)
	f.door = door.New(func(e errand) error {
		visiting <- struct{}{}
		return f.visit(e)
	})
	go func() { _ = s.Observe(7) }()
	<-visiting
	pause := strconv.Itoa(int(door.Patience/time.Second) + 1)
	if err := exec.CommandContext(t.Context(), "sh", "-c", "kill -STOP $PPID; sleep "+pause+"; kill -CONT $PPID").Run(); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(s.folder.Load().name(9), nil, 0o600); err != nil { // as another program would
		t.Fatal(err)
	}
	time.AfterFunc(door.Step, func() { _, _ = os.ReadFile(pipe) })
	if least := s.MinSize(); least != 9 {
		t.Errorf("a read asks for size %d, though the profile has 9", least)
	}
}
