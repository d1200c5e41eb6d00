//go:build !linux

package disk

import "os"

func openDirect(uintptr) *os.File { return nil }
