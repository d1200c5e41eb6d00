package pipeline

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyTheOrderedThreadGainsPriority(t *testing.T) {
	priority := func() int {
		inverse, _ := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid())
		return inverse
	}
	before, seen := priority(), make(chan int)
	go func() {
		takePriority()
		seen <- priority()
		go func() { seen <- priority() }()
	}()
	own, other := <-seen, <-seen
	if other != before || priority() != before {
		t.Errorf("another goroutine's priority went from %d to %d", before, other)
	}
	if own == before {
		t.Skip("this process may not raise a thread")
	} else if own != before+niceStep {
		t.Errorf("the priority went from %d to %d", before, own)
	}
}
