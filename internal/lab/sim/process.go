package sim

import (
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/memberclock"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/node/replica"
	"tidewater.example/tidewater/internal/node/state"
)

// epoch is the wall clock when a run begins.
const epoch entry.Time = 1_800_000_000_000

// process is one start of a node. It does for the replica what the pipeline does in a real one.
type process struct {
	*machine
	*replica.Replica
	front
	ledger       *ledger.Ledger
	state        *state.Machine
	counter      *platform.Counter
	compares     bool // its disk is in doubt or cut short
	storeAtStart *state.MemoryStore
	began        time.Duration
	fuse         int // disk operations until the power is cut; negative if it is not about to be

	wakeAt    time.Duration
	unwritten []cut
	syncing   bool
	fetching  bool // a snapshot
	stamped   bool
	release   governance.Release // that of every node
	stopping  bool

	// What the checker last saw.
	status        replica.Status
	tip, synced   *record
	reads         []read
	checkedMemory bool
}

// cut is a batch, and the log that it makes durable.
type cut struct {
	batch *ledger.Batch
	tip   *record
}

func (p *process) batches() (batches []*ledger.Batch) {
	for _, c := range p.unwritten {
		batches = append(batches, c.batch)
	}
	return batches
}

func (p *process) alive() bool { return p.process == p }

func (p *process) relink(now replica.Now, name string) {
	p.Greeted(name, p.release)
	p.LinkUp(name)
	p.desk.Relinked(now.Elapsed, name)
}

var threeThatAgree = map[string]entry.Time{"bank1": 0, "bank2": 0, "bank3": 0}

func (w *world) clockOf(p *process) replica.Now {
	now := replica.Now{Elapsed: w.now - p.began, Wall: epoch.Add(w.now + p.skew)}
	if len(w.gateways) > 0 {
		now.Told = w.toldByGateways(p)
		now.Members, now.MemberLeads = memberclock.Weigh(now.Told, w.ownerOf(p.name))
		now.OwnerAlone = len(now.MemberLeads) == 1
	} else if w.membersTellTime || slices.Contains(w.membersReach, p.id+1) {
		now.Members, now.OwnerAlone = epoch.Add(w.now+w.membersSkew), w.ownerAlone
		if now.MemberLeads = w.memberLeads; w.ownerAlone {
			now.MemberLeads = map[string]entry.Time{w.ownerOf(p.name): 0}
		} else if w.memberLeads == nil {
			now.MemberLeads = threeThatAgree
		}
		now.ToldBase, now.Told = now.Members, now.MemberLeads
	}
	return now
}

// running returns a machine's process, unless it is down or paused.
func (w *world) running(id int) *process {
	if m := w.machines[id]; m.pausedUntil <= w.now {
		return m.process
	}
	return nil
}

// input hands something to a process, once it is not paused. Now and then Ready waits a moment, so
// that inputs come in bursts.
func (w *world) input(p *process, give func(now replica.Now)) {
	switch {
	case !p.alive():
	case p.pausedUntil > w.now:
		w.after(min(p.pausedUntil-w.now, 200*ms), func() { w.input(p, give) })
	default:
		give(w.clockOf(p))
		if !w.calm && w.chance(0.2) {
			w.observe(p, false)
			w.wake(p, w.now+w.upTo(w.weather.delay))
		} else {
			w.ready(p)
		}
	}
}

// afterRead is input for what must first be read from the disk.
func (w *world) afterRead(p *process, give func(now replica.Now)) {
	if p.readsHang && p.alive() {
		w.after(20*ms, func() { w.afterRead(p, give) })
	} else {
		w.input(p, give)
	}
}

func (w *world) wake(p *process, at time.Duration) {
	if p.wakeAt > w.now && p.wakeAt <= at {
		return
	}
	p.wakeAt = at
	w.after(at-w.now, func() {
		if p.wakeAt == at {
			w.input(p, func(replica.Now) {})
		}
	})
}

// ready carries out a replica's effects.
func (w *world) ready(p *process) {
	if w.width != nil {
		p.Gauge(w.clockOf(p), func(to string) replica.Width {
			width := w.width(p.id, idOf(to))
			width.Trickled = w.trickled(idOf(to), p.id)
			return width
		})
	}
	effects := p.Ready(w.clockOf(p))
	for _, e := range effects.Events {
		w.logf("%s: %s", p.name, e)
	}
	if effects.Fatal != nil {
		w.onFatal(p, effects.Fatal)
		return
	}
	w.observe(p, effects.Sync != nil)
	for _, e := range effects.Send {
		w.send(p, e)
	}
	if effects.Sync != nil {
		p.unwritten = append(p.unwritten, cut{effects.Sync, p.tip})
		w.beginSync(p)
	}
	for _, f := range effects.Fetch {
		w.count("fetches from the ledger")
		w.after(w.upTo(w.weather.syncDelay), func() {
			w.afterRead(p, func(now replica.Now) { p.Fetched(now, f, replica.Load(p.ledger, f)) })
		})
	}
	if effects.NeedSnapshot {
		w.fetchSnapshot(p)
	}
	if effects.EraseKey {
		w.checkErase(p)
		p.erased = true
	}
	w.checkReads(p, effects.ReadsThrough)
	w.runFront(p, effects.ReadsThrough)
	w.wake(p, max(p.began+effects.Wake, w.now+1))
}

// beginSync writes all that has queued, and a moment later advances the counter.
func (w *world) beginSync(p *process) {
	if p.syncing || len(p.unwritten) == 0 {
		return
	}
	p.syncing = true
	delay := w.upTo(w.weather.syncDelay) + p.syncDelay
	delay += w.costs.syncing * time.Duration(max(p.tip.size, p.synced.size)-p.synced.size)
	if w.chance(w.weather.stall) {
		delay += w.upTo(w.weather.outage)
	}
	w.after(delay, func() {
		if !p.alive() {
			return
		}
		if w.chance(w.weather.spoil) {
			p.copies = append(p.copies, p.disk.clone())
		}
		written := p.unwritten
		must(p.ledger.Write(p.batches()...))
		p.unwritten, p.synced = nil, written[len(written)-1].tip
		w.after(w.upTo(w.weather.syncDelay/4), func() { w.finishSync(p, written) })
	})
}

func (w *world) finishSync(p *process, written []cut) {
	if !p.alive() {
		return
	}
	for _, c := range written {
		must(ledger.Count(p.counter, c.batch))
		p.stamped = p.stamped || c.batch.Stamp != platform.Stamp{}
	}
	p.unproven = p.unproven && !p.stamped
	if p.stamped && p.ledger.Whole() {
		p.hurt = false
	}
	p.syncing = false
	w.input(p, func(now replica.Now) { p.Synced(now, written[len(written)-1].batch.Sequence) })
	w.beginSync(p)
}
