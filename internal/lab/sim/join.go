package sim

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
)

// The transfer of snapshots and history has its own tests. Here it is a copy between two machines
// that can reach each other, so that consensus meets restarts from a snapshot, and logs with holes.

// sources returns the running nodes that p can talk to, in random order.
func (w *world) sources(p *process) (sources []*process) {
	for _, id := range w.random.Perm(len(w.machines)) {
		if q := w.running(id); q != nil && q != p && !w.severed[p.id].has(id) && !w.severed[id].has(p.id) {
			sources = append(sources, q)
		}
	}
	return sources
}

func (w *world) fetchSnapshot(p *process) {
	if p.fetching {
		return
	}
	p.fetching = true
	w.after(0, func() { w.input(p, p.AskSnapshot) })
	if w.bucket != nil { // Without gaps, the log must end every standstill by itself.
		w.watchStandstill(p)
	}
	w.after(w.upTo(400*ms), func() {
		if p.fetching = false; w.running(p.id) != p {
			return
		}
		for _, source := range w.sources(p) {
			if pins := source.disk.store.Snapshots(); len(pins) > 0 && slices.Max(pins) > p.status.Commit {
				if base, err := source.ledger.Base(slices.Max(pins)); err == nil {
					w.install(p.machine, source.machine, base)
					return
				}
			}
		}
	})
}

// standstill is how long a node waits for a snapshot point to commit.
const standstill = 400 * time.Millisecond

// watchStandstill takes a peer's state if nothing commits for a while, since no snapshot point can commit then either.
func (w *world) watchStandstill(p *process) {
	before := w.held
	w.after(standstill, func() {
		if w.held == before && w.running(p.id) == p {
			_ = slices.ContainsFunc(w.sources(p), func(source *process) bool { return w.takeState(p, source) })
		}
	})
}

// takeState installs a source's state as it is, as a node does where nothing commits. It tells whether that was any gain.
func (w *world) takeState(p, source *process) bool {
	store := source.disk.store.Clone()
	base, err := source.ledger.Base(store.Size())
	if err != nil || store.Size() <= max(1, p.status.Commit) {
		return false
	}
	w.installState(p.machine, source.machine, base, store)
	return true
}

func (w *world) install(m, source *machine, base *ledger.Stretch) {
	w.installState(m, source, base, source.disk.store.Snapshot(base.End()))
}

func (w *world) installState(m, source *machine, base *ledger.Stretch, store *state.MemoryStore) {
	w.count("snapshots installed")
	w.logf("%s installs the snapshot of size %d from %s", m.name, base.End(), source.name)
	w.crash(m, true)
	must(ledger.Rebase(m.disk.fs, ledgerDir, ledger.Tiny(), base))
	m.disk.store, m.installed = store, true
	w.start(m)
}

// keepHistory fills in a node's holes, a stretch at a time.
func (w *world) keepHistory(p *process) {
	if p.ledger.Whole() {
		return
	}
	w.repeat(oneOf(w.random, 20*ms, 300*ms), func() bool {
		if w.running(p.id) == p && !w.withholdHistory {
			for _, source := range w.sources(p) {
				if w.fill(p, source) {
					break
				}
			}
		}
		return p.alive() && !p.ledger.Whole()
	})
}

func (w *world) fill(p, source *process) bool {
	for _, hole := range p.ledger.Missing() {
		if len(w.lost) > 0 { // The losses are all that lies before the end of the last.
			hole.First = max(hole.First, w.lost[len(w.lost)-1].End)
		}
		// The stretch is proved against a tree whose root both nodes know.
		size := min(p.ledger.Committed(), source.ledger.Committed())
		if _, err := p.ledger.RootAt(size); err != nil || size < hole.End || hole.First >= hole.End {
			continue
		}
		stretch, err := source.ledger.Extract(hole, 8000)
		if err != nil {
			continue
		}
		if proof, err := merkle.ProveConsistency(source.ledger, stretch.End(), size); err == nil {
			must(p.ledger.Fill(stretch, size, proof))
			w.count("stretches filled in")
			return true
		}
	}
	return false
}
