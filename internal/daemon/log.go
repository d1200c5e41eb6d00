package daemon

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLogLines = 1024
	// flushWait is how long a stop waits for a log that takes nothing.
	flushWait = time.Second
)

// queuedLog passes records to a handler on another goroutine, so that a commit never waits for a log
// line. It drops records while the queue is full, and says how many.
type queuedLog struct {
	slog.Handler
	queue   chan func()
	dropped *atomic.Int64
}

// QueueLog returns a logger that never blocks, and a function that writes what is queued, if the log takes
// it within a second, and ends it.
func QueueLog(log *slog.Logger) (queued *slog.Logger, flush func()) {
	l := queuedLog{Handler: log.Handler(), queue: make(chan func(), maxQueuedLogLines), dropped: new(atomic.Int64)}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for write := <-l.queue; write != nil; write = <-l.queue {
			write()
			if lost := l.dropped.Swap(0); lost > 0 {
				log.Warn("the log could not keep up", "lines_lost", lost)
			}
		}
	}()
	return slog.New(l), func() {
		go func() { l.queue <- nil }()
		select {
		case <-done:
		case <-time.After(flushWait):
		}
	}
}

func (l queuedLog) Handle(ctx context.Context, record slog.Record) error {
	record = record.Clone()
	select {
	case l.queue <- func() { _ = l.Handler.Handle(ctx, record) }:
	default:
		l.dropped.Add(1)
	}
	return nil
}

func (l queuedLog) WithAttrs(attrs []slog.Attr) slog.Handler {
	return queuedLog{l.Handler.WithAttrs(attrs), l.queue, l.dropped}
}

func (l queuedLog) WithGroup(name string) slog.Handler {
	return queuedLog{l.Handler.WithGroup(name), l.queue, l.dropped}
}
