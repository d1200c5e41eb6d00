//go:build !linux

package rowcache

func reserve(size int) ([]byte, error) { return make([]byte, size), nil }

func discard([]byte) {}

func free([]byte) {}
