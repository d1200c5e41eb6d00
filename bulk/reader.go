package bulk

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"

	"golang.org/x/sync/semaphore"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/internal/ordered"
)

// reader reads the documents of one source, on all cores.
type reader struct {
	Source
	texts, files budget // of the lines, and of the files, that are being read
	giveUpAfter  int    // so many failures in a row, or 0 for never
}

func newReader(s Source) *reader { return &reader{Source: s, texts: newBudget(), files: newBudget()} }

// origin is where a document is, and how to read it.
type origin struct {
	name    string
	read    func(*Item) error
	numbers func() []string // what can be told of its number if it is at fault; nil if nothing
	bytes   int64           // of the text that it holds
}

// readAll reads every place, and then refuses what only the passing of time, or another document, shows to be at fault.
func (r *reader) readAll(origins iter.Seq[origin]) (iter.Seq[*Item], error) {
	items, claimed := &shelf{whole: map[int]*Item{}}, claims{}
	var seen []*sighting // by index
	failures := 0
	for read := range r.readInRuns(origins) {
		item, index := read.item, items.add(read.item, read.packed)
		seen = append(seen, read.seen)
		claimed.note(items, index, item)
		if err := r.Progress.tell(index + 1); err != nil {
			return nil, err
		}
		if failures++; item.mayBeSaved() {
			failures = 0
		} else if failures == r.giveUpAfter {
			items.open(index).Err = fmt.Errorf("%w; that is %d failures in a row, so nothing from here on was read", item.Err, failures)
			break
		}
	}
	holdBackChanging(items, seen)
	opened := items.opened()
	refuseRivals(opened)
	refuseCopies(opened)
	return items.all, nil
}

func (p Progress) tell(read int) error {
	if p == nil {
		return nil
	}
	return p(read)
}

// shelved is an item that is ready for the shelf.
type shelved struct {
	item   *Item
	seen   *sighting
	packed []byte
}

// run is origins that one core reads in turn, since waking a core costs more than reading a line.
type run struct {
	origins []origin
	bytes   int64
	release func()
}

func (r *reader) readInRuns(origins iter.Seq[origin]) iter.Seq[shelved] {
	return func(yield func(shelved) bool) {
		for read := range ordered.Map(r.runs(origins), 2*runtime.GOMAXPROCS(0), run.read) {
			if slices.ContainsFunc(read, func(s shelved) bool { return !yield(s) }) {
				return
			}
		}
	}
}

// runs begins with short ones, so that a few large files are read on all cores too.
func (r *reader) runs(origins iter.Seq[origin]) iter.Seq[run] {
	const longest, mostBytes, growEvery = 32, 64 << 10, 256
	return func(yield func(run) bool) {
		var next run
		flush := func() bool {
			full := next
			full.release, next = r.texts.take(next.bytes), run{}
			return yield(full)
		}
		count := 0
		for o := range origins {
			next.origins, next.bytes, count = append(next.origins, o), next.bytes+o.bytes, count+1
			if (len(next.origins) > min(longest-1, count/growEvery) || next.bytes >= mostBytes) && !flush() {
				return
			}
		}
		flush()
	}
}

func (r run) read() []shelved {
	defer r.release()
	all := make([]shelved, len(r.origins))
	for i, o := range r.origins {
		item := readItem(o)
		all[i].item, all[i].seen, item.seen = item, item.seen, nil
		all[i].packed = pack(item)
	}
	return all
}

func readItem(p origin) *Item {
	item := &Item{Place: p.name}
	item.Err = p.read(item)
	if item.Skipped || errors.Is(item.Err, document.ErrOtherMessage) { // A booking cites a number, and has no claim to it.
		return item
	}
	item.numbers = []string{item.Bill.Number}
	if item.Err != nil && p.numbers != nil {
		item.numbers = append(item.numbers, p.numbers()...)
	}
	return item
}

// document reads a file, and says how it looked just before.
func (r *reader) document(path string) (*document.Document, *sighting, error) {
	seen, err := sight(path)
	if err != nil {
		return nil, nil, err
	}
	if !seen.regular { // a pipe might never end
		return nil, nil, fmt.Errorf("%s is not a plain file", path)
	}
	defer r.files.take(seen.size)()
	file, err := document.Read(path)
	return file, seen, err
}

// budget bounds the bytes that are being parsed at once, however many cores there are.
type budget struct{ room *semaphore.Weighted }

func newBudget() budget { return budget{semaphore.NewWeighted(document.MaxSize)} }

func (b budget) take(size int64) (release func()) {
	size = min(size, document.MaxSize)
	_ = b.room.Acquire(context.Background(), size) // only a context that ends can fail it
	return func() { b.room.Release(size) }
}
