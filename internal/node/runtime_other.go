//go:build !linux

package node

func slackenTimers() error { return nil }

// PrepareProcess does nothing on this system.
func PrepareProcess() {}
