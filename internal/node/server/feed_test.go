package server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/node/feedindex"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/internal/node/pipeline"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
)

type slowBucket map[pack.Name][]byte

func (slowBucket) Address() string { return "slow" }

func (s slowBucket) ReadPack(name pack.Name, b []byte, offset int64) error {
	time.Sleep(50 * time.Millisecond)
	_, err := bytes.NewReader(s[name]).ReadAt(b, offset)
	return err
}

// serverWithRemotePacks has 40 of them, whose entries concern nobody.
func serverWithRemotePacks(t *testing.T) *Server {
	fs, bucket, unpaced := vfs.NewMem(), slowBucket{}, func(int) error { return nil }
	check := func(errs ...error) {
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	l, err := ledger.Open(fs, "ledger", ledger.Tiny())
	for check(err); l.Size() < 40*l.SegmentEntries()+10; {
		data := entry.Transition(entry.NodeSet{Number: l.Size()})
		l.Append([][]byte{data}, []merkle.Hash{merkle.LeafHash(data)})
	}
	l.Commit(&entry.Certificate{Checkpoint: entry.Checkpoint{Size: l.Size(), Root: l.Root()}})
	check(l.Write(l.Cut(platform.Stamp{})), l.Close())
	l, err = ledger.Open(fs, "ledger", ledger.Tiny())
	check(err, l.Inspect())
	l.UseBucket(bucket)
	for number := range uint64(40) {
		o := l.Segment(number).Full
		contents, err := l.OpenPack(o.Name, unpaced)
		check(err)
		bucket[o.Name], err = io.ReadAll(contents)
		check(err, l.Rely(o, func() bool { return true }, unpaced))
	}
	machine := state.NewInMemory(governancetest.New(1, 12, 4).Genesis, state.NewMemoryStore())
	return &Server{Config: Config{Pipeline: &pipeline.Pipeline{Config: pipeline.Config{Ledger: l, State: machine}}, Feeds: feedindex.New(feedindex.Config{FS: fs, Ledger: l})}}
}

func TestAPageOfAFeedWaitsOnlySoLongForABucketAndAlwaysMovesOn(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		s := serverWithRemotePacks(t)
		size := s.Pipeline.Ledger.Size()
		read := func(ctx context.Context, from uint64) (next uint64, took time.Duration, err error) {
			p := &page{Server: s, ledger: s.Pipeline.Ledger, reply: &protocol.EventsReply{}, room: protocol.MaxEntriesBytes}
			p.call.Entries, p.reply.Next = protocol.Entries{From: from, Member: "bank1", Limit: protocol.MaxEntries}, from
			began := time.Now()
			err = p.fillFeed(ctx, size)
			return p.reply.Next, time.Since(began), err
		}
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		if _, took, _ := read(ended, 0); took > 0 {
			t.Errorf("it reads for %v for a caller that has gone", took)
		}
		for from := uint64(0); from < size; {
			next, took, err := read(t.Context(), from)
			if err != nil || next <= from || took >= turnWait {
				t.Fatalf("the page from %d ends at %d after %v (%v)", from, next, took, err)
			}
			from = next
		}
	})
}

// A checked feed needs nodes that agree, and one with a new disk cannot know whom the lost entries concerned.
func TestAFeedEndsAtALossWhateverTheIndexKnows(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		s := serverWithRemotePacks(t)
		l := s.Pipeline.Ledger
		fromBefore := feedindex.New(feedindex.Config{
			FS: vfs.NewMem(), Path: "feeds", Ledger: l, StateSize: l.Size, SegmentHeight: 6, Log: slog.New(slog.DiscardHandler),
			GetAll:  func([][]byte) ([][]byte, error) { return nil, nil },
			Visit:   func(_, _ []byte, _ func(key, value []byte) bool) error { return nil },
			Members: func() []string { return []string{"bank1"} },
		})
		defer fromBefore.Close()
		fromBefore.CatchUp(t.Context())
		loss := l.Segment(3).Span
		if first, _ := fromBefore.Feed([]string{"bank1"}).Next(0); first < loss.End {
			t.Fatalf("the index passes over only %d entries", first)
		}
		l.Release(loss)
		l.AcceptLoss(loss)
		for _, s.Feeds = range []*feedindex.Index{s.Feeds, fromBefore} {
			var err error
			reply := &protocol.EventsReply{}
			for err == nil && reply.Next <= loss.First {
				p := &page{Server: s, ledger: l, reply: reply, room: protocol.MaxEntriesBytes}
				p.call.Entries = protocol.Entries{From: reply.Next, Member: "bank1", Limit: protocol.MaxEntries}
				err = p.fillFeed(t.Context(), l.Size())
			}
			if want := protocol.AcceptedLoss(governance.Span(loss), loss.End); reply.Next != loss.First || err == nil || err.Error() != want.Error() {
				t.Errorf("the feed ends at %d, with %v", reply.Next, err)
			}
		}
	})
}

// exportPage reads a page of all entries, in a turn.
func exportPage(ctx context.Context, s *Server, held turn, from uint64) (next uint64, err error) {
	defer held.end()
	p := &page{Server: s, ledger: s.Pipeline.Ledger.WaitingBy(held.aside), reply: &protocol.EventsReply{}, room: protocol.MaxEntriesBytes}
	p.call.Entries, p.reply.Next = protocol.Entries{From: from, Limit: protocol.MaxEntries}, from
	err = p.fillAll(ctx, p.ledger.Size())
	return p.reply.Next, err
}

func TestExportsFromASlowBucketHoldUpNobodyElseAndEndTheirPagesInTime(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var exports sync.WaitGroup
		s, lane := serverWithRemotePacks(t), newTurns(1, 2)
		for _, party := range []string{"a", "b"} {
			exports.Go(func() {
				for from := uint64(0); from < s.Pipeline.Ledger.Size(); {
					began := time.Now()
					next, err := exportPage(t.Context(), s, must(lane.take(t.Context(), party, began.Add(turnWait))), from)
					if err != nil || next <= from || time.Since(began) >= turnWait {
						t.Errorf("the page from %d ends at %d after %v (%v)", from, next, time.Since(began), err)
						return
					}
					from = next
				}
			})
		}
		for range 20 {
			time.Sleep(33 * time.Millisecond)
			if held, err := lane.take(t.Context(), "c", time.Now().Add(time.Millisecond)); err != nil {
				t.Errorf("a third party gets %v", err)
			} else {
				held.end()
			}
		}
		exports.Wait()
	})
}

func TestATurnThatHasSteppedAsideWaitsForASlotAgain(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		lane, began := newTurns(1, 1), time.Now()
		held := must(lane.take(t.Context(), "a", began))
		held.aside(func() {
			if _, err := lane.take(t.Context(), "a", began); err == nil {
				t.Error("its own party gets a further turn meanwhile")
			}
			time.AfterFunc(time.Second, must(lane.take(t.Context(), "b", began)).end)
		})
		if held.end(); time.Since(began) != time.Second || lane.taken != 0 {
			t.Errorf("it went on after %v, and %d slots stay taken", time.Since(began), lane.taken)
		}
	})
}
