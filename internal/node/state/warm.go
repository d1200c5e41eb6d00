package state

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/tidewater/internal/node/state/rowcache"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// youngBytes of the newest files take about as long to show as an election takes in three regions.
const youngBytes = 64 << 20

var errCacheFull = errors.New("the cache can learn no more")

// warm shows the cache every row after a start, so that it can also tell which rows do not exist. It ends
// early if the store closes or fails, or has more rows than the cache's filters can hold.
//
// That takes seconds, and touches all of the cache's memory. So it shows only the young rows at once, and the
// rest when a backlog has had its time. Meanwhile reads go to the frozen files.
func (s *diskStore) warm(ctx context.Context, frozenLimit, youngLimit uint64) {
	defer close(s.warmed)
	var levels [][]pebble.SSTableInfo
	if s.use(func() (err error) { levels, err = s.db.SSTables(); return err }) != nil {
		return
	}
	files, whole := s.frozen.hold(s.config.FS, s.config.FS.PathJoin(s.config.Dir, rowsFolder), levels, frozenLimit)
	defer s.frozen.letGo()
	if s.showYoung(ctx, files, youngLimit) && whole {
		s.cache.Complete()
		return
	}
	select {
	case <-ctx.Done():
	case <-time.After(startRespite):
	}
	group := rowGroup{cache: s.cache}
	for _, span := range stateSpans {
		if walk(s, span, group.add, group.pause) != nil {
			return
		}
	}
	group.show()
	s.cache.Complete()
}

// showYoung shows the rows that were written last, which are the likeliest to be wanted again. A row's
// newest value comes first, and the cache ignores the others. It tells whether those were all the rows.
func (s *diskStore) showYoung(ctx context.Context, files []*frozenFile, limit uint64) (all bool) {
	group := rowGroup{cache: s.cache}
	for _, file := range files {
		if file.bytes > limit || ctx.Err() != nil {
			return false
		}
		for _, span := range stateSpans {
			if group.addSpan(file, span) != nil {
				return false
			}
		}
		group.show()
		s.frozen.shown.Add(1)
		limit -= file.bytes
	}
	return true
}

// rowGroup shows rows to the cache a few at a time, so that their waits for memory overlap.
type rowGroup struct {
	cache *rowcache.Cache
	rows  [rowcache.TouchRows]Row
	count int // of rows
	shown int
}

func (g *rowGroup) add(key, value []byte) {
	if g.count == len(g.rows) {
		g.show()
	}
	row := &g.rows[g.count]
	row.Key, row.Value = append(row.Key[:0], key...), append(row.Value[:0], value...)
	g.count++
}

func (g *rowGroup) addSpan(file *frozenFile, span KeyRange) error {
	return file.visit(span.Start, func(key, value []byte) bool {
		inside := span.contains(key)
		if inside {
			g.add(key, value)
		}
		return inside
	})
}

func (g *rowGroup) show() {
	g.cache.Touch(g.count, func(i int) []byte { return g.rows[i].Key })
	for _, row := range g.rows[:g.count] {
		if len(row.Value) == 0 {
			row.Value = nil // a deletion
		}
		g.cache.Show(row.Key, row.Value)
	}
	g.shown, g.count = g.shown+g.count, 0
}

// pause comes between two pieces of the store.
func (g *rowGroup) pause() error {
	if g.shown > g.cache.Capacity() {
		return errCacheFull
	}
	g.cache.ShownBefore(bytes.Clone(g.rows[0].Key))
	runtime.Gosched()
	return nil
}

// isSpent tells whether only a repeated write, or a reader of history, is likely to want a row. Most
// rows of an old ledger are spent, and must not push the documents in use out of the cache.
func isSpent(key, value []byte) bool {
	switch key[0] {
	case rules.ReferencePrefix, rules.HistoryPrefix:
		return true
	case rules.BillPrefix, rules.CreditPrefix, rules.DrawingPrefix: // nobody holds it, and it waits for nobody
		var scratch [8]trade.Listing
		return len(trade.AppendListings(scratch[:0], key, value)) == 0
	}
	return false
}
