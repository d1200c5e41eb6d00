package sim

import (
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// harsher adds what real nodes do and the seeds leave out: a snapshot that is installed long after it was chosen,
// a key that is erased on a peer's proof, and a lost counter.
func harsher(w *world) {
	w.after(0, func() {
		w.repeat(300*ms, func() bool {
			if p := w.running(w.pick(w.all)); p != nil && !w.calm {
				w.input(p, p.AskSnapshot)
			}
			return !w.calm
		})
		w.repeat(500*ms, func() bool {
			p := w.running(w.pick(w.all))
			if p == nil || w.calm || p.erased {
				return !w.calm
			}
			for _, source := range w.sources(p) {
				pins := source.disk.store.Snapshots()
				if len(pins) == 0 {
					continue
				}
				size := pins[0]
				for _, pin := range pins {
					size = max(size, pin)
				}
				base, err := source.ledger.Base(size)
				if size <= p.status.Commit || err != nil {
					continue
				}
				from := &machine{name: source.name, disk: image{store: source.disk.store.Clone()}}
				w.after(oneOf(w.random, 0, w.upTo(800*ms)), func() {
					if w.running(p.id) == p && !w.calm {
						w.count("late snapshots")
						w.install(p.machine, from, base)
					}
				})
				break
			}
			return true
		})
		w.repeat(50*ms, func() bool {
			for id := range w.held.retired.ids() {
				if m := w.machines[id]; m.process != nil && !w.severed[id].has(w.pick(w.all)) && !w.calm {
					m.erased = true
				}
			}
			return !w.calm
		})
		w.repeat(3*time.Second, func() bool {
			m := w.machines[w.pick(w.all)]
			if _, spare := w.pickCore(w.all &^ setOf(m.id)); spare && !w.calm {
				w.crashFor(m, w.upTo(w.weather.outage))
				m.platform, m.hurt = vfs.NewCrashableMem(), true
				w.count("counters lost")
			}
			return !w.calm
		})
	})
}

func runHarsher(seed uint64, trace io.Writer) Result {
	if seed/10%2 == 0 {
		return run(seed, trace, harsher)
	}
	return run(seed, trace, (*world).spread, harsher)
}

func TestHarsher(t *testing.T) { playSeeds(t, runHarsher) }

// In each of these the heir died after the leader had stopped taking writes for it, and no other could take over for seconds.
func TestWritesGoOnWhenTheHeirFails(t *testing.T) {
	for _, seed := range []uint64{30221702, 30221976} {
		if result := runHarsher(seed, nil); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}
