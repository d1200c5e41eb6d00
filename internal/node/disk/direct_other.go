//go:build !linux

package disk

import "os"

func openDirect(uintptr) *os.File { return nil }

func surelyAt(string, uintptr) bool { return false }
