package state

import (
	"context"
	"slices"
	"time"
)

// pieceBytes is read under one iterator, which keeps replaced files on disk while it lives.
const pieceBytes = 256 << 10

// walk visits the rows in span, a piece at a time, and calls pause between pieces.
func walk(s store, span KeyRange, visit func(key, value []byte), pause func() error) error {
	for {
		read, rest := 0, []byte(nil)
		err := s.scan(span, func(uint64) {}, func(key, value []byte) bool {
			if read >= pieceBytes {
				rest = slices.Clone(key)
				return false
			}
			read += len(key) + len(value)
			visit(key, value)
			return true
		})
		if span.Start = rest; err != nil || rest == nil {
			return err
		}
		if err := pause(); err != nil {
			return err
		}
	}
}

// Scrub reads the whole store once, at about the given pace, so that damage is found before a write
// or a reader meets it. Damage stops the machine. Any goroutine may call it.
func (m *Machine) Scrub(ctx context.Context, bytesPerSecond int) error {
	return walk(m.store, KeyRange{Start: progressKey}, func(_, _ []byte) {}, func() error {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pieceBytes * time.Second / time.Duration(bytesPerSecond)):
			return nil
		}
	})
}
