package client_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/merkle"
)

// The sides share 6 entries. The reader has handled 12 of the side that is later given up, and another client then resumes its
// cursor on the side that is kept, which has 16. Whether or not that gives it a page, the recovery must tell the reader.
func TestAReaderThatIsResumedOnTheOtherSideOfAForkIsTold(t *testing.T) {
	for name, c := range map[string]struct{ rootless, named bool }{
		"its page ends past that side":      {},
		"the same, and the fork is named":   {named: true},
		"a cursor of 0.5.0 at a named fork": {rootless: true, named: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				f, dir := newFakes(t), t.TempDir()
				first := f.open(t.TempDir(), client.Options{})
				for i := range 15 {
					save(t, first, record(i))
				}
				query := readPages(t, first, client.Query{}, 4)
				query.Limit = 0
				must(first.Entries(t.Context(), query))
				query.From = 12
				cursor := first.CursorAt(query)
				if _ = first.Close(); c.rootless {
					cursor = rootless(cursor)
				}
				f.change(func() {
					kept := f.entries[:6]
					f.entries, f.tree = nil, merkle.Tree{}
					for _, e := range kept {
						f.append(e)
					}
					for f.tree.Size() < 16 {
						f.appendRoot()
					}
				})
				second := f.open(t.TempDir(), client.Options{})
				query = must(second.Resume(client.Query{}, cursor))
				if page, err := second.Entries(t.Context(), query); err == nil {
					query.From = page.Next
					cursor = second.CursorAt(query)
				}
				var ended []entry.NodeSet
				if _ = second.Close(); c.named {
					named := f.set
					named.Voters = slices.Clone(named.Voters)
					named.Voters[1].Name = governance.ForkLabel + "6"
					ended = append(ended, named)
				}
				f.installBeside(dir, 16, 20, ended...)
				if undo := undoFrom(t, f.open(dir, client.Options{}), cursor); undo == 0 || undo > 6 {
					t.Errorf("the fork began at 6, and the reader of %s is told to undo from %d, where 0 is not at all", cursor, undo)
				}
			})
		})
	}
}
