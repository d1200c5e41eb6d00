package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/client/internal/book"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

// A program that has once had to seek a number for a write will seek more. So a lookout then follows the member's feed at a near node,
// and opens what others grant to the member before a caller names it. It works out no states, and stores the names in large steps.
// It only saves time: what it misses is left to a skim and the book, and only the book can say that a number is unknown.
// journal/decisions/the-lookout.md has the measurements.

const (
	// Unless a caller waits, the lookout pauses after each page: briefly if that has brought a document.
	busyLookoutPause, quietLookoutPause = 10 * time.Millisecond, 500 * time.Millisecond
	// A skim waits pagePatience for its next page, since its node may have stalled.
	pagePatience = 500 * time.Millisecond
	// It ends once no write has named a number for lookoutLife.
	lookoutLife = time.Minute
	// It stores its names once it has namesTogether, long before memory forgets them, or after namesWait.
	namesTogether, namesWait = rememberedDocuments / 8, 10 * time.Second
	// A book that is bookLag positions behind is filled meanwhile, so that a search or an unknown number does not have far to go.
	// That costs more than all the lookout's work, so it is put off while names come faster than namesTogether in namesWait.
	bookLag = 1 << 14
)

// lookout is what a sealer's callers share with its lookout.
type lookout struct {
	neededAt atomic.Int64 // by Client.elapsed
	filling  atomic.Bool
	reached  atomic.Uint64 // where its next page begins; 0 until it has once caught up with the feed

	mu    sync.Mutex
	hurry chan struct{} // nil unless it is running
	page  chan struct{} // closed once it has taken another, or has ended
}

// sought is the outcome of a search for a number.
type sought struct {
	id  string
	err error
}

// raceLookout returns the id that the lookout finds for a number, or else what search returns, whichever comes first.
func (s sealer) raceLookout(ctx context.Context, read Read, number sealing.Name, search func(context.Context) (string, error)) (string, error) {
	page := s.lookout.nextPage()
	if page == nil {
		return search(ctx)
	}
	searching, cancel := context.WithCancel(ctx)
	defer cancel()
	searched := make(chan sought, 1)
	go func() {
		id, err := search(searching)
		searched <- sought{id, err}
	}()
	for {
		if s.opened(number).id != "" {
			if id, err := s.inMemory(ctx, read, number); id != "" || err != nil {
				return id, err
			}
			page = nil // Only the book can rule out a twin.
		}
		select {
		case result := <-searched:
			return result.id, result.err
		case <-page:
			page = s.lookout.nextPage()
		}
	}
}

// nextPage hurries the lookout. It returns nil if that is not running.
func (l *lookout) nextPage() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case l.hurry <- struct{}{}:
	default:
	}
	return l.page
}

// awaitPast waits until the lookout has passed a position, unless it is not running or has never caught up. A skim would only
// do the same work beside it, and so make a client that is short of processors fall further behind.
func (l *lookout) awaitPast(ctx context.Context, position uint64) (passed bool) {
	for {
		page, reached := l.nextPage(), l.reached.Load()
		if page == nil || reached == 0 || reached > position {
			return reached > position
		}
		select {
		case <-page:
		case <-time.After(pagePatience):
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// turnPage wakes the callers that wait.
func (l *lookout) turnPage(goesOn bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	close(l.page)
	if l.page = make(chan struct{}); !goesOn {
		l.hurry, l.page = nil, nil
		l.reached.Store(0)
	}
}

// postLookout starts the lookout where a book's names end, unless it is running.
func (s sealer) postLookout(place book.Place) {
	c, l := s.client, &s.lookout
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hurry != nil || !c.enter() {
		return
	}
	hurry := make(chan struct{}, 1)
	l.hurry, l.page = hurry, make(chan struct{})
	go func() {
		defer c.background.Done()
		defer l.turnPage(false)
		s.by(c.meanwhile()).lookOut(c.life, place, hurry)
	}()
}

// lookOut also ends if the feed cannot be read. The next search starts it again.
func (s sealer) lookOut(ctx context.Context, place book.Place, hurry <-chan struct{}) {
	c, from := s.client, place.NamesEnd()
	names := unstoredNames{sealer: s, from: from, since: c.elapsed()}
	defer func() { names.store(ctx, from).Wait() }()
	for s.sealerMemory == c.sealer().sealerMemory && c.elapsed() < time.Duration(s.lookout.neededAt.Load())+lookoutLife {
		span, err := c.entries(ctx, Query{From: from, Member: c.profile.Name, NoKeys: true, Wait: time.Second, anyRoster: true}, "")
		if err != nil {
			return
		}
		granted, err := s.openGranted(ctx, span)
		if err != nil {
			return
		}
		lags := span.Certificate.Size > span.Next+firstSkim
		if !lags || s.lookout.reached.Load() != 0 {
			s.lookout.reached.Store(span.Next)
		}
		s.lookout.turnPage(true)
		from, names.all = span.Next, append(names.all, bookNames(granted...)...)
		if isBusy := len(names.all) >= namesTogether; isBusy || c.elapsed() > names.since+namesWait {
			if names.store(ctx, from); !isBusy && !lags && from > place.Next+bookLag {
				place.Next = from
				s.fillBookMeanwhile()
			}
		}
		pause := quietLookoutPause
		if lags {
			continue
		} else if len(granted) > 0 {
			pause = busyLookoutPause
		}
		select {
		case <-hurry:
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// openGranted opens and returns the documents whose keys others have granted in a page. An issuer's own are left out, since their numbers give their ids.
func (s sealer) openGranted(ctx context.Context, span *Span) (granted []*sealing.Document, _ error) {
	own := s.client.profile.Name
	span.Entries = slices.DeleteFunc(span.Entries, func(e Entry) bool {
		header, _, _ := entry.ParseHeader(e.Bytes) // tradeEvents drops what does not parse
		return header.Member == own
	})
	events := slices.DeleteFunc(span.tradeEvents(), func(e Event) bool {
		return e.Details.Envelope == nil || trade.Issuer(e.Details.Document) == own && len(e.Details.Bills)+len(e.Details.Issued) == 0
	})
	view, err := s.openEvents(ctx, events)
	for i := range events {
		for _, name := range sealing.Names(&events[i].Details) {
			if d := view(name); d != nil {
				granted = append(granted, d)
			}
		}
	}
	return granted, err
}

func (s sealer) fillBookMeanwhile() {
	if c := s.client; s.lookout.filling.CompareAndSwap(false, true) && c.enter() {
		go func() {
			defer c.background.Done()
			defer s.lookout.filling.Store(false)
			// If it fails, a call that needs the book says why.
			_ = c.meanwhile().askBook(c.life, s.order, Read{}, nil, func(b book.Book, _ []string) (book.Place, error) { return b.Place() })
		}()
	}
}

// unstoredNames are those that a lookout has found in the feed from some position on.
type unstoredNames struct {
	sealer  sealer
	from    uint64
	since   time.Duration
	all     []book.Name
	storing sync.WaitGroup
}

// store waits only for the step before, so the lookout goes on while the disk works. If a step fails, a later program searches again.
func (n *unstoredNames) store(ctx context.Context, end uint64) *sync.WaitGroup {
	c, names, from := n.sealer.client, n.all, n.from
	n.storing.Wait()
	if n.all, n.from, n.since = nil, end, c.elapsed(); end > from && ctx.Err() == nil && n.sealer.order == c.Order() {
		n.storing.Go(func() {
			_, _ = useBook(ctx, c, n.sealer.order, func(b book.Book) (any, error) { return nil, b.KeepGranted(from, end, names) })
		})
	}
	return &n.storing
}
