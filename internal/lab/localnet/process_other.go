//go:build !linux

package localnet

import "syscall"

// dieWithParent has no equivalent here. The node shares the process group, so an interrupt reaches it.
func dieWithParent(*syscall.SysProcAttr) {}

// frozen cannot be told here, so a stop signal is taken to work at once.
func frozen(int) bool { return true }
