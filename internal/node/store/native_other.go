//go:build !linux

package store

import "errors"

// OnHeap tells whether Stats.MemoryBytes counts against the limit of Go's collector.
const OnHeap = true

func allocate(_, size int) ([]byte, error) { return make([]byte, size), nil }

func free([]byte) {}

// nativeFile has no use here: all reads take the portable way.
type nativeFile struct{}

func readOnce(string, []byte, int64) error { return errors.ErrUnsupported }

func openNative(string, uintptr) nativeFile { return nativeFile{} }

func (nativeFile) close() {}

func (nativeFile) readDirect([]byte, int64) error { return errors.ErrUnsupported }

func (nativeFile) uncache() {}

func readNatively([]request) {}
