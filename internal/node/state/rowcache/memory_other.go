//go:build !linux

package rowcache

func reserve(size int) ([]byte, error) { return make([]byte, size), nil }

func discard([]byte) {}

func free([]byte) {}

// OnHeap tells whether a cache counts against the limit of Go's collector.
const OnHeap = true
