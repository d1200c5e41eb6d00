package join

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/state"
)

func TestBadHistoryIsRejectedAndAnotherSourceFinishes(t *testing.T) {
	effort.Medium(t)
	source, snapshot := newSource(t, 1)
	for name, spoil := range map[string]func(history){
		"a changed entry": func(h history) { h.stretch.Entries[2] = []byte("x") },
		"no entries":      func(h history) { h.stretch.Entries, h.stretch.Waypoints = nil, nil },
		"a forged waypoint": func(h history) {
			h.stretch.Waypoints[0] = source.people.Certify(h.stretch.Waypoints[0].Checkpoint, "n1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			peers := newNetwork(t, source, map[string]quirks{"bad": {history: spoil}, "leader": {}})
			joiner := newHost(t, vfs.NewMem(), source.people, peers)
			joiner.join(source, snapshot)
			joiner.keepUntil(source, joiner.Ledger.Whole)
			if peers.requests("leader").Load() == 0 {
				t.Fatal("the bad source was believed")
			}
		})
	}
}

// flip changes one bit in the middle of each of a folder's files whose name ends so.
func flip(t *testing.T, fs vfs.FS, dir, suffix string) {
	for _, path := range disktest.Files(t, fs, dir) {
		if data, err := disk.ReadFile(fs, path); err == nil && len(data) > 0 && bytes.HasSuffix([]byte(path), []byte(suffix)) {
			data[len(data)/2] ^= 1
			must(t, disk.ReplaceFile(fs, path, data))
		}
	}
}

func TestScrubFindsDamageThatNoReaderHasMet(t *testing.T) {
	source, _ := newSource(t, 1)
	damaged, _ := newSource(t, 1)
	peers := newNetwork(t, source, map[string]quirks{"a": {}})
	must(t, damaged.data.Close())
	flip(t, damaged.folder.FS, "data/ledger", damaged.packsOf(0)[0])
	damaged.open(peers)
	damaged.keepUntil(source, func() bool { return peers.requests("a").Load() > 0 && damaged.Ledger.Whole() })
}

func TestDamagedStateComesBackFromPeersAndTheLedgerStays(t *testing.T) {
	source, snapshot := newSource(t, 1)
	damaged, _ := newSource(t, 1)
	size := damaged.Ledger.Size()
	must(t, damaged.data.Close())
	for _, path := range disktest.Files(t, damaged.folder.FS, "data/state") {
		must(t, disk.ReplaceFile(damaged.folder.FS, path, []byte("rubbish")))
	}
	damaged.open(newNetwork(t, source, map[string]quirks{"a": {}}))
	must(t, damaged.Fetch(t.Context(), damaged.folder))
	damaged.reopen()
	if l := damaged.Ledger; damaged.State.Size() != snapshot || l.Size() != size || l.Stamp().Sync != size || !l.Whole() {
		t.Fatalf("the state is at %d; the ledger has size %d, stamp %v and holes %v", damaged.State.Size(), l.Size(), l.Stamp(), l.Missing())
	}
}

func TestPacerYieldsToCommits(t *testing.T) {
	for _, c := range []struct{ entries, least, most uint64 }{
		{entries: 0, least: 10_000 << 20, most: 1 << 60},
		{entries: busyEntries / 10, least: 9 * busyBytes, most: 11 * busyBytes},
		{entries: 10 * busyEntries, least: 9 * busyBytes / 10, most: 11 * busyBytes / 10},
	} {
		began := time.Unix(1, 0)
		p, now, moved := pacer{sampledAt: began.Add(-time.Second)}, began, uint64(0)
		for ; now.Sub(began) < time.Second; moved += 64 << 10 {
			committed := c.entries * uint64(now.Sub(began)+time.Second) / uint64(time.Second)
			now = now.Add(p.delay(now, committed, 64<<10) + time.Microsecond)
		}
		if moved < c.least || moved > c.most {
			t.Errorf("at %d entries a second it moves %d bytes a second", c.entries, moved)
		}
	}
}

func TestPacerTakesNoStaleCountForLoad(t *testing.T) {
	now := time.Unix(1, 0)
	p := pacer{sampledAt: now, committed: 100}
	if p.delay(now.Add(loadWindow), 99, 0); !p.idle() {
		t.Fatalf("a count from before the last sample gives a load of %v", p.load)
	}
}

func TestProgressEstimatesTheTimeLeft(t *testing.T) {
	var n Node
	done := uint64(100)
	n.history.begin(PhaseHistory, 500, func() uint64 { return done })
	n.history.present.Load().began, done = time.Now().Add(-time.Hour), 200
	if p := n.Progress(); p.Done != 200 || p.Total != 500 || p.SecondsLeft < 3*3600 || p.SecondsLeft > 4*3600 {
		t.Fatalf("got %+v", p)
	}
}

// FuzzServe sends any request to a source, which must neither crash nor hang.
func FuzzServe(f *testing.F) {
	source, snapshot := newSource(f, 1)
	for kind := range askPacked + 1 {
		f.Add(request{kind: kind, size: snapshot, keys: state.KeyRange{Start: []byte("b")}, span: ledger.Span{First: 8, End: 64}, subtrees: []ledger.Subtree{{Level: 3, Index: 1}}}.append(nil))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		near, far := net.Pipe()
		served := make(chan error)
		go func() { served <- source.Serve(t.Context(), far, "") }()
		l := newLink(context.Background(), "", near)
		if _, err := l.Write(l.frame(func(b []byte) []byte { return append(b, frame...) })); err == nil {
			if _, err := l.receive(maxReplyBytes); err != nil && err != io.EOF { //nolint:errorlint // A pipe's end is never wrapped.
				t.Errorf("the source neither answered nor hung up: %v", err)
			}
		}
		l.close()
		t.Log(<-served)
	})
}

// FuzzReplies gives a joiner any offer and any history. Only the true ones may pass.
func FuzzReplies(f *testing.F) {
	source, snapshot := newSource(f, 1)
	s := &session{Node: source.Node}
	defer s.unpin()
	good, err := s.preface(snapshot)
	must(f, err)
	stretch, err := s.extract(request{size: snapshot, span: ledger.Span{First: 8, End: 16}})
	must(f, err)
	f.Add(good.append(nil))
	f.Add(stretch.append(nil))
	f.Fuzz(func(t *testing.T, reply []byte) {
		r := entry.NewReader(reply)
		if o := readPreface(&r); r.Finish("offer") == nil {
			if _, err := source.verify(o, snapshot); err == nil && !slices.EqualFunc(o.base.Entries, good.base.Entries, bytes.Equal) {
				t.Fatal("a false offer passed")
			}
		}
		r = entry.NewReader(reply)
		if h := readHistory(&r); r.Finish("history") == nil && source.Ledger.Fill(h.stretch, h.size, h.proof) == nil {
			if want, _ := source.Ledger.Read(h.stretch.First, h.stretch.End(), 1<<30); h.stretch.First == 8 && !bytes.Equal(want[0], stretch.stretch.Entries[0]) {
				t.Fatal("false history passed")
			}
		}
		r = entry.NewReader(reply)
		readListing(&r)
		r = entry.NewReader(reply)
		readHolding(&r).gives([]copies.Span{{End: snapshot}}, source.Ledger.BundleEntries())
		r = entry.NewReader(reply)
		readHashes(&r)
	})
}
