//go:build !linux

package files

import (
	"errors"
	"os"
)

// PresentName returns the path that an open file has now. Only Linux tells it.
func PresentName(*os.File) (string, error) { return "", errors.ErrUnsupported }

func dropCache(*os.File) {}

// SyncVolume is supported only on Linux.
func SyncVolume(string) error { return errors.ErrUnsupported }

func syncFileSystem(string) error { return errors.ErrUnsupported }

func writeFailure(f *os.File) error { return f.Sync() }
