package join

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
)

// hosts is a Peers of hosts that each have stores of their own.
type hosts struct {
	byName  map[string]*host
	serving sync.WaitGroup
}

func newHosts(t *testing.T, byName map[string]*host) *hosts {
	p := &hosts{byName: byName}
	t.Cleanup(p.serving.Wait)
	return p
}

func (p *hosts) Sources() ([]string, string) { return slices.Sorted(maps.Keys(p.byName)), "" }

func (p *hosts) Listed() []governance.Peer { return nil }

func (p *hosts) Dial(_ context.Context, name string) (net.Conn, error) {
	near, far := net.Pipe()
	source := p.byName[name].Node
	p.serving.Go(func() { _ = source.Serve(context.Background(), far, "") })
	return near, nil
}

// grown returns a host that has made so many commits, with no snapshot point. All such hosts have one history.
func grown(t *testing.T, fs vfs.FS, commits int) *host {
	h := newHost(t, fs, governancetest.New(1, 12, 4), &network{})
	for range commits {
		h.commit(200, 10, false)
	}
	return h
}

func TestANodeOffersItsStateWithNoCommit(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		source := grown(t, vfs.NewMem(), 3)
		second := newHost(t, vfs.NewMem(), source.people, newHosts(t, map[string]*host{"a": source}))
		second.join(source, source.Ledger.Size())

		// That one has no certificate of its own yet.
		second.Folder = second.folder
		third := newHost(t, vfs.NewMem(), source.people, newHosts(t, map[string]*host{"b": second}))
		third.join(source, source.Ledger.Size())
	})
}

// spoilPage closes the stores, destroys a page of the state's one table, and marks the state as a scrub would.
func (h *host) spoilPage(page int) (table []byte) {
	return h.harmPage(page, func(page []byte) { clear(page) })
}

func (h *host) harmPage(page int, harm func([]byte)) (table []byte) {
	must(h.t, h.data.Close())
	fs := h.folder.FS
	names, err := fs.List("data/state/store")
	must(h.t, err)
	path := "data/state/store/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".table") })]
	table, err = disk.ReadFile(fs, path)
	must(h.t, err)
	harm(table[page*4096:][:4096])
	must(h.t, errors.Join(disk.ReplaceFile(fs, path, table), disk.ReplaceFile(fs, "data/state/damaged", nil)))
	return table
}

// mendFrom opens the stores as a node does that cannot replay.
func (h *host) mendFrom(peers Peers) {
	h.open(peers)
	if h.OldState = h.data.Salvage(); h.OldState == nil || h.State.Size() != 0 {
		h.t.Fatalf("the old state is %v, and the new one at %d", h.OldState, h.State.Size())
	}
	h.t.Cleanup(h.OldState.Close)
}

func TestTwoDamagedStatesOfDifferentSizesMakeASoundOne(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		sound, ahead, behind := grown(t, vfs.NewMem(), 11), grown(t, vfs.NewMem(), 11), grown(t, vfs.NewMem(), 10)
		// The ledger of the one that is behind has the last commit, and its store does not.
		must(t, behind.State.Close())
		behind.State = state.NewInMemory(sound.people.Genesis, state.NewMemoryStore())
		must(t, behind.State.Replay(behind.Ledger, behind.Ledger.Size(), func(*state.Unit, *merkle.Edge) error { return nil }))
		size := behind.commit(200, 10, false)
		ahead.spoilPage(3)
		behind.spoilPage(8)
		behind.mendFrom(&network{})
		ahead.mendFrom(newHosts(t, map[string]*host{"behind": behind}))
		if behind.OldState.Size() >= size || ahead.OldState.Size() != size {
			t.Fatalf("the old states are at %d and %d", behind.OldState.Size(), ahead.OldState.Size())
		}
		ahead.join(sound, size)
	})
}

func TestStatesWithOneWrongBitInTheSameRowsMend(t *testing.T) {
	for _, at := range []int{1, 5, 100, 4095} { // in the checksum, the length, a row, and the padding
		bubble.Run(t, func(t *testing.T) {
			sound, a, b := grown(t, vfs.NewMem(), 10), grown(t, vfs.NewMem(), 10), grown(t, vfs.NewMem(), 10)
			for _, h := range []*host{a, b} {
				h.harmPage(3, func(page []byte) { page[at] ^= 1 << (at % 7) })
			}
			b.mendFrom(&network{})
			a.mendFrom(newHosts(t, map[string]*host{"b": b}))
			a.join(sound, sound.Ledger.Size())
		})
	}
}

