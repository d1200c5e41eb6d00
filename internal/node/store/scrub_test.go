package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk/disktest"
)

func TestTheScrubReadsTheManifestPastTheCache(t *testing.T) {
	fs := &disktest.PageCache{FS: vfs.NewMem()}
	s, err := Open(testConfig(fs))
	must(t, err)
	defer s.Close()
	var b Batch
	b.Set([]byte("b"), []byte("1"))
	must(t, errors.Join(s.Write(&b, progressAt(1)), s.Pin(), s.Scrub(t.Context(), 0)))
	fs.Rot(s.path(manifestName), 3)
	if err := s.Scrub(t.Context(), 0); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the scrub says %v", err)
	}
}
