package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node/join"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/offload"
	"tidewater.example/tidewater/internal/protocol"
)

// openBucket readies the member's bucket, if the settings name one. A start never waits for it.
func (n *node) openBucket() (err error) {
	if settings := n.home.Settings.Bucket; settings != nil {
		n.bucket, err = bucket.Open(settings.Settings, n.home.Genesis.ID())
		if settings.SharedForTests {
			n.Log.Warn("shared_for_tests is set, so buckets may hold the only copies of old history; remove it from node.json unless this ledger is a test")
		}
	}
	return err
}

// packsInBucket returns the positions of a stopped node's remote packs that its bucket gives whole and sound.
func (n *node) packsInBucket(ctx context.Context, l *ledger.Ledger) ([]copies.Span, error) {
	if n.home.Settings.Bucket == nil {
		return nil, errors.New("the settings no longer name its bucket")
	}
	b, err := bucket.Open(n.home.Settings.Bucket.Settings, n.home.Genesis.ID())
	if err != nil {
		return nil, err
	}
	return offload.Given(ctx, l, b)
}

// useBucket tells the ledger where its remote packs are.
func (s *session) useBucket() {
	if s.bucket == nil {
		s.data.Ledger.UseBucket(nil)
		return
	}
	s.store = &offload.Store{Bucket: s.bucket, SharedForTests: s.home.Settings.Bucket.SharedForTests}
	s.data.Ledger.UseBucket(s.store)
}

func (s *session) withBucket(transfers *join.Node) *join.Node {
	if settings := s.home.Settings.Bucket; s.store != nil {
		transfers.UseBucket(s.store, settings.KeepBytes, time.Duration(settings.SnapshotDays)*24*time.Hour)
	}
	return transfers
}

// collectBucket reports zeros for a node with no bucket.
func collectBucket(
	gauge func(name, help string, value uint64, labels prometheus.Labels), counter func(name, help string, value uint64), status *protocol.BucketStatus, usage bucket.Usage,
) {
	status = cmp.Or(status, &protocol.BucketStatus{})
	gauge("bucket_packs", "Full packs in the node's bucket.", uint64(status.Packs), nil)
	gauge("bucket_bytes", "The size of those packs.", uint64(status.Bytes), nil)
	gauge("bucket_remote_packs", "Packs that the node has only in its bucket.", uint64(status.Remote), nil)
	gauge("bucket_waiting_packs", "Full packs that the bucket lacks.", uint64(status.Waiting), nil)
	gauge("bucket_disk_bytes", "History on the disk of a node that has a bucket.", uint64(status.DiskBytes), nil)
	gauge("bucket_keep_bytes", "The setting keep_bytes, for comparison with tidewater_bucket_disk_bytes.", uint64(status.KeepBytes), nil)
	counter("bucket_reads_total", "Reads of the bucket's objects.", usage.Reads)
	counter("bucket_read_bytes_total", "Bytes that those reads have moved.", usage.ReadBytes)
	counter("bucket_written_bytes_total", "Bytes that the node has uploaded.", usage.WrittenBytes)
	counter("bucket_failures_total", "Reads, listings and uploads that have failed.", usage.Failures)
}
