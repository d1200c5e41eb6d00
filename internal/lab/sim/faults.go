package sim

import (
	"time"

	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/replica"
)

// moment is a delicate step of the protocol. Random faults almost never fall in one, so they are aimed.
type moment int

const (
	voted moment = iota
	elected
	confirmed
	proposed
	certified
	transition
	handover
)

func (w *world) moment(m moment, ids ...int) {
	if !w.chance(w.weather.aim[m]) {
		return
	}
	victims := setOf(ids...)
	if w.chance(0.3) {
		victims = setOf(w.pick(victims))
	}
	w.after(oneOf(w.random, 0, w.upTo(2*w.weather.delay+w.weather.syncDelay)), func() {
		if !w.calm {
			w.count("aimed faults")
			w.strike(victims)
		}
	})
}

func (w *world) startFaults() {
	for _, m := range w.machines {
		m.skew = oneOf(w.random, 0, 0, w.upTo(4*time.Minute)-2*time.Minute)
	}
	w.machines[w.pick(w.all)].skew = oneOf(w.random, 0, 5*time.Hour, -5*time.Hour)
	w.repeat(2*w.weather.outage, func() bool {
		if !w.calm {
			w.heal()
		}
		return !w.calm
	})
	w.repeat(w.weather.faultGap, func() bool {
		if !w.calm {
			w.misbehave()
		}
		return !w.calm
	})
}

func (w *world) misbehave() {
	id := w.pick(w.all)
	switch w.random.IntN(11) {
	case 0, 1, 2, 3:
		w.strike(setOf(id))
	case 4:
		w.split(w.subset())
	case 5: // any links, one way
		w.heal()
		for a := range w.all.ids() {
			w.severed[a] = w.few() &^ setOf(a)
		}
		w.logf("cut links %v", w.severed[:len(w.machines)])
	case 6:
		w.split(w.top.current &^ setOf(id))
	case 7: // a wide loss of power
		for a := range (w.all &^ w.few()).ids() {
			w.crashFor(w.machines[a], w.upTo(w.weather.outage))
		}
	case 8: // a planned stop
		if p := w.running(id); p != nil {
			w.input(p, p.PassLead)
			w.after(w.upTo(300*ms), func() {
				if p.alive() && !w.calm {
					w.crashFor(p.machine, w.upTo(w.weather.outage))
				}
			})
			p.stopping = true
		}
	default:
		if p := w.running(id); p != nil {
			w.provoke(p)
		}
	}
}

// provoke makes a node stand for no reason. Safety must not rest on timers or on pre-votes.
func (w *world) provoke(p *process) {
	w.logf("%s is provoked to stand", p.name)
	w.input(p, func(now replica.Now) {
		status := p.Status()
		if status.Leader != "" {
			p.Step(now, status.Leader, &replica.Message{Kind: consensus.KindInvite, Term: status.Term})
			p.Step(now, status.Leader, &replica.Message{Kind: consensus.KindTakeLead, Term: status.Term, Size: 1})
		}
		for _, name := range w.all.names() {
			p.Step(now, name, &replica.Message{Kind: consensus.KindPreVote, AskedTerm: status.Term})
		}
	})
}

func (w *world) replayVotes(p *process) {
	for _, vote := range w.oldVotes {
		if vote.to == p.id && vote.Term == p.status.Term && !w.calm {
			w.logf("an old vote from %s is on its way to %s", nameOf(vote.from), p.name)
			w.deliver(w.upTo(2*w.weather.syncDelay), vote)
		}
	}
}

func (w *world) strike(victims set) {
	switch w.random.IntN(6) {
	case 0:
		w.split(victims)
	case 1:
		w.split(victims | w.subset())
	case 2:
		w.pause(w.machines[w.pick(victims)], w.upTo(3*w.weather.outage))
	default:
		for id := range victims.ids() {
			m := w.machines[id]
			w.crashFor(m, w.upTo(w.weather.outage))
			if _, spare := w.pickCore(w.all &^ setOf(id)); w.chance(w.weather.spoil) && (spare || w.weather.reckless) {
				w.spoilDisk(m)
			}
		}
	}
}

func (w *world) pause(m *machine, d time.Duration) {
	m.pausedUntil = w.now + d
	w.count("pauses")
	w.logf("%s pauses for %v", m.name, d)
}
