package protocol

import (
	"bytes"
	"testing"
)

func FuzzAt(f *testing.F) {
	for _, at := range []At{{9, KindGet, (&Get{}).Append(nil)}, {1 << 40, KindList, nil}, {0, KindGet, nil}, {9, KindWrite, nil}, {9, KindAt, nil}} {
		f.Add(at.Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		at, err := ParseAt(data)
		isRead := at.Kind == KindGet || at.Kind == KindScan || at.Kind == KindList
		if err == nil && (at.Size == 0 || !isRead || !bytes.Equal(at.Append(nil), data)) {
			t.Errorf("%x reads as %+v", data, at)
		}
	})
}
