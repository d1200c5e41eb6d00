package join

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

const startTime entry.Time = 1_800_000_000_000

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting for %s", what)
		}
	}
}

// host is a node's stores and transfers, with no consensus.
type host struct {
	*Node
	t      testing.TB
	people *governancetest.Consortium
	folder datadir.Config
	data   *datadir.Data
}

func folderOn(fs vfs.FS, people *governancetest.Consortium) datadir.Config {
	options := ledger.Tiny()
	options.LogBytes, options.SegmentHeight = 64<<10, 7
	return datadir.Config{FS: fs, Dir: "data", Genesis: people.Genesis, CacheBytes: 1 << 20, Ledger: options}
}

func newHost(t testing.TB, fs vfs.FS, people *governancetest.Consortium, peers Peers) *host {
	h := &host{t: t, people: people, folder: folderOn(fs, people)}
	h.open(peers)
	t.Cleanup(func() { _ = h.data.Close() })
	return h
}

func (h *host) open(peers Peers) {
	var err error
	h.data, err = datadir.Open(h.folder)
	must(h.t, err)
	l, genesis := h.data.Ledger, h.people.Genesis
	h.Node = &Node{
		Ledger: l, State: h.data.State, Peers: peers, Log: slog.New(slog.DiscardHandler),
		Lineage: func() (receipt.Lineage, *entry.Certificate, error) {
			return receipt.Lineage{Genesis: genesis.Hash(), First: genesis.FirstSet()}, l.Certificate(), nil
		},
	}
}

func (h *host) reopen() {
	must(h.t, h.data.Close())
	h.open(h.Peers)
}

func (h *host) apply(unit ...[]byte) {
	units, err := h.State.PrepareEntries(unit, true)
	must(h.t, err)
	must(h.t, h.State.Apply(units[0], h.Ledger))
	h.Ledger.Append(units[0].Entries, units[0].Leaves)
}

// commit saves some bills, and a record of a given length, under a certified root entry.
func (h *host) commit(bills, recordBytes int, snapshot bool) uint64 {
	if h.Ledger.Size() == 0 {
		h.apply(h.people.Genesis.Entry())
	}
	size, value := h.Ledger.Size(), make([]byte, recordBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(value) // or a pack would compress it
	writes := []entry.Write{trade.AppendRecord(fmt.Sprint("key", size), fmt.Sprint(size), value, false)}
	for i := range uint64(bills) {
		terms := trade.BillTerms{Commitment: trade.Commitment{1}, Holder: trade.Party{Member: "bank1"}}
		writes = append(writes, trade.IssueBill(fmt.Sprint("shipper1/B", size+i), 0, terms))
	}
	unit, _ := h.State.Build(h.State.PrepareRequest(h.people.Request("shipper1", startTime+1000, writes...)), startTime)
	h.Ledger.Append(unit.Entries, unit.Leaves)
	before, root, err := h.State.StageRoot(1, "n1", startTime, h.Ledger, h.people.NodeKey)
	must(h.t, err)
	root.Snapshot = snapshot
	h.apply(h.people.SignRoot(h.Ledger.Size(), before, root)...)
	size = h.Ledger.Size()
	h.Ledger.Commit(h.people.Certify(entry.Checkpoint{Size: size, Root: h.Ledger.Root()}, "n1", "n2", "n3"))
	must(h.t, h.Ledger.Write(h.Ledger.Cut(platform.Stamp{Start: 1, Sync: size})))
	must(h.t, h.State.Advance())
	if snapshot {
		eventually(h.t, "the pin", func() bool { return slices.Contains(h.State.Snapshots(), size) })
	}
	return size
}

// newSource returns a host with a snapshot of about 500 rows, and a later certificate.
func newSource(t testing.TB, seed uint64) (h *host, snapshot uint64) {
	h = newHost(t, vfs.NewMem(), governancetest.New(seed, 12, 4), &network{})
	for i := range 20 {
		snapshot = h.commit(23, 10, i == 19)
	}
	h.commit(5, 10, false)
	return h, snapshot
}

// quirks is how a source departs from Serve. Each may be nil.
type quirks struct {
	preface func(o *preface)
	rows    func(rows []state.Row) []state.Row
	history func(h history) // Such a source sends no packed history, as 0.5.0 does not.
	// packed gets each bundle as a reply of its own, and tells whether the source dies in place of sending it.
	packed func(h *packedHistory) (dies bool)
	send   func(b []byte) (sent []byte, dies bool) // for the rows
}

// network is a Peers whose sources are all one host, each with its own quirks.
type network struct {
	source *host
	quirks map[string]quirks // that of "leader" is asked last
	active sync.WaitGroup
	asked  sync.Map // name to *atomic.Int32: requests for rows or history
}

func newNetwork(t testing.TB, source *host, quirks map[string]quirks) *network {
	n := &network{source: source, quirks: quirks}
	t.Cleanup(n.active.Wait)
	return n
}

func (n *network) Sources() (followers []string, leader string) {
	if _, ok := n.quirks["leader"]; ok {
		leader = "leader"
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.quirks)), func(name string) bool { return name == leader }), leader
}

func (n *network) Listed() []governance.Peer { return nil }

func (n *network) requests(name string) *atomic.Int32 {
	count, _ := n.asked.LoadOrStore(name, new(atomic.Int32))
	return count.(*atomic.Int32)
}

