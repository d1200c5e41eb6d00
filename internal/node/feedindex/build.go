package feedindex

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"time"
	"unique"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/merkle"
)

const (
	// lookEvery is the pause between two looks for segments to index.
	lookEvery = 3 * time.Second
	// After working for workSlice the task rests for restFactor times as long, so that it holds up no commit.
	workSlice  = 500 * time.Microsecond
	restFactor = 4
)

// Ledger is what the index needs of a *ledger.Ledger.
type Ledger interface {
	merkle.Nodes
	Read(from, end uint64, maxBytes int) ([][]byte, error)
	Missing() []ledger.Span
}

// Config is what an Index works with.
type Config struct {
	FS     vfs.FS
	Path   string
	Ledger Ledger
	// StateSize returns the committed size of the state, and Get reads a row of a state that is at least as new.
	StateSize func() uint64
	Get       func(key []byte) ([]byte, error)
	Log       *slog.Logger

	BlockHeight int // a block has 1<<BlockHeight entries; 0 is right for a node
}

// Run keeps the index up to date until ctx ends.
func (x *Index) Run(ctx context.Context) {
	saved := x.load()
	defer saved.close()
	for sleep(ctx, lookEvery) {
		x.catchUp(ctx, saved)
	}
}

func (x *Index) catchUp(ctx context.Context, saved *file) {
	holes := x.Ledger.Missing()
	for number := range x.StateSize() >> x.segmentHeight() {
		first, end := number<<x.segmentHeight(), (number+1)<<x.segmentHeight()
		if x.has(number) || slices.ContainsFunc(holes, func(hole ledger.Span) bool { return hole.First < end && first < hole.End }) {
			continue
		}
		marks, err := x.build(ctx, first, end)
		if err == nil {
			x.add(number, marks)
			err = x.save(saved, number, marks)
		}
		if ctx.Err() != nil {
			return
		} else if err != nil {
			x.Log.Debug("a part of the ledger is not in the feeds' index yet", "first", first, "cause", err)
		}
	}
}

func (x *Index) build(ctx context.Context, first, end uint64) (marks []mark, err error) {
	position, places := first, map[string]int{}
	visit := func(member string) {
		i, known := places[member]
		if !known {
			member, i = unique.Make(member).Value(), len(marks) // a copy, since the name lies in the entry's bytes
			places[member], marks = i, append(marks, mark{member: member})
		}
		marks[i].blocks.set((position - first) >> x.BlockHeight)
	}
	for resumed := time.Now(); position < end; {
		stop := min(end, position+1<<x.BlockHeight)
		entries, err := x.Ledger.Read(position, stop, math.MaxInt)
		if err != nil {
			return nil, err
		}
		for _, stored := range entries[:min(uint64(len(entries)), stop-position)] { // the ledger reads whole units
			if err := EachConcerned(stored, x.Get, visit); err != nil {
				return nil, err
			}
			position++
		}
		if worked := time.Since(resumed); worked >= workSlice {
			if !sleep(ctx, restFactor*worked) {
				return nil, ctx.Err()
			}
			resumed = time.Now()
		}
	}
	return marks, nil
}

// sleep waits, and tells whether ctx is still alive.
func sleep(ctx context.Context, wait time.Duration) bool {
	select {
	case <-time.After(wait):
		return true
	case <-ctx.Done():
		return false
	}
}
