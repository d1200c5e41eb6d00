package feedindex

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"time"
	"unique"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/wake"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

const (
	// lookEvery is the pause between two looks for segments to index.
	lookEvery = 3 * time.Second
	// After working for workSlice the task rests for restFactor times as long, so that it holds up no commit. If
	// nothing was committed meanwhile it works on: a node that has joined or migrated has the whole ledger to index.
	workSlice  = 500 * time.Microsecond
	restFactor = 4
	// readEntries is how many are read at once.
	readEntries = 512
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
	// StateSize returns the committed size of the state, and GetAll reads rows of a state that is at least as new.
	StateSize func() uint64
	GetAll    func(keys [][]byte) ([][]byte, error)
	// Members returns the names of all who are or were members, in such a state.
	Members func() []string
	// Witness returns a new one for such a state. If it is nil, the ledger began under version 3 of apply.
	Witness func() *trade.Witness
	Log     *slog.Logger

	SegmentHeight int // a segment has 1<<SegmentHeight entries; 0 is right for a node
}

// Run keeps the index up to date until ctx ends.
func (x *Index) Run(ctx context.Context) {
	defer x.close()
	x.load(ctx)
	for wake.Sleep(ctx, lookEvery) {
		x.catchUp(ctx)
	}
}

// load takes up the records of earlier runs, up to the first that is damaged.
func (x *Index) load(ctx context.Context) {
	if _, err := x.FS.Stat(x.Path); err != nil || x.open() != nil {
		return
	}
	for more := true; more && ctx.Err() == nil; {
		more = x.loadNext()
	}
}

func (x *Index) catchUp(ctx context.Context) {
	holes := x.Ledger.Missing()
	for number := range x.StateSize() >> x.SegmentHeight {
		first, end := number<<x.SegmentHeight, (number+1)<<x.SegmentHeight
		if x.segment(number) != nil || slices.ContainsFunc(holes, func(hole ledger.Span) bool { return hole.First < end && first < hole.End }) {
			continue
		}
		drafts, err := x.build(ctx, first, end)
		built := err == nil
		if built {
			err = x.save(number, drafts)
		}
		if ctx.Err() != nil {
			return
		} else if err != nil {
			x.Log.Debug("a part of the ledger is not in the feeds' index yet", "first", first, "cause", err)
			if built { // The next would not be saved either.
				return
			}
		}
	}
}

// draft is a member's list while it is built.
type draft struct {
	member string
	gaps   []byte
	next   uint64 // the position after its last
}

func (x *Index) build(ctx context.Context, first, end uint64) (drafts []*draft, err error) {
	position, byMember := first, map[string]*draft{}
	for _, member := range append(x.Members(), strangers) {
		d := &draft{member: unique.Make(member).Value(), next: first}
		byMember[d.member], drafts = d, append(drafts, d)
	}
	visit := func(member string) {
		d := byMember[member]
		if d == nil {
			d = byMember[strangers]
		}
		if position >= d.next {
			d.gaps, d.next = entry.AppendUint(d.gaps, position-d.next), position+1
		}
	}
	var witness *trade.Witness
	if x.Witness != nil {
		witness = x.Witness()
	}
	// The index outlasts a loss. So an entry whose bystanders only a lost one could tell is listed for everybody.
	afterLoss := witness != nil && len(witness.Lost) > 0
	if afterLoss {
		witness.Lost = nil
	}
	for resumed, size := time.Now(), x.StateSize(); position < end; {
		stop := min(end, position+readEntries)
		entries, err := x.Ledger.Read(position, stop, math.MaxInt)
		if err != nil {
			return nil, err
		}
		entries = entries[:min(uint64(len(entries)), stop-position)] // the ledger reads whole units
		get, err := x.readRows(witness, position, entries)
		if err != nil {
			return nil, err
		}
		for _, stored := range entries {
			err := cmp.Or(EachConcerned(position, stored, get, visit), EachWitnessed(witness, position, stored, get, visit))
			if afterLoss && errors.Is(err, ledger.ErrMissing) {
				for member := range byMember {
					visit(member)
				}
			} else if err != nil {
				return nil, err
			}
			position++
		}
		if worked := time.Since(resumed); worked >= workSlice {
			if x.StateSize() != size {
				wake.Sleep(ctx, restFactor*worked)
			}
			if resumed, size = time.Now(), x.StateSize(); ctx.Err() != nil {
				return nil, ctx.Err()
			}
		}
	}
	if len(byMember[strangers].gaps) == 0 {
		drafts = slices.DeleteFunc(drafts, func(d *draft) bool { return len(d.gaps) == 0 })
	}
	return drafts, nil
}

// readRows returns a reader of rows that has read ahead those that some entries need. In old history each of those
// comes from the disk, and one after another they would take longer than the ledger takes to grow.
func (x *Index) readRows(witness *trade.Witness, first uint64, entries [][]byte) (get func(key []byte) ([]byte, error), err error) {
	var keys, values [][]byte
	places := map[string]int{}
	want := func(key []byte) {
		if _, known := places[string(key)]; !known && key != nil {
			places[string(key)], keys = len(keys), append(keys, key)
		}
	}
	for i, stored := range entries {
		if _, w, isWrite, _ := parse(stored); isWrite { // EachConcerned reports an error
			if want(trade.BystandersKey(first+uint64(i), w)); trade.KindOf(w.Op) == trade.KindCredit {
				want(trade.CreditKey(w.Document))
			}
			for _, id := range witness.Bills(first+uint64(i), w) {
				want(trade.BillKey(id))
			}
		}
	}
	if len(keys) > 0 {
		values, err = x.GetAll(keys)
	}
	return func(key []byte) ([]byte, error) {
		if i, known := places[string(key)]; known {
			return values[i], nil
		}
		page, err := x.GetAll([][]byte{key}) // of a bill's long history
		if err != nil {
			return nil, err
		}
		return page[0], nil
	}, err
}
