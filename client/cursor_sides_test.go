package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/member/feed"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

// sides is a ledger that has forked. The nodes show one side at a time.
type sides struct {
	*fakes
	hidden [][]byte
	writes int
}

func newSides(t *testing.T) *sides {
	s := &sides{fakes: newFakes(t)}
	s.onCall = func(call *fakeCall) bool { // A short side lacks what a reader of the other asks for.
		switch size := s.tree.Size(); {
		case call.Kind == protocol.KindEvents && must(protocol.ParseEvents(call.Body)).From >= size,
			call.Kind == protocol.KindReceipt && must(protocol.ParseJSON[protocol.Receipt](call.Body)).Position >= size:
			call.fail(protocol.CodeUnavailable)
			return true
		}
		return false
	}
	s.grow(2)
	s.hidden = slices.Clone(s.entries)
	return s
}

// grow adds some writes that no other side has, each with a root entry.
func (s *sides) grow(writes int) {
	s.change(func() {
		for range writes {
			s.writes++
			s.save(s.Request("bank1", s.now().Add(time.Minute), trade.PutRecord(strconv.Itoa(s.writes), 0, nil, false)))
		}
	})
}

// flip brings all nodes back on the other side.
func (s *sides) flip() {
	s.change(func() {
		shown := s.hidden
		s.hidden, s.entries, s.tree = s.entries, nil, merkle.Tree{}
		for _, e := range shown {
			s.append(e)
		}
		for _, conn := range s.conns {
			_ = conn.Close()
		}
	})
	time.Sleep(5 * time.Second)
}

// A bookkeeper stores each position once, and does what a refusal says.
type bookkeeper struct {
	book   map[uint64][]byte
	cursor client.Cursor
}

var undoAdvice = regexp.MustCompile(`from position (\d+) on .* the cursor (\S+)`)

func (b *bookkeeper) keep(position uint64, e []byte) {
	if b.book == nil {
		b.book = map[uint64][]byte{}
	}
	if b.book[position] == nil && entry.KindOf(e) == entry.KindWrite {
		b.book[position] = e
	}
}

func (b *bookkeeper) obey(err error) bool {
	advice := undoAdvice.FindStringSubmatch(fmt.Sprint(err))
	if advice != nil {
		maps.DeleteFunc(b.book, func(position uint64, _ []byte) bool { return position >= must(strconv.ParseUint(advice[1], 10, 64)) })
		b.cursor = client.Cursor(advice[2])
	}
	return advice != nil
}

// page handles some entries of one page, as a gateway's reader does.
func (b *bookkeeper) page(c *client.Client, limit, handled int) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	query := c.Pin(client.Query{From: 1, Limit: limit})
	if b.cursor != "" {
		query, err = c.Resume(query, b.cursor)
	}
	var span *client.Span
	if err == nil {
		span, err = c.Entries(ctx, query)
	}
	if b.obey(err); err != nil {
		return err
	}
	for _, e := range span.Entries[:min(handled, len(span.Entries))] {
		b.keep(e.Position, e.Bytes)
		query.From = e.Position + 1
	}
	b.cursor = c.CursorAt(query)
	return nil
}

// run is one run of a feed with a cursor's file. Its handler may die once it has stored its events.
func (b *bookkeeper) run(s *sides, c *client.Client, file string, dies bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	reader, err := feed.Open(ctx, c, client.Query{}, file)
	if err == nil {
		reader.Handle = func(_ context.Context, events []client.Event) error {
			for _, e := range events {
				s.change(func() { b.keep(e.Position, s.entries[e.Position]) })
			}
			if dies {
				return errors.New("the handler has died")
			}
			return nil
		}
		err = reader.CatchUp(ctx)
	}
	if b.obey(err) {
		return errors.Join(err, os.WriteFile(file, []byte(b.cursor), 0o600))
	}
	return err
}

// mustEndRight has a reader go on until it has read all, and compares its book with the ledger.
func (s *sides) mustEndRight(b *bookkeeper, readAll func() error) {
	s.t.Helper()
	s.grow(1)
	if err := readAll(); err != nil {
		if err := readAll(); err != nil {
			s.t.Fatalf("the reader has done as it was told, and gets: %v", err)
		}
	}
	var truth bookkeeper
	for position, e := range s.entries {
		truth.keep(uint64(position), e)
	}
	if !maps.EqualFunc(b.book, truth.book, bytes.Equal) {
		s.t.Errorf("the reader has other events than the ledger: %v and %v", slices.Sorted(maps.Keys(b.book)), slices.Sorted(maps.Keys(truth.book)))
	}
}

// recoverShown recovers the ledger from the start of the side that is shown. The order names no fork.
func (s *sides) recoverShown(size uint64, clients ...*client.Client) {
	order := s.recoverFrom(size)
	for _, c := range clients {
		c.TakeUp(order)
	}
}

func TestTwoReadersOfOneClientOnTwoSidesOfAFork(t *testing.T) {
	for _, back := range []bool{false, true} {
		bubble.Run(t, func(t *testing.T) {
			s := newSides(t)
			c := s.open(t.TempDir(), client.Options{})
			var x, y bookkeeper
			must(0, x.page(c, 100, 100))
			s.grow(12)
			must(0, x.page(c, 100, 100))
			s.flip()
			s.grow(4)
			must(0, y.page(c, 100, 100))
			if back {
				s.flip()
				_ = y.page(c, 100, 100)
			}
			s.recoverShown(s.tree.Size(), c)
			s.mustEndRight(&x, func() error { return x.page(c, 100, 100) })
			s.mustEndRight(&y, func() error { return y.page(c, 100, 100) })
		})
	}
}

