package sim

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/node/replica"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

const (
	ledgerDir  = "ledger"
	counterDir = "platform"
)

// machine is what outlives a process.
type machine struct {
	id       int
	name     string
	disk     image
	platform *vfs.MemFS // holds the counter, and is never restored
	erased   bool
	ended    bool           // by a recovery, so it never starts again
	order    *receipt.Trust // the recovery order that it was installed with, or nil
	unproven bool           // its disk's stamp names no owner
	skew     time.Duration  // of its wall clock
	process  *process       // nil while it is down

	// For the adversary and the checker only.
	decay
	copies      []image
	hurt        bool // it has lost its disk, and has not made up for that yet
	starts      int
	pausedUntil time.Duration
	syncDelay   time.Duration // added to every sync
	readsHang   bool          // the rows that forwarded writes need, and the entries that a Fetch asks for, do not come
	installed   bool          // its last process ended by installing a snapshot

	votedUnstampedIn uint64 // the last such term
}

// image is a node's data folder.
type image struct {
	fs    *vfs.MemFS
	store *state.MemoryStore
}

func emptyImage() image { return image{vfs.NewCrashableMem(), state.NewMemoryStore()} }

// clone keeps only what is synced.
func (i image) clone() image { return image{i.fs.CrashClone(vfs.CrashCloneCfg{}), i.store.Clone()} }

func (w *world) newMachine(id int) *machine {
	m := &machine{id: id, name: nameOf(id), disk: emptyImage(), platform: vfs.NewCrashableMem()}
	if !w.weather.plan[0].has(id) {
		return m
	}
	counter := w.openCounter(m)
	stamp, err := counter.Found()
	must(err)
	l, err := ledger.Open(m.disk.fs, ledgerDir, ledger.Tiny())
	must(err)
	genesis := w.consortium.Genesis
	l.Append([][]byte{genesis.Entry()}, []merkle.Hash{genesis.Hash()})
	must(errors.Join(l.Write(l.Cut(stamp)), l.Close(), counter.Close()))
	return m
}

func (w *world) openCounter(m *machine) *platform.Counter {
	counter, err := platform.OpenCounter(m.platform, counterDir, platform.Owner{Ledger: w.consortium.Genesis.ID(), Node: m.name})
	must(err)
	counter.Random = rand.NewChaCha8([32]byte{byte(m.id), byte(m.starts)})
	return counter
}

// start boots a machine, unless it is up.
func (w *world) start(m *machine) {
	if m.process != nil || m.ended || m.rotten && !w.mendLog(m) {
		return
	}
	m.starts++
	p := &process{machine: m, began: w.now, fuse: -1, storeAtStart: m.disk.store.Clone()}
	p.counter = w.openCounter(m)
	start, err := p.counter.Begin()
	must(err)
	p.ledger, err = ledger.Open(errorfs.Wrap(m.disk.fs, errorfs.InjectorFunc(p.burnFuse)), ledgerDir, ledger.Tiny())
	must(err)
	if p.ledger.Damaged() && !m.rotten {
		fail("crash-is-no-damage", "%s finds its ledger damaged", m.name)
	}
	w.recallGaps(p.ledger)
	p.state = state.NewInMemory(w.consortium.Genesis, m.disk.store)

	config := replica.Config{
		Name: m.name, Genesis: w.consortium.Genesis, Ledger: p.ledger, State: p.state, Seed: w.random.Uint64(),
		Start: start, Trusted: p.counter.Trusts(p.ledger.Stamp()), Timing: w.weather.timing, Limits: w.weather.limits,
		Lost:    p.counter.Lost(p.ledger.Stamp(), p.ledger.Damaged() || p.ledger.AwaitsLog()),
		VotedIn: p.counter.VotedIn(), Vouched: p.counter.Vouched(),
	}
	p.release = governance.Release{Code: governancetest.Code, Platform: w.consortium.Platform.Public(), Supports: governance.MaxApplyVersion}
	config.Release, config.Installed = p.release, m.order
	config.FromSnapshot, m.installed = m.installed, false
	if m.unproven {
		config.Trusted, config.Unproven, config.Lost = false, true, platform.Extent{}
	}
	p.compares = config.Unproven || config.Lost != platform.Extent{}
	if !m.erased {
		config.Key = w.consortium.Node(m.name).Key
	}
	config.Nonce = entry.Nonce(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(m.id)), uint64(m.starts)))
	p.Replica, err = replica.Open(config, w.clockOf(p))
	must(err)
	m.process, p.desk = p, intake.NewDesk(uint64(m.starts)<<32, p.ledger.RootAt)
	p.named = map[uint64]intake.Point{}
	w.startAdmitting(p)
	p.tip = w.recordOf(p.ledger, p.ledger.Size())
	p.synced, p.status = p.tip, p.Status()
	w.logf("%s starts in term %d with %v, commit %d, trusted %v", m.name, p.status.Term, p.tip, p.status.Commit, config.Trusted)
	if config.Trusted && !p.ledger.Damaged() && p.status.Term < m.votedUnstampedIn {
		fail("stamped-first", "%s trusts a disk of term %d, and has voted in term %d", m.name, p.status.Term, m.votedUnstampedIn)
	}
	w.connect(p)
	w.keepHistory(p)
	w.ready(p)
}

var errPowerCut = errors.New("the power is cut")

// burnFuse fails every disk operation once the fuse has burnt down.
func (p *process) burnFuse(errorfs.Op) error {
	if p.fuse == 0 {
		return errPowerCut
	}
	p.fuse = max(p.fuse-1, -1)
	return nil
}

// crash loses all that is not synced. It may come in the middle of a sync, or after one and before
// the counter has advanced. Peers notice the death of a process at once, but not a loss of power.
func (w *world) crash(m *machine, noticed bool) {
	p := m.process
	if p == nil {
		return
	}
	if len(p.unwritten) > 0 && w.chance(0.6) {
		p.fuse = oneOf(w.random, -1, 0, 1, 2, 3, 5, 8, 13)
		_ = p.ledger.Write(p.batches()...) // it may fail, and nobody is left to care
	}
	// Any share but none or all would depend on the order of a map.
	m.disk.fs = m.disk.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: oneOf(w.random, 0, 100), RNG: rand.New(rand.NewPCG(0, 0))})
	m.platform = m.platform.CrashClone(vfs.CrashCloneCfg{})
	if w.chance(0.3) {
		m.disk.store = p.storeAtStart // the state store has no log, and may be well behind
	}
	m.process, m.pausedUntil = nil, 0
	w.count("crashes")
	w.logf("%s crashes", m.name)
	if w.chance(w.weather.rot) {
		w.rot(m)
	}
	if noticed {
		w.disconnect(m)
	}
}

// crashFor crashes a machine, and starts it again later unless the faults have stopped by then.
func (w *world) crashFor(m *machine, outage time.Duration) {
	w.crash(m, w.chance(0.6))
	w.after(outage, func() {
		if !w.calm {
			w.start(m)
		}
	})
}

// spoilDisk gives a stopped machine an empty disk or an earlier one, most often a recent one.
func (w *world) spoilDisk(m *machine) {
	m.copies, m.hurt = append(m.copies, m.disk), true
	m.wasHurt = true
	if m.disk = emptyImage(); w.chance(0.4) {
		w.count("disks wiped")
		w.logf("%s gets an empty disk", m.name)
		return
	}
	back := w.random.IntN(min(len(m.copies), oneOf(w.random, 3, 6, 1000)))
	m.disk = m.copies[len(m.copies)-1-back].clone()
	w.count("disks restored")
	w.logf("%s gets its disk of %d copies ago", m.name, back)
}
