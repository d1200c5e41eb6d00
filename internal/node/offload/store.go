package offload

import (
	"context"
	"fmt"
	"sync/atomic"

	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
)

// Store is a bucket as a ledger.Bucket. After a read has failed, all reads fail at once until a probe has succeeded.
// Otherwise callers that wait for a silent bucket would take up the turns of those that need only the disk.
type Store struct {
	*bucket.Bucket
	SharedForTests bool // as in nodedir.Bucket

	down atomic.Pointer[error]
}

// ReadPack implements ledger.Bucket.
func (s *Store) ReadPack(name pack.Name, b []byte, offset int64) error {
	if cause := s.down.Load(); cause != nil {
		return fmt.Errorf("%w; %w", *cause, ledger.ErrBucketDown)
	}
	err := s.Read(context.Background(), bucket.PackKey(name), b, offset)
	if err != nil && !bucket.Lacks(err) {
		s.down.Store(&err)
	}
	return err
}
