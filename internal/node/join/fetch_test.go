package join

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/disk/disktest"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/trade"
)

func TestJoinSparesTheLeader(t *testing.T) {
	source, snapshot := newSource(t, 1)
	peers := newNetwork(t, source, map[string]quirks{"a": {}, "b": {}, "leader": {}})
	joiner := newHost(t, vfs.NewMem(), source.people, peers)
	joiner.join(source, snapshot)
	joiner.keepUntil(source, joiner.Ledger.Whole)
	if peers.requests("leader").Load() > 0 || joiner.Progress() != nil {
		t.Fatalf("the leader had %d requests; the progress is %v", peers.requests("leader").Load(), joiner.Progress())
	}
}

func TestJoinAsksForASnapshotPoint(t *testing.T) {
	source, _ := newSource(t, 1)
	joiner := newHost(t, vfs.NewMem(), source.people, newNetwork(t, source, map[string]quirks{"a": {}}))
	source.AskSnapshot = func() { t.Error("it asked, though a fresh snapshot was there") }
	must(t, joiner.Fetch(t.Context(), joiner.folder))
	joiner.reopen()
	var snapshot uint64
	source.AskSnapshot = func() {
		if joiner.Progress().Phase != PhaseWaiting {
			t.Errorf("the progress is %v", joiner.Progress())
		}
		snapshot = source.commit(3, 1, true)
	}
	must(t, joiner.Fetch(t.Context(), joiner.folder))
	joiner.reopen()
	checkJoined(t, joiner.data, source, snapshot)
}

// The only follower is bad, so the joiner must take its word first, reject it, and turn to the leader.
func TestBadSnapshotIsRejectedAndAnotherSourceFinishes(t *testing.T) {
	source, snapshot := newSource(t, 1)
	foreign, foreignSize := newSource(t, 2)
	prefaceOf := func(h *host, size uint64) func(*preface) {
		s := &session{Node: h.Node}
		defer s.unpin()
		other, err := s.preface(size)
		must(t, err)
		return func(o *preface) { *o = *other }
	}
	earlier := snapshot
	snapshot = source.commit(30, 10, true)
	earlierRows := func(rows []state.Row) []state.Row {
		return slices.DeleteFunc(rows, func(row state.Row) bool {
			return strings.HasPrefix(string(row.Key), "bshipper1/B5") && len(row.Key) == 14
		})
	}
	if foreignSize != earlier {
		t.Fatal("the two ledgers should differ in nothing but their keys")
	}
	foreign.commit(30, 10, true)
	for name, bad := range map[string]quirks{
		"a changed row":  {rows: func(rows []state.Row) []state.Row { rows[1].Value[0] ^= 1; return rows }},
		"a missing row":  {rows: func(rows []state.Row) []state.Row { return rows[1:] }},
		"a repeated row": {rows: func(rows []state.Row) []state.Row { return append(rows[:1:1], rows...) }},
		"an added row": {rows: func(rows []state.Row) []state.Row {
			return slices.Insert(rows, 1, state.Row{Key: append(slices.Clone(rows[0].Key), 0), Value: rows[0].Value})
		}},
		"rows of another position": {rows: earlierRows},
		"another position":         {preface: prefaceOf(source, earlier)},
		"another ledger":           {preface: prefaceOf(foreign, snapshot)},
		"a changed edge":           {preface: func(o *preface) { o.base.Edge[0][0]++ }},
		"a changed root entry": {preface: func(o *preface) {
			last := &o.base.Entries[len(o.base.Entries)-1]
			root, _ := entry.ParseRoot(*last)
			root.State[0]++
			*last = root.Entry()
		}},
		"too few signers":    {preface: func(o *preface) { o.certificate = source.people.Certify(o.certificate.Checkpoint, "n1", "n2") }},
		"a gap in ranges":    {preface: func(o *preface) { o.ranges = o.ranges[1:] }},
		"a source that dies": {send: func(b []byte) ([]byte, bool) { return b[:len(b)/2], true }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			peers := newNetwork(t, source, map[string]quirks{"bad": bad, "leader": {}})
			joiner := newHost(t, vfs.NewMem(), source.people, peers)
			joiner.join(source, snapshot)
			if peers.requests("leader").Load() == 0 {
				t.Fatal("the bad source was believed")
			}
		})
	}
}

func TestDownloadResumesElsewhere(t *testing.T) {
	source, snapshot := newSource(t, 1)
	var served atomic.Int32
	peers := newNetwork(t, source, map[string]quirks{"leader": {}, "dying": {send: func(b []byte) ([]byte, bool) {
		if served.Add(1) <= 3 {
			return b, false
		}
		return b[:10], true
	}}})
	newHost(t, vfs.NewMem(), source.people, peers).join(source, snapshot)
	if got, want := peers.requests("leader").Load(), int32(len(cuts)-1-3); got != want {
		t.Fatalf("the other source was asked for %d ranges; %d were left", got, want)
	}
}

