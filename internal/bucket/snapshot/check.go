package snapshot

import (
	"bufio"
	"context"
	"errors"
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/node/state"
)

// ErrUseless means that a snapshot has been shown to be incomplete, damaged or of another history. Any other error
// of this file's checks says nothing of the snapshot.
var ErrUseless = errors.New("no state can be made of it")

// useless passes nil through.
func useless(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUseless, cause)
}

// RootIn takes the entry that a history has before the snapshot's size, and returns it if the snapshot may have been
// taken there. Only the rows can prove that it was: a recovery may have put another history in the place of the snapshot's.
func (n Name) RootIn(stored []byte) (*entry.Root, error) {
	root, err := entry.ParseRoot(stored)
	if err != nil || root.Time != n.Time {
		return nil, useless(errors.New("it is of another history, such as one that a recovery has made void"))
	}
	return root, nil
}

// CheckObjects checks that every object of a snapshot is still listed, and reads no rows. It returns the size of those.
func (s Stored) CheckObjects(ctx context.Context, from bucket.Source) (bytes uint64, err error) {
	ranges, err := s.ranges(ctx, from)
	if err != nil {
		return 0, err
	}
	objects, err := from.List(ctx, s.rowsFolder())
	if err != nil {
		return 0, err
	}
	sizes := map[string]uint64{}
	for _, o := range objects {
		sizes[s.rowsFolder()+"/"+o.Name] = uint64(o.Size)
	}
	for i, r := range ranges {
		if bytes += r.Bytes; sizes[s.rowsKey(i)] != r.Bytes {
			return 0, useless(fmt.Errorf("%s is gone, or has another size", s.rowsKey(i)))
		}
	}
	return bytes, nil
}

// CheckRows reads all of a snapshot, and returns nil if Download would make of it the state that a root entry vouches for.
// pace is told of the bytes of each range.
func (s Stored) CheckRows(ctx context.Context, from bucket.Source, genesis *governance.Genesis, root *entry.Root, pace func(bytes int)) error {
	ranges, err := s.ranges(ctx, from)
	if err != nil {
		return err
	}
	var unread error
	err = state.CheckSnapshot(genesis, root, ranges, func(i int) (rows *bufio.Reader, _ error) {
		pace(int(ranges[i].Bytes))
		if unread = ctx.Err(); unread == nil {
			rows, unread = s.openRows(ctx, from, i, ranges[i])
		}
		return rows, unread
	})
	if unread != nil {
		return unread
	}
	return useless(err)
}
