package session

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"tidewater.example/tidewater/internal/door"
	"tidewater.example/tidewater/internal/lab/effort"
)

func sessionIn(t *testing.T, dir string) *Session {
	s := new(Session)
	if err := s.KeepIn(filepath.Join(dir, "session")); err != nil {
		t.Fatal(err)
	}
	return s
}

func observe(t *testing.T, s *Session, size uint64) {
	t.Helper()
	if err := s.Observe(size); err != nil {
		t.Fatal(err)
	}
}

func TestEveryReadOfAProgramSeesWhatAnotherHasShown(t *testing.T) {
	dir := t.TempDir()
	writer, reader := sessionIn(t, dir), sessionIn(t, dir)
	for size := uint64(1); size <= 500 && !t.Failed(); size++ {
		observe(t, writer, size)
		var reads sync.WaitGroup
		for range 8 {
			reads.Go(func() {
				if least := reader.MinSize(); least != size {
					t.Errorf("a read asks for size %d, after %d was shown", least, size)
				}
			})
		}
		reads.Wait()
	}
}

func TestAProfileThatHangsHoldsUpNoCallForLong(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	s := sessionIn(t, t.TempDir())
	pipe := s.folder.Load().name(7) // opening it waits for a reader
	if err := errors.Join(os.Mkdir(s.folder.Load().path, 0o700), syscall.Mkfifo(pipe, 0o600)); err != nil {
		t.Fatal(err)
	}
	if !errors.Is(s.Observe(7), door.ErrHangs) || !errors.Is(s.Observe(8), door.ErrHangs) {
		t.Error("a size passes for stored")
	}
	if s.MinSize() != 8 || !errors.Is(s.Close(), door.ErrHangs) {
		t.Errorf("the session is at %d, and closes with %v", s.MinSize(), s.Close())
	}
	reader, err := os.Open(pipe)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	for s.Close() != nil { // until the visit that hung has ended
		continue
	}
	if _, err := os.Stat(s.folder.Load().name(8)); err != nil {
		t.Error(err)
	}
}
