package datadir

import (
	"tidewater.example/tidewater/internal/node/feedindex"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/trade"
)

// Feeds returns a new index of the members' feeds. Its file lies with the state, and goes when that is replaced.
func (d *Data) Feeds() *feedindex.Index {
	c := d.Folder
	return feedindex.New(feedindex.Config{
		FS: c.FS, Path: c.FS.PathJoin(c.State().Dir, feedsFile), Ledger: d.Ledger, Concerned: d.State.Concerned, Log: c.Log,
		StateSize: func() uint64 {
			view := d.State.View()
			defer view.Release()
			return view.Size()
		},
		Members: func() (names []string) {
			view := d.State.View()
			defer view.Release()
			if roster := view.Roster(); roster != nil {
				for _, m := range roster.Members {
					names = append(names, m.Name)
				}
			}
			return names
		},
		Witness: func() *trade.Witness {
			view := d.State.View()
			defer view.Release()
			return d.State.Witness(view, d.Ledger)
		},
		GetAll: func(keys [][]byte) ([][]byte, error) {
			view := d.State.View()
			defer view.Release()
			return view.GetAll(keys)
		},
		Visit: func(start, end []byte, visit func(key, value []byte) bool) error {
			view := d.State.View()
			defer view.Release()
			return view.Visit(state.KeyRange{Start: start, End: end}, visit)
		},
	})
}
