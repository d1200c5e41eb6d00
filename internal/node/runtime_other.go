//go:build !linux

package node

func slackenTimers() {}