// This is the limit same-rows-damaged-past-a-loss. No copy of the rows is left, so the node must say so, and keep what it has.
func TestStatesDestroyedInTheSameRowsAreKeptAndRefused(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		a, b := grown(t, vfs.NewMem(), 10), grown(t, vfs.NewMem(), 10)
		table := a.spoilPage(3)
		b.spoilPage(3)
		b.mendFrom(&network{})
		a.mendFrom(newHosts(t, map[string]*host{"b": b}))
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		err := a.Fetch(ctx, a.folder)
		if !errors.Is(err, context.DeadlineExceeded) || !holdsFile(a.folder.FS, "data", table) {
			t.Fatalf("the fetch ends with %v, or the table is gone", err)
		} else if cause := a.NoState(); !strings.Contains(cause, "no source has a sound copy of the rows from key") {
			t.Fatalf("it says %q", cause)
		}
		known.Bug(t, "same-rows-damaged-past-a-loss", func() error { return known.Symptom("%w", err) })
	})
}

const narrowBytesPerSecond = 2 << 10

// narrowLines is a network whose connections trickle. It counts what they have carried.
type narrowLines struct {
	*network
	carried atomic.Int64
}

type trickle struct {
	net.Conn
	carried *atomic.Int64
}

func (n *narrowLines) Dial(ctx context.Context, name string) (net.Conn, error) {
	conn, err := n.network.Dial(ctx, name)
	return trickle{conn, &n.carried}, err
}

func (c trickle) Read(b []byte) (int, error) {
	read, err := c.Conn.Read(b[:min(len(b), 256)])
	c.carried.Add(int64(read))
	time.Sleep(time.Duration(read) * time.Second / narrowBytesPerSecond)
	return read, err
}

// A voter signs only what it has checked, so a commit that needs it waits until all rows have crossed its line.
func TestASnapshotTakesAsLongAsItsLineNeeds(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const bound = 2 * time.Second
		source, size := newSource(t, 1)
		lines, began := &narrowLines{network: newNetwork(t, source, map[string]quirks{"a": {}})}, time.Now()
		newHost(t, vfs.NewMem(), source.people, lines).join(source, size)
		known.Bug(t, "needed-voter-far-behind", func() error {
			return known.Excess("the wait", time.Since(began), bound, bound+time.Duration(lines.carried.Load())*time.Second/narrowBytesPerSecond)
		})
	})
}

// holdsFile tells whether some file under a folder has this content.
func holdsFile(fs vfs.FS, path string, content []byte) bool {
	if info, err := fs.Stat(path); err != nil || !info.IsDir() {
		found, _ := disk.ReadFile(fs, path)
		return bytes.Equal(found, content)
	}
	names, _ := fs.List(path)
	return slices.ContainsFunc(names, func(name string) bool { return holdsFile(fs, fs.PathJoin(path, name), content) })
}

func TestADamagedStateOutlastsEveryPowerCutUntilItIsDropped(t *testing.T) {
	effort.Medium(t)
	source, snapshot := newSource(t, 1)
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	h := newHost(t, memory, source.people, &network{})
	for range 10 {
		h.commit(23, 10, false)
	}
	table := h.spoilPage(0)
	var mutex sync.Mutex
	var crashes []vfs.FS
	h.folder.FS = disktest.BeforeChanges(memory, func() error {
		mutex.Lock()
		defer mutex.Unlock()
		crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		return nil
	})
	h.open(newNetwork(t, source, map[string]quirks{"a": {}}))
	h.join(source, snapshot)
	mutex.Lock()
	taken := slices.Clone(crashes)
	mutex.Unlock()
	for i, crashed := range taken {
		data, err := datadir.Open(folderOn(crashed, source.people))
		must(t, err)
		if must(t, data.Close()); !holdsFile(crashed, "data", table) {
			t.Fatalf("after power cut %d of %d the old table is gone", i, len(taken))
		}
	}
	if must(t, h.data.DropAside()); h.data.HasAside() || holdsFile(memory, "data", table) {
		t.Fatal("the old table stays for good")
	}
}

func TestAFetchOutlastsTheRemovalOfItsFolder(t *testing.T) {
	source, snapshot := newSource(t, 1)
	fs, once := vfs.NewMem(), sync.Once{}
	peers := newNetwork(t, source, map[string]quirks{"a": {send: func(b []byte) ([]byte, bool) {
		once.Do(func() { _ = fs.RemoveAll("data/incoming") })
		return b, false
	}}})
	newHost(t, fs, source.people, peers).join(source, snapshot)
}
