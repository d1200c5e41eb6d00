package snapshot

import (
	"bytes"
	"testing"
)

// Package join tests uploads and downloads, on real nodes and a real server.

func FuzzList(f *testing.F) {
	f.Add([]byte{version, 2, 1, 'k', 9, 0, 9})
	f.Fuzz(func(t *testing.T, list []byte) {
		ranges, err := parseList(list)
		for i := 1; err == nil && i < len(ranges); i++ {
			if !bytes.Equal(ranges[i].Start, ranges[i-1].End) || ranges[i].Bytes > maxRangeBytes {
				t.Errorf("range %d is %v", i, ranges[i])
			}
		}
	})
}
