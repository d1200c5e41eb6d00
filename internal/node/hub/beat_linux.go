package hub

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Waking a thread costs several times what a write does. So while writes come thick and fast, packets wake nobody, and
// the sockets are read on a beat. See journal/decisions/beat.md.
const (
	// beatInterval is well under the time between two root entries, for which most writes would wait in any case.
	beatInterval = 400 * time.Microsecond
	// The beat runs while each span has at least leastArrivals, which is three for every two beats.
	span          = 20 * beatInterval
	leastArrivals = 30
)

// tempo tells whether writes arrive often enough for a beat.
type tempo struct {
	since    time.Time
	arrivals int
	brisk    bool
}

func (t *tempo) note(now time.Time, arrivals int) (brisk bool) {
	if took := now.Sub(t.since); took >= span {
		t.since, t.arrivals, t.brisk = now, 0, time.Duration(t.arrivals)*span/leastArrivals >= took
	}
	t.arrivals += arrivals
	return t.brisk
}

// metronome is a timer of the kernel, since Go's own are no finer than a millisecond.
type metronome struct {
	file  *os.File
	count [8]byte
}

func newMetronome(ctx context.Context) (*metronome, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("making a timer: %w", err)
	}
	m := &metronome{file: os.NewFile(uintptr(fd), "timer")}
	context.AfterFunc(ctx, func() { _ = m.file.Close() })
	return m, m.file.SetDeadline(time.Time{}) // which fails if Go's poller has turned the timer down
}

// set starts it, or stops it if the interval is 0. That cannot fail before the context has ended.
func (m *metronome) set(interval time.Duration) {
	raw, _ := m.file.SyscallConn()
	every := unix.NsecToTimespec(int64(interval))
	_ = raw.Control(func(fd uintptr) {
		_ = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Interval: every, Value: every}, nil)
	})
}

// await waits for the next beat, and reports false once the context has ended.
func (m *metronome) await() bool {
	_, err := m.file.Read(m.count[:])
	return err == nil
}
