//go:build !linux

package wake

// Slacken does something only on Linux.
func Slacken() {}

// Sharpen does something only on Linux.
func Sharpen() {}
