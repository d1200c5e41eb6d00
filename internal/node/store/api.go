package store

import (
	"context"
	"errors"
)

// Batch is changes in any order, of which the last to a key counts. It copies them. Its zero value is ready.
type Batch struct{}

// Set adds or replaces a row. A nil value is an empty one.
func (*Batch) Set(_, _ []byte) {}

// Delete removes a row, if there is one.
func (*Batch) Delete(_ []byte) {}

// Reset empties the batch, and keeps its memory.
func (*Batch) Reset() {}

// Store is safe for concurrent use, but only one goroutine at a time may call Write, Flush, Pin or Close.
type Store struct{}

// Open opens the store in a folder, or durably creates an empty one.
func Open(Config) (*Store, error) { return nil, errors.ErrUnsupported }

// Progress returns that of the last Write, or what Open found. The record must not be changed.
func (*Store) Progress() Progress { return Progress{} }

// Write applies a batch and its progress at once, and copies both. Readers see them when it returns, but nothing need
// be on disk. It waits only if the disk has fallen far behind.
func (*Store) Write(*Batch, Progress) error { return errors.ErrUnsupported }

// Flush returns once every Write so far is synced.
func (*Store) Flush() error { return errors.ErrUnsupported }

// Load looks up keys, all in the state after one Write, and issues their reads together. It calls found once for each,
// in any order and on the caller's goroutine, with nil for no row. The value is only lent. After an error some keys
// have had no call.
func (*Store) Load(_ [][]byte, _ func(i int, value []byte)) error { return errors.ErrUnsupported }

// Get returns a copy of a row's value, or nil if there is no such row.
func (*Store) Get(_ []byte) ([]byte, error) { return nil, errors.ErrUnsupported }

// View returns the state after the last Write, whether flushed or not. It is cheap, and never delays a Write.
func (*Store) View() (*View, error) { return nil, errors.ErrUnsupported }

// Pin flushes, and keeps the present state under its Progress.Size until Unpin. The pin is synced when it returns.
func (*Store) Pin() error { return errors.ErrUnsupported }

// Pins returns the sizes of the pins, also those of earlier runs, in ascending order.
func (*Store) Pins() []uint64 { return nil }

// OpenPin returns a view of a pin, which stays valid after Unpin.
func (*Store) OpenPin(_ uint64) (*View, error) { return nil, errors.ErrUnsupported }

// Unpin drops a pin, if there is one. A crash may bring it back.
func (*Store) Unpin(_ uint64) error { return errors.ErrUnsupported }

// Scrub reads and checks all that is on disk once, at so many bytes a second, or at full speed for 0.
func (*Store) Scrub(_ context.Context, _ int64) error { return errors.ErrUnsupported }

// Close flushes, unless the store has failed. Open views stay valid.
func (*Store) Close() error { return errors.ErrUnsupported }

// View is the rows after one Write. It is safe for concurrent use, and keeps its files on disk until it is closed.
type View struct{}

// Progress returns that of the view's Write.
func (*View) Progress() Progress { return Progress{} }

// Scan visits the rows from start up to end in order, until visit returns false. An empty end means no limit.
// The bytes are only lent.
func (*View) Scan(_, _ []byte, _ func(key, value []byte) bool) error { return errors.ErrUnsupported }

// Ranges cuts all keys into at most limit ranges, of about so many bytes each if that allows. Index rows weigh nothing.
func (*View) Ranges(_ uint64, _ int) []Range { return nil }

// Close must be called once, after all other calls have returned.
func (*View) Close() {}

// Builder makes a store from sorted parts, which may be written side by side and outlast a restart.
// Until Finish, Open takes its folder for damaged.
type Builder struct{}

// OpenBuilder begins a store in an empty or missing folder, or goes on with the parts that are committed there.
func OpenBuilder(Config) (*Builder, error) { return nil, errors.ErrUnsupported }

// Parts returns the note of each committed part, by its number.
func (*Builder) Parts() map[int][]byte { return nil }

// NewPart begins a part, and durably drops any earlier one of that number. Numbers need not follow the keys' order.
func (*Builder) NewPart(_ int) (*Part, error) { return nil, errors.ErrUnsupported }

// Finish leaves a synced store in the folder, or returns ErrOrder if two parts overlap. A part may reach across the
// index rows of others.
func (*Builder) Finish(Progress) error { return errors.ErrUnsupported }

// Close unlocks the folder, and removes nothing. It must be called, also after Finish.
func (*Builder) Close() error { return errors.ErrUnsupported }

// Part is rows in ascending order. One goroutine uses it, and ends it with Commit or Abort.
type Part struct{}

// Add copies a row. It returns ErrOrder unless the key is greater than the one before.
func (*Part) Add(_, _ []byte) error { return errors.ErrUnsupported }

// Commit returns once the part and the caller's note on it are synced.
func (*Part) Commit(_ []byte) error { return errors.ErrUnsupported }

// Abort removes the part's files. After Commit it does nothing.
func (*Part) Abort() {}
