// Package bulk issues many bills: those of a folder, or of a JSON Lines file. docs/back-office.md describes both.
//
// It keeps no record of its progress. Each document is one write, at a version that the source alone
// decides, so a second run saves what the first left unsettled and nothing else.
package bulk

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"runtime"

	"golang.org/x/sync/semaphore"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/internal/ordered"
	"tidewater.example/tidewater/trade"
)

// MaxUnreadable is how many documents in a row may fail before the rest are left unread. So many mean
// that the source, or the call, is not what was meant.
const MaxUnreadable = 1000

// Source is where documents are, and what to assume about them.
type Source struct {
	Path           string // of a folder or a JSON Lines file
	Defaults       Terms
	NumberFromName bool // a file that has no number of its own takes its name, less the extension
}

// Item is one document of a source, and what has become of it.
type Item struct {
	Place   string         // a file's name, or "line N"
	Skipped bool           // it is a file that a system or an editor left in the folder
	Bill    client.NewBill // with its whole terms, unless it could not be read
	Version uint64         // 0, or the one at which a line says that the number became void
	Done    *client.Done   // once it is saved
	Err     error

	numbers   []string // its own, or all that it may have if it is at fault
	objection error    // to its name, its number or its place in the source
	repeats   *Item    // an earlier item that is, or may be, the very same write
	settled   chan struct{}
}

// mayBeSaved tells whether a node must be asked about an item that has been read.
func (item *Item) mayBeSaved() bool { return item.Err == nil || errors.Is(item.Err, client.ErrUnfit) }

// place is where a document is, and how to read it.
type place struct {
	name    string
	read    func(*Item) error
	numbers func() []string // what can be told of its number if it is at fault; nil if nothing
}

// Read returns the source's documents in order, each with its terms or its fault. It asks no node.
// The result can be gone through once, and must be, so that its file is closed.
func (s Source) Read() (iter.Seq[*Item], error) {
	info, err := os.Stat(s.Path)
	if err != nil {
		return nil, err
	}
	r := &reader{Source: s, texts: newBudget(), files: newBudget()}
	open := r.openLines
	if info.IsDir() {
		open = r.openFolder
	}
	places, err := open()
	if err != nil {
		return nil, err
	}
	return func(yield func(*Item) bool) {
		first, failures := map[string]*Item{}, 0
		for item := range ordered.Map(places, 4*runtime.GOMAXPROCS(0), readItem) {
			if failures++; item.mayBeSaved() {
				failures = 0
			} else if failures == MaxUnreadable {
				item.Err = fmt.Errorf("%w; that is %d failures in a row, so nothing from here on was read", item.Err, failures)
			}
			for _, number := range item.numbers {
				item.claim(number, first)
			}
			if !yield(item) || failures == MaxUnreadable {
				return
			}
		}
	}, nil
}

type reader struct {
	Source
	texts, files budget // of the lines, and of the files, that are being read
}

func readItem(p place) *Item {
	item := &Item{Place: p.name, settled: make(chan struct{})}
	item.Err = p.read(item)
	if item.objection == nil { // Otherwise its name may give it no claim.
		item.numbers = []string{item.Bill.Number}
	} else if item.Bill.File != nil {
		item.object(item.objection)
	}
	if item.Err != nil && p.numbers != nil {
		item.numbers = append(item.numbers, p.numbers()...)
	}
	return item
}

// object keeps an item whose file has been read from being issued anew. It may have been saved all the same, by an earlier
// release or when the source was different, and must then give its receipt. That is what a client does with an unfit file.
func (item *Item) object(objection error) {
	if item.objection = objection; !item.mayBeSaved() {
		item.Err = objection
		return
	}
	file := *item.Bill.File
	file.Unfit, item.Bill.File = objection, &file
	_, item.Err = item.Bill.Complete()
}

// claim gives a number to the first item that has it, whatever then becomes of that item. A later
// one is never issued anew, or it could be issued in the first one's place on another run.
func (item *Item) claim(number string, claims map[string]*Item) {
	number, err := trade.NormalizeNumber(number)
	if err != nil {
		return
	}
	switch first := claims[number]; {
	case first == nil:
		claim := *item // as it was read: the item itself changes as it is issued
		claims[number] = &claim
	case item.Err != nil:
	default:
		if first.Err == nil {
			item.repeats = first
		}
		if first.Err != nil || !item.isSameWrite(first) {
			item.object(fmt.Errorf("%s has the number %s too, and comes first", first.Place, number))
		}
	}
}

func (item *Item) isSameWrite(other *Item) bool {
	a, b := item.Bill, other.Bill
	return a.File.Checksum == b.File.Checksum && a.Holder == b.Holder && a.Endorsee == b.Endorsee && a.Straight == b.Straight && item.Version == other.Version
}

// budget bounds the bytes that are being parsed at once, however many cores there are.
type budget struct{ room *semaphore.Weighted }

func newBudget() budget { return budget{semaphore.NewWeighted(document.MaxSize)} }

func (b budget) take(size int64) (release func()) {
	size = min(size, document.MaxSize)
	_ = b.room.Acquire(context.Background(), size) // only a context that ends can fail it
	return func() { b.room.Release(size) }
}
