package localnet

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// dieWithParent has the kernel end a node if the program that started it is killed or times out.
func dieWithParent(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }

// frozen tells whether a stop signal has taken hold. The first thread to stop interrupts all the others.
func frozen(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // the pattern is valid
	for _, path := range threads {
		if status, _ := os.ReadFile(path); bytes.Contains(status, []byte("\nState:\tT")) { // a thread may end at any moment
			return true
		}
	}
	return false
}
