package poll

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"
)

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func TestAClosedSocketThatIsHeldElsewhereTakesNoProcessor(t *testing.T) {
	pair, pairErr := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK, 0)
	held, dupErr := syscall.Dup(pair[0])
	socket := os.NewFile(uintptr(pair[0]), "socket")
	raw, rawErr := socket.SyscallConn()
	set, err := NewSet(t.Context())
	if err = errors.Join(pairErr, dupErr, rawErr, err); err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(held)
	remove, err := set.Add(raw, func([]byte) { t.Error("it was read") })
	if err = errors.Join(err, socket.Close(), syscall.Close(pair[1])); err != nil {
		t.Fatal(err)
	}
	remove()
	before, began := processorTime(), time.Now()
	go set.Run()
	time.Sleep(500 * time.Millisecond)
	if used := processorTime() - before; used > time.Since(began)/4 {
		t.Errorf("it used %v", used)
	}
}
