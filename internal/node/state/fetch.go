package state

import (
	"bytes"
	"sync"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

// fetcher checks signatures and brings rows into the table, ahead of apply. It does each for many
// writes at once, which is cheaper.
type fetcher struct {
	table   *table
	all     []*signed
	writes  int
	checks  []sig.Check
	slots   []*slot // carved up among the writes
	made    []*slot // by this fetcher, and not yet loaded
	scratch [256]byte
	visit   func(key []byte)
}

var fetchers = sync.Pool{New: func() any {
	f := new(fetcher)
	f.visit = f.claim
	return f
}}

func newFetcher(t *table) *fetcher {
	f := fetchers.Get().(*fetcher)
	f.table = t
	return f
}

func (f *fetcher) add(s *signed) {
	f.all, f.writes = append(f.all, s), f.writes+len(s.writes)
	if s.checked {
		f.checks = append(f.checks, s.check)
	}
}

// finish checks the signatures whose keys are known, and fetches rows for all but the forgeries.
// The fetcher must not be used again.
func (f *fetcher) finish() {
	sig.VerifyAll(f.checks)
	checks := f.checks
	f.slots = make([]*slot, 0, f.writes+(f.writes+1)/2)
	for _, s := range f.all {
		if s.checked {
			s.check.OK, checks = checks[0].OK, checks[1:]
		}
		if !s.checked || s.check.OK {
			f.fetch(s)
		}
	}
	keys := make([][]byte, len(f.made))
	for i, s := range f.made {
		keys[i] = s.key
	}
	_ = f.table.store.load(keys, func(i int, value []byte) { f.made[i].found(bytes.Clone(value)) })
	f.table, f.writes, f.slots = nil, 0, nil
	f.all, f.checks, f.made = emptied(f.all), emptied(f.checks), emptied(f.made)
	fetchers.Put(f)
}

// emptied returns a slice for reuse, which keeps nothing alive.
func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}

func (f *fetcher) fetch(s *signed) {
	for i := range s.writes {
		w, first := &s.writes[i], len(f.slots)
		if w.malformed != nil {
			continue
		}
		if w.Op < entry.FirstGovernanceOp {
			trade.Keys(f.scratch[:], w.Write, f.visit)
		}
		if w.Ref != "" {
			f.claim(rules.AppendReferenceKey(f.scratch[:0], s.member, w.Ref))
		}
		w.fetched = f.slots[first:]
	}
}

// claim ignores read errors, as finish does. Apply finds the row unloaded, reads it again and stops the node.
func (f *fetcher) claim(key []byte) {
	s, made := f.table.claim(key)
	if f.slots = append(f.slots, s); made {
		f.made = append(f.made, s)
	} else {
		_ = f.table.fill(s)
	}
}
