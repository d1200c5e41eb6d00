package offload

import (
	"context"
	"errors"

	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node/ledger"
)

// Given reads every pack that a stopped node has only in a bucket, and returns the positions of those that match its tree.
// If the bucket fails, the packs that are left count as not given.
func Given(ctx context.Context, l *ledger.Ledger, b *bucket.Bucket) ([]copies.Span, error) {
	l.TryBucket(&Store{Bucket: b})
	defer l.TryBucket(nil)
	var given []copies.Span
	for _, span := range l.OnlyRemote() {
		for number := span.First / l.SegmentEntries(); number < span.End/l.SegmentEntries(); number++ {
			s := l.Segment(number)
			if err := l.CheckRemote(s.Remote, s.Span, func(int) error { return ctx.Err() }); err == nil {
				given = append(given, copies.Span(s.Span))
			} else if !errors.Is(err, ledger.ErrRemoteDamaged) {
				return copies.Union(given), err
			}
		}
	}
	return copies.Union(given), nil
}
