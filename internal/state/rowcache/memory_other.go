//go:build !linux

package rowcache

func reserve(size int) ([]byte, error) { return make([]byte, size), nil }

func populate([]byte) {}

func discard([]byte) {}

func free([]byte) {}
