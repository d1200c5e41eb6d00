//go:build !linux

package pipeline

func takePriority() {}
