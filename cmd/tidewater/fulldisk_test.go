package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
)

func TestTheUnitDoesNotRestartANodeWhoseDiskIsFull(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/tidewater-node@.service")
	if err != nil {
		t.Fatal(err)
	}
	for cause, final := range map[syscall.Errno]bool{syscall.ENOSPC: true, syscall.EDQUOT: true, syscall.EIO: false} {
		status := exitStatus(markFullDisk(&os.PathError{Op: "write", Path: "1.log", Err: cause}))
		if strings.Contains(string(unit), fmt.Sprintf("\nRestartPreventExitStatus=%d\n", status)) != final {
			t.Errorf("after %q the node exits with %d", cause, status)
		}
	}
}
