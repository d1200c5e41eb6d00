package localnettest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
)

const turnPoll = 20 * time.Millisecond

// coresPerNetwork is what a test's network needs on average. Most of its time goes to waiting.
func coresPerNetwork() int {
	if strings.Contains(os.Getenv("GOFLAGS"), "-race") {
		return 3
	}
	return 2
}

var holders sync.Map // the names of this process's tests that have a turn

// TakeTurn waits until the machine has room for one more network, and keeps that room until the test ends.
// go test runs packages side by side, and networks that starve each other hold elections and miss deadlines.
//
// Start and Create call it. A test that starts nodes in another way calls it first, before it sets any
// deadline. One turn serves all the networks of a test and its subtests, so a test never waits for itself.
//
// Such a test counts as long, unless it has begun with TakeTurnByDefault.
func TakeTurn(t testing.TB) {
	t.Helper()
	takeTurn(t, effort.Long)
}

// TakeTurnByDefault is TakeTurn for one of the few tests on real nodes that a plain 'go test' runs.
func TakeTurnByDefault(t testing.TB) {
	t.Helper()
	takeTurn(t, effort.Medium)
}

func takeTurn(t testing.TB, skip func(testing.TB)) {
	t.Helper()
	for name := t.Name(); name != ""; name = name[:max(0, strings.LastIndex(name, "/"))] {
		if _, held := holders.Load(name); held {
			return
		}
	}
	if _, benchmark := t.(*testing.B); !benchmark {
		skip(t)
	}
	seat, err := awaitSeat(max(1, runtime.NumCPU()/coresPerNetwork()))
	if err != nil {
		t.Fatalf("waiting for room to run a network: %v", err)
	}
	holders.Store(t.Name(), nil)
	t.Cleanup(func() {
		holders.Delete(t.Name())
		_ = seat.Close()
	})
}

// awaitSeat locks one of so many files. The system drops a lock when its process ends, however it ends.
func awaitSeat(seats int) (*os.File, error) {
	dir, err := scratchDir(fmt.Sprint("seats ", seats, " on ", os.Getenv("TIDEWATER_TEST_LANE"))) // Each job of .ci/run has its own cores.
	if err != nil {
		return nil, err
	}
	// Only the holder of this lock looks for a seat, so a test that gives one up cannot take it straight back.
	front, err := lock(filepath.Join(dir, "front"), 0)
	if err != nil {
		return nil, err
	}
	defer front.Close()
	for ; ; time.Sleep(turnPoll) {
		for number := range seats {
			if seat, err := lock(filepath.Join(dir, fmt.Sprint(number)), syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
				return seat, err
			}
		}
	}
}

// lock returns a file that is locked against all others until it is closed.
func lock(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|flags); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
