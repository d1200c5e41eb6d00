//go:build !linux

package node

func slackenTimers() {}

// PrepareProcess does nothing on this system.
func PrepareProcess() {}