func (n *network) Dial(_ context.Context, name string) (net.Conn, error) {
	near, far := net.Pipe()
	n.active.Go(func() {
		s := &session{Node: n.source.Node, ctx: context.Background(), link: newLink(context.Background(), "", far)}
		defer s.close()
		for {
			frame, err := s.link.receive(maxRequestBytes)
			if err != nil {
				return
			}
			q, _ := parseRequest(frame)
			if q.kind == askRows || q.kind == askHistory || q.kind == askPacked {
				n.requests(name).Add(1)
			}
			if !n.quirks[name].answer(s, q) {
				return
			}
		}
	})
	return near, nil
}

// cuts makes several ranges of a state that is too small to get them by itself.
var cuts = []string{"", "bshipper1/B2", "bshipper1/B3", "bshipper1/B4", "g", ""}

func (k quirks) answer(s *session, q request) (alive bool) {
	reply := func(build func([]byte) []byte) bool {
		_, err := s.link.Write(s.link.frame(func(b []byte) []byte { return build(append(b, 0)) }))
		return err == nil
	}
	switch q.kind {
	case askPreface:
		o, err := s.preface(q.size)
		if err != nil {
			break
		}
		o.ranges = nil
		for i := range len(cuts) - 1 {
			o.ranges = append(o.ranges, state.KeyRange{Start: []byte(cuts[i]), End: []byte(cuts[i+1]), Bytes: 1000})
		}
		if k.preface != nil {
			k.preface(o)
		}
		return reply(o.append)
	case askRows:
		if k.rows == nil && k.send == nil || s.pin(q.size) != nil {
			break
		}
		stream, dies := k.export(s.pinned, q.keys), false
		if k.send != nil {
			stream, dies = k.send(stream)
		}
		reply(func(b []byte) []byte { return b })
		_, err := s.link.Write(stream)
		return err == nil && !dies
	case askPacked:
		if k.history != nil {
			q.kind = 0
		} else if k.packed != nil {
			return k.sendPacked(s, q)
		}
	case askHistory:
		if h, err := s.extract(q); err == nil && k.history != nil {
			k.history(h)
			return reply(h.append)
		}
	}
	return s.answer(q) == nil
}

func (k quirks) sendPacked(s *session, q request) (alive bool) {
	for packs, at := s.Ledger.NewPackReader(), q.span.First; at < q.span.End; {
		h := packedHistory{size: q.size}
		var err error
		if h.packed, at, err = packs.Read(ledger.Span{First: at, End: at + s.Ledger.BundleEntries()}); err == nil {
			h.proof, err = merkle.ProveConsistency(s.Ledger, at, h.size)
		}
		if err == nil && k.packed(&h) {
			return false
		} else if _, failed := s.link.Write(s.frameOf(h.append, err)); failed != nil || err != nil {
			return failed == nil
		}
	}
	return true
}

func (k quirks) export(pinned *state.Snapshot, keys state.KeyRange) (stream []byte) {
	var honest bytes.Buffer
	_ = pinned.Export(&honest, keys)
	var rows []state.Row
	for r := entry.NewReader(honest.Bytes()); r.Len() > 1; {
		rows = append(rows, state.Row{Key: r.Bytes(1 << 20), Value: r.Bytes(1 << 20)})
	}
	if k.rows != nil {
		rows = k.rows(rows)
	}
	for _, row := range rows {
		stream = entry.AppendBytes(entry.AppendBytes(stream, row.Key), row.Value)
	}
	return append(stream, 0)
}

// join fetches and installs a snapshot, and checks it against the source.
func (h *host) join(source *host, snapshot uint64) {
	h.t.Helper()
	ctx, cancel := context.WithTimeout(h.t.Context(), time.Minute)
	defer cancel()
	must(h.t, h.Fetch(ctx, h.folder))
	h.reopen()
	checkJoined(h.t, h.data, source, snapshot)
}

func checkJoined(t testing.TB, data *datadir.Data, source *host, snapshot uint64) {
	t.Helper()
	last, err := source.Ledger.Entry(snapshot - 1)
	must(t, err)
	root, err := entry.ParseRoot(last)
	must(t, err)
	tree, err := source.Ledger.RootAt(snapshot)
	must(t, err)
	if data.State.Size() != snapshot || data.State.Digest() != root.State || data.Ledger.Root() != tree || data.Ledger.Damaged() {
		t.Fatalf("the state is at %d and the ledger at %d; want the source's at %d", data.State.Size(), data.Ledger.Size(), snapshot)
	}
	ours, theirs := data.State.View(), source.State.View()
	defer ours.Release()
	defer theirs.Release()
	rows, err := ours.Scan([]byte("b"), nil, 1000)
	if err != nil || len(rows) < 400 {
		t.Fatalf("%d bills (%v)", len(rows), err)
	}
	for _, row := range rows {
		if value, err := theirs.Get(row.Key); err != nil || !bytes.Equal(value, row.Value) {
			t.Fatalf("row %q is not the source's (%v)", row.Key, err)
		}
	}
}

// keepUntil runs Keep until done, and then checks the whole history against the source.
func (h *host) keepUntil(source *host, done func() bool) {
	h.t.Helper()
	ctx, cancel := context.WithCancel(h.t.Context())
	var keeping sync.WaitGroup
	defer keeping.Wait()
	defer cancel()
	keeping.Go(func() { h.Keep(ctx) })
	eventually(h.t, "the history", done)
	for position := range h.Ledger.Size() {
		ours, err := h.Ledger.Entry(position)
		if theirs, _ := source.Ledger.Entry(position); err != nil || !bytes.Equal(ours, theirs) {
			h.t.Fatalf("entry %d is not the source's (%v)", position, err)
		}
	}
}