// Their cursors would be the same, so the second must not be given the other side.
func TestTwoFeedsThatAreNotPinnedKeepToOneSide(t *testing.T) {
	for _, writes := range []int{2, 12} {
		bubble.Run(t, func(t *testing.T) {
			s := newSides(t)
			c := s.open(t.TempDir(), client.Options{})
			first := func() (err error) {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				for _, err = range c.Spans(ctx, client.Query{}) {
					break
				}
				return err
			}
			s.grow(6)
			must(0, first())
			s.flip()
			if s.grow(writes); first() == nil {
				t.Errorf("a feed reads the other side, which has %d writes of its own", writes)
			}
			s.flip()
			must(0, first())
		})
	}
}

func TestAReaderWaitsForANodeThatMerelyLags(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		s := newSides(t)
		c := s.open(t.TempDir(), client.Options{})
		s.grow(6)
		var b bookkeeper
		must(0, b.page(c, 100, 2))
		s.flip() // to the first entries of the same history
		if err := b.page(c, 100, 100); client.ResultOf(err) != client.NotNow {
			t.Errorf("a node that lags gives %v", err)
		}
		s.flip()
		s.mustEndRight(&b, func() error { return b.page(c, 100, 100) })
	})
}

func TestEventsThatWereHandedOutHoldAFeedToTheirSide(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		s, file := newSides(t), filepath.Join(t.TempDir(), "cursor")
		var b bookkeeper
		must(0, b.run(s, s.open(t.TempDir(), client.Options{}), file, false))
		s.grow(4)
		_ = b.run(s, s.open(t.TempDir(), client.Options{}), file, true)
		s.flip()
		s.grow(10)
		c := s.open(t.TempDir(), client.Options{})
		if err := b.run(s, c, file, false); client.ResultOf(err) != client.Refused {
			t.Errorf("on the other side the feed gives %v", err)
		}
		s.recoverShown(s.tree.Size(), c)
		s.mustEndRight(&b, func() error { return b.run(s, c, file, false) })
	})
}

// The first order keeps all that was handed out, and the feed starts under it but reads nothing. The order that replaces it keeps less.
func TestEventsThatWereHandedOutCountUntilTheFeedHasPassedThemAgain(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		s, dir, file := newSides(t), t.TempDir(), filepath.Join(t.TempDir(), "cursor")
		var b bookkeeper
		c := s.open(dir, client.Options{})
		must(0, b.run(s, c, file, false))
		s.grow(4)
		_ = b.run(s, c, file, true)
		_ = c.Close()
		s.installBeside(dir, 14, 14)
		c = s.open(dir, client.Options{})
		must(feed.Open(t.Context(), c, client.Query{}, file))
		_ = c.Close()
		s.set.Number-- // Both orders end the first set.
		s.installBeside(dir, 10, 10)
		c = s.open(dir, client.Options{})
		s.mustEndRight(&b, func() error { return b.run(s, c, file, false) })
	})
}

// A recovery from an old copy runs for a moment. Then a survivor turns up, whose log is longer than all that the reader has read.
func TestAReaderOfAReplacedRecoveryIsToldWhatToUndo(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		s, dir := newSides(t), t.TempDir()
		s.grow(12)
		s.flip()
		s.installBeside(dir, s.tree.Size(), s.tree.Size())
		s.grow(3)
		var b bookkeeper
		c := s.open(dir, client.Options{})
		must(0, b.page(c, 100, 100))
		_ = c.Close()
		s.flip()
		s.set.Number-- // Both orders end the first set.
		s.installBeside(dir, s.tree.Size(), s.tree.Size())
		c = s.open(dir, client.Options{})
		s.mustEndRight(&b, func() error { return b.page(c, 100, 100) })
	})
}

// Readers take pages from two gateways, and feeds run and die, while the nodes change sides and programs restart.
func TestEveryReaderThatObeysEndsWithTheLedgersEvents(t *testing.T) {
	for seed := range uint64(sideSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) { playSides(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

const sideSeeds = 12

func playSides(t *testing.T, random *rand.Rand) {
	s, file := newSides(t), filepath.Join(t.TempDir(), "cursor")
	open := func() *client.Client { return s.open(t.TempDir(), client.Options{Ephemeral: true}) }
	clients := []*client.Client{open(), open()}
	var readers [3]bookkeeper
	var office bookkeeper
	for range 40 {
		which := random.IntN(len(clients))
		switch c, step := clients[which], random.IntN(12); {
		case step < 3:
			s.grow(1 + random.IntN(5))
		case step < 5:
			s.flip()
		case step < 6:
			_ = c.Close()
			clients[which] = open()
		case step < 8:
			_ = office.run(s, c, file, random.IntN(3) > 0)
		default:
			_ = readers[random.IntN(len(readers))].page(c, 1+random.IntN(30), 1+random.IntN(30))
		}
	}
	s.recoverShown(s.tree.Size()-2*uint64(random.IntN(3)), clients...)
	c := clients[random.IntN(len(clients))]
	s.mustEndRight(&office, func() error { return office.run(s, c, file, false) })
	for i := range readers {
		s.mustEndRight(&readers[i], func() error { return readers[i].page(c, 1000, 1000) })
	}
}
