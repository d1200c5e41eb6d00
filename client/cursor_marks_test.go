package client_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/merkle"
)

// readPages reads a feed in pages of two entries until it has come to a position, and returns the query with which to go on.
func readPages(t *testing.T, c *client.Client, query client.Query, until uint64) client.Query {
	query = c.Pin(query)
	for query.Limit = 2; query.From < until; {
		query.From = must(c.Entries(t.Context(), query)).Next
	}
	return query
}

// The ledger has 42 entries, of which the base has 24. The order names no fork, since nobody has pooled the other side. Every
// page is read by a new program, as with a gateway behind a balancer, and the cursor is judged by a profile that has seen nothing.
func TestAReaderOfAForkThatNobodyHasPooled(t *testing.T) {
	for name, c := range map[string]struct{ shared, from, least, most uint64 }{
		"within the base":              {shared: 14, from: 20, least: 10, most: 14},
		"at the base's end":            {shared: 22, from: 24, least: 20, most: 22},
		"past the base":                {shared: 14, from: 36, least: 2, most: 14},
		"before the fork":              {shared: 14, from: 14},
		"no fork, and within the base": {shared: 24, from: 22},
		"no fork, and past the base":   {shared: 24, from: 28, least: 20, most: 24},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				f, dir := newFakes(t), t.TempDir()
				writer := f.open(t.TempDir(), client.Options{})
				for i := range 20 {
					save(t, writer, record(i))
				}
				cursor := writer.CursorAt(client.Query{})
				for next := uint64(2); next <= c.from; next += 2 {
					reader := f.open(t.TempDir(), client.Options{})
					query := must(reader.Resume(client.Query{}, cursor))
					query.From &^= 1
					cursor = reader.CursorAt(readPages(t, reader, query, next))
					_ = reader.Close()
				}
				f.installBeside(dir, c.shared, 24)
				if undo := undoFrom(t, f.open(dir, client.Options{}), cursor); undo < c.least || undo > c.most {
					t.Errorf("the sides share %d entries, and the reader of %s is told to undo from %d", c.shared, cursor, undo)
				}
			})
		})
	}
}

// forkAt has the nodes go over to another history, which is no shorter.
func (f *fakes) forkAt(shared uint64) {
	f.change(func() {
		kept, size := f.entries[:shared], f.tree.Size()
		f.entries, f.tree = nil, merkle.Tree{}
		for _, e := range kept {
			f.append(e)
		}
		for f.tree.Size() <= size {
			f.appendRoot()
		}
	})
}

func TestAReaderNeverCrossesToTheOtherSideOfAFork(t *testing.T) {
	for shared, crosses := range map[uint64]bool{4: true, 8: false} {
		scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
			for i := range 5 {
				save(t, c, record(i))
			}
			running := readPages(t, c, client.Query{Node: "n1"}, 8)
			cursor := c.CursorAt(running)
			f.forkAt(shared)
			f.change(func() { // as when n1 has been wiped
				for _, conn := range f.conns {
					_ = conn.Close()
				}
			})
			_, atTheSameNode := c.Entries(t.Context(), running)
			running.Node = "n2"
			_, atAnotherNode := c.Entries(t.Context(), running)
			other := f.open(t.TempDir(), client.Options{})
			_, inAnotherProfile := other.Entries(t.Context(), must(other.Resume(client.Query{}, cursor)))
			for _, err := range []error{atTheSameNode, atAnotherNode, inAnotherProfile} {
				if crosses != strings.Contains(fmt.Sprint(err), "the ledger has forked") || !crosses && err != nil {
					t.Errorf("the sides share %d entries, and a reader of 8 gets %v", shared, err)
				}
			}
		})
	}
}

func TestACursorThatIsCutShortIsRefused(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, _ *fakes, c *client.Client) {
		save(t, c, record(1))
		cursor := c.CursorAt(readPages(t, c, client.Query{}, 4))
		if _, err := c.Resume(client.Query{}, cursor[:len(cursor)-3]); !strings.Contains(fmt.Sprint(err), "cut short") {
			t.Errorf("most of %s gives %v", cursor, err)
		}
	})
}
