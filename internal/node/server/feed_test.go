package server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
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
			p := &page{Server: s, reply: &protocol.EventsReply{}, room: protocol.MaxEntriesBytes}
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
