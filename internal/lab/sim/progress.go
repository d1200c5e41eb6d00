package sim

import (
	"slices"
	"time"

	"tidewater.example/tidewater/governance"
)

const (
	// promisedWait is the longest that a write may wait while the needed majorities are up.
	promisedWait = 2 * time.Second
	// patience bounds all else that must happen sooner or later.
	patience = 20 * time.Second
)

// promised returns the sets that each need a majority up before progress is promised: those committed,
// and those of any transition entry that no certificate has ruled out.
func (w *world) promised() []set {
	sets := []set{w.top.current}
	if w.top.next != 0 {
		sets = append(sets, w.top.next)
	}
	for _, t := range w.transitions {
		if t.holds(w.top) {
			sets = append(sets, t.next)
		}
	}
	return sets
}

// hasMajorities tells whether the given machines hold a majority of each promised set.
func (w *world) hasMajorities(among set) bool {
	return !slices.ContainsFunc(w.promised(), func(s set) bool { return !s.majorityIn(among) })
}

// pickCore picks a bare majority of each promised set, with intact disks, among the given machines.
func (w *world) pickCore(among set) (core set, ok bool) {
	among &= w.where(func(m *machine) bool { return !m.hurt }) &^ w.faulty
	for _, s := range w.promised() {
		if !s.majorityIn(among) {
			return 0, false
		}
		for !s.majorityIn(core) {
			core |= setOf(w.pick(s & among &^ core))
		}
	}
	return core, true
}

// becalm ends all random faults, and loses the messages that they had delayed.
func (w *world) becalm() {
	w.calm, w.calmSince = true, w.now
	for id := range w.all.ids() {
		w.era[id]++
	}
	w.lastDue = [maxMachines][maxMachines]lanes{}
	w.weather = weather{
		plan: w.weather.plan, limits: w.weather.limits, timing: w.weather.timing,
		delay: ms / 2, syncDelay: ms, inOrder: true,
	}
	w.heal()
}

// demandProgress stops the faults. Only a core is sure to be up and connected; the others may be
// down, wiped or half cut off, and must not get in its way.
func (w *world) demandProgress() {
	core, ok := w.pickCore(w.all)
	if !ok {
		w.count("progress not promised")
		return
	}
	w.logf("FAULTS STOP: core %v of %v", core, w.promised())
	stalled := w.weather.stall > 0
	w.becalm()
	w.leaveOnly(core)
	// A leader may yet begin a transition that counts on nodes which have just gone.
	void := func() bool { return !w.hasMajorities(core) }
	// A sync that is stalled already, or a hole in the history, may take any time.
	timed := !stalled && core&w.where(func(m *machine) bool { return m.process != nil && !m.process.ledger.Whole() }) == 0
	began, installs := w.now, w.counts["snapshots installed"]
	w.keepWriting()
	w.await("live-write", func() bool { return w.held.writtenAt > epoch.Add(began) || void() })
	if timed && !void() && installs == w.counts["snapshots installed"] {
		w.timeRecovery(began)
	}
	w.await("live-transition", func() bool { return w.held.next == 0 || void() })
	if void() {
		w.count("progress not promised")
		return
	}
	w.count("progress demanded")
	w.demandCompletion()
}

// timeRecovery is for the moment at which the first write commits.
func (w *world) timeRecovery(began time.Duration) {
	if w.recovery = w.now - began; w.recovery > promisedWait {
		fail("two-seconds", "the first write took %v", w.recovery)
	}
}

func (w *world) leaveOnly(core set) {
	down, cut, restart := oneOf(w.random, 0, 0.3, 1), oneOf(w.random, 0, 0.3, 0.6), oneOf(w.random, 0, 0.3, 1)
	var stayDown set
	for _, m := range w.machines {
		m.pausedUntil = 0
		switch {
		case core.has(m.id):
			if w.chance(restart) || m.process != nil && m.process.stopping {
				w.crash(m, w.chance(0.5))
			}
			continue
		case w.chance(down) || m.process != nil && m.process.stopping:
			w.crash(m, w.chance(0.5))
			stayDown |= setOf(m.id)
		case w.chance(0.4):
			w.crash(m, w.chance(0.5))
			w.spoilDisk(m)
		}
		for other := range (w.all &^ setOf(m.id)).ids() {
			if w.chance(cut) {
				w.severed[m.id] |= setOf(other)
				w.severed[other] |= setOf(m.id)
			}
		}
	}
	w.logf("cut links %v", w.severed[:len(w.machines)])
	for id := range (w.all &^ stayDown).ids() {
		w.start(w.machines[id])
	}
}

// keepWriting offers each leader a write now and then.
func (w *world) keepWriting() {
	w.repeat(60*ms, func() bool {
		for _, p := range w.leaders() {
			w.offer(p, w.newRequest(1))
		}
		return true
	})
}

// demandCompletion heals every link. Then each change that can go ahead must, each node that is up
// must come back or learn that it is retired, and writes and reads must go on.
func (w *world) demandCompletion() {
	w.logf("ALL LINKS HEAL")
	w.heal()
	up := w.where(func(m *machine) bool { return m.process != nil })
	roster := func() *governance.Roster {
		for _, p := range w.leaders() {
			// Between regions some write is always uncommitted, so there only the roster must have settled.
			view := p.state.View()
			settled := p.tip == w.held || w.inRegions && p.tip.term == w.held.term && view.Roster() == p.state.Roster()
			if view.Release(); settled && p.status.Commit == w.held.size {
				return p.state.Roster()
			}
		}
		return nil
	}
	stuck := func() bool { // a leader counted on a node just as it went down
		_, ok := w.pickCore(up)
		return !ok && w.held.next == 0 && len(w.promised()) > 1
	}
	w.await("live-target", func() bool {
		r := roster()
		if r == nil || r.Next != nil {
			return stuck()
		}
		return r.Target == nil || setOfVoters(*r.Target)&^w.held.current&^up != 0 || !setOfVoters(*r.Target).majorityIn(up)
	})
	w.await("live-rejoin", func() bool {
		r := roster()
		if r == nil {
			return stuck()
		}
		for _, node := range r.Directory().Nodes {
			if m := w.machines[idOf(node.Name)]; up.has(m.id) && !m.erased && (node.Role == governance.Retired || !m.process.status.Confirmed) {
				return false
			}
		}
		return true
	})
	began, reads := w.now, w.counts["reads"]
	w.await("live-write", func() bool { return w.held.writtenAt > epoch.Add(began) && w.counts["reads"] > reads || stuck() })
	w.demandAnswers(stuck)
}

func (w *world) await(property string, done func() bool) {
	if w.runUntil(patience, done) {
		return
	}
	for _, m := range w.machines {
		if p := m.process; p != nil {
			w.logf("%s: %+v, tip %v, sets %v %v, holes %v", m.name, p.status, p.tip, p.tip.current, p.tip.next, p.ledger.Missing())
		}
	}
	fail(property, "stuck at %v, with sets %v %v", w.held, w.held.current, w.held.next)
}
