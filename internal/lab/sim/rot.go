package sim

import (
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/state"
)

// decay is what has become of a machine's log.
type decay struct {
	rotten  bool // a bit of its log has been flipped at some time
	mending bool // it is up, but only to close a gap in its log
	wasHurt bool // before the last flip
}

// openCopy opens a copy of a stopped machine's ledger.
func (m *machine) openCopy() *ledger.Ledger {
	l, err := ledger.Open(m.disk.fs.CrashClone(vfs.CrashCloneCfg{}), ledgerDir, ledger.Tiny())
	must(err)
	return l
}

// rot flips a bit or two in a stopped machine's log. It spares one with holes, which could not replay
// its history if the damage cost it its state.
func (w *world) rot(m *machine) {
	if !m.openCopy().Whole() {
		return
	}
	m.rotten, m.wasHurt, m.hurt = true, m.hurt, true
	for range 1 + w.random.IntN(2) {
		w.flip(m, func(data []byte) int { return w.random.IntN(len(data)) })
	}
	w.logf("the log of %s rots", m.name)
}

// flip changes each file of a log at the offset that pick returns, unless that is negative.
func (w *world) flip(m *machine, pick func(data []byte) int) {
	names, err := m.disk.fs.List(ledgerDir)
	must(err)
	slices.Sort(names)
	for _, name := range names {
		path := m.disk.fs.PathJoin(ledgerDir, name)
		data, err := disk.ReadFile(m.disk.fs, path)
		if !strings.HasSuffix(name, ".log") || len(data) == 0 {
			continue
		}
		if at := pick(data); at >= 0 {
			data[at] ^= 1
			must(errors.Join(err, disk.ReplaceFile(m.disk.fs, path, data)))
		}
	}
}

// mendLog does for a rotten disk what a node does before its replica starts, and tells whether that can
// start. If not, it tries again later.
func (w *world) mendLog(m *machine) (ready bool) {
	l, err := ledger.Open(m.disk.fs, ledgerDir, ledger.Tiny())
	must(err)
	gap, open := l.Rift()
	switch m.mending = open; {
	case !open:
		if state.NewInMemory(w.consortium.Genesis, m.disk.store.Clone()).Size() > max(l.Committed(), 1) {
			m.disk.store = state.NewMemoryStore()
		}
		return true
	case w.patch(m, l, gap):
		w.count("logs patched")
		after := m.openCopy()
		m.hurt = m.wasHurt || after.Damaged() || !w.trusts(m, after)
	case !w.calm && w.chance(0.25):
		w.count("gaps given up")
		must(l.DropRift())
	}
	w.after(w.upTo(100*ms), func() {
		if m.mending {
			w.start(m)
		}
	})
	return false
}

func (w *world) trusts(m *machine, l *ledger.Ledger) bool {
	twin := *m
	twin.platform = m.platform.CrashClone(vfs.CrashCloneCfg{})
	counter := w.openCounter(&twin)
	_, err := counter.Begin()
	must(err)
	return counter.Trusts(l.Stamp())
}

// patch closes a gap from a machine within reach, which may be mending too.
func (w *world) patch(m *machine, l *ledger.Ledger, gap ledger.Span) bool {
	for _, id := range w.random.Perm(len(w.machines)) {
		var source *ledger.Ledger
		switch other := w.machines[id]; {
		case other == m || w.severed[m.id].has(id) || w.severed[id].has(m.id):
			continue
		case other.mending:
			source = other.openCopy()
		case w.running(id) != nil:
			source = other.process.ledger
		default:
			continue
		}
		if s, err := source.Extract(gap, math.MaxInt); err == nil && s.End() == gap.End {
			if err := l.Patch(s.Entries); err != nil {
				fail("patch-fits", "%s refuses committed entries: %v", m.name, err)
			}
			return true
		}
	}
	return false
}