func TestFullDiskEndsTheFetch(t *testing.T) {
	source, _ := newSource(t, 1)
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "incoming") {
			return syscall.ENOSPC
		}
		return nil
	}))
	joiner := newHost(t, fs, source.people, newNetwork(t, source, map[string]quirks{"a": {}}))
	if err := joiner.Fetch(t.Context(), joiner.folder); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("got %v", err)
	}
}

// At whatever operation the power fails, the node is either as before or wholly joined, and keeps its vote.
func TestBug28HalfWrittenSnapshotIsNeverTakenForWhole(t *testing.T) {
	source, snapshot := newSource(t, 1)
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var mutex sync.Mutex
	var crashes []vfs.FS
	var watching atomic.Bool
	fs := disktest.BeforeChanges(memory, func() error {
		if mutex.Lock(); watching.Load() {
			crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		}
		mutex.Unlock()
		return nil
	})
	joiner := newHost(t, fs, source.people, newNetwork(t, source, map[string]quirks{"a": {}}))
	old := joiner.commit(23, 10, false)
	joiner.Ledger.SetVote(5, "n2")
	must(t, joiner.Ledger.Write(joiner.Ledger.Cut(platform.Stamp{})))
	watching.Store(true)
	joiner.join(source, snapshot)
	watching.Store(false)
	mutex.Lock()
	defer mutex.Unlock()
	joined := 0
	for _, crashed := range crashes {
		folder, log := folderOn(crashed, source.people), new(strings.Builder)
		folder.Log = slog.New(slog.NewTextHandler(log, nil))
		found := fmt.Sprint(crashed)
		data, err := datadir.Open(folder)
		must(t, err)
		if term, votedFor := data.Ledger.Vote(); term != 5 || votedFor != "n2" || data.Ledger.Stamp().Sync != old {
			t.Fatalf("term %d, vote %q, stamp %v\n%s%s", term, votedFor, data.Ledger.Stamp(), log, found)
		}
		if data.Ledger.Size() != old || data.State.Size() > old {
			checkJoined(t, data, source, snapshot)
			joined++
		}
		must(t, data.Close())
	}
	if t.Logf("%d crashes, %d of them joined", len(crashes), joined); joined == 0 || joined == len(crashes) {
		t.Fatal("one of the two outcomes was never seen")
	}
}

func TestBug29SnapshotLargerThanAnyBufferOverAConflictingEntry(t *testing.T) {
	source, _ := newSource(t, 1)
	for range maxReplyBytes/60_000 + 20 {
		source.commit(0, 60_000, false)
	}
	snapshot := source.commit(0, 1, true)
	joiner := newHost(t, vfs.NewMem(), source.people, newNetwork(t, source, map[string]quirks{"a": {}}))
	joiner.commit(23, 10, false)
	for joiner.Ledger.Size() < snapshot+5 { // an uncommitted tail of its own, past the snapshot
		stray, _ := joiner.State.Build(joiner.State.PrepareRequest(joiner.people.Request("bank1", startTime+1000, strays(joiner.Ledger.Size())...)), startTime)
		joiner.Ledger.Append(stray.Entries, stray.Leaves)
	}
	must(t, joiner.Ledger.Write(joiner.Ledger.Cut(platform.Stamp{})))
	joiner.join(source, snapshot)
	joiner.keepUntil(source, joiner.Ledger.Whole)
	if joiner.commit(3, 1, false) != source.commit(3, 1, false) || joiner.Ledger.Root() != source.Ledger.Root() {
		t.Fatal("the joiner does not go on as the source does")
	}
	if ours, theirs := joiner.Ledger.Waypoint(0), source.Ledger.Waypoint(0); ours.Size != theirs.Size {
		t.Fatalf("the first waypoint is at %d, and the source's at %d", ours.Size, theirs.Size)
	}
}

func strays(first uint64) (writes []entry.Write) {
	for i := range uint64(100) {
		writes = append(writes, trade.AppendRecord("stray", fmt.Sprint(first+i), nil, false))
	}
	return writes
}

func TestFetchEndsWithItsContext(t *testing.T) {
	source, _ := newSource(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	joiner := newHost(t, vfs.NewMem(), source.people, newNetwork(t, source, map[string]quirks{"a": {send: func(b []byte) ([]byte, bool) {
		cancel()
		return b[:5], false
	}}}))
	if err := joiner.Fetch(ctx, joiner.folder); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v", err)
	}
	if joiner.reopen(); joiner.Ledger.Size() != 0 {
		t.Fatal("something was installed")
	}
}
