package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/node/peer"
	"tidewater.example/tidewater/internal/node/replica"
)

// network carries messages as bytes. It is worse than TCP: it may lose, repeat and reorder them, and
// deliver them to a later start. At its best it keeps the order within each lane, as a link does.
type network struct {
	severed  [maxMachines]set // whom each machine cannot reach
	distance [maxMachines][maxMachines]time.Duration
	lastDue  [maxMachines][maxMachines]lanes
	era      [maxMachines]int // a message is lost once either end is in a later era
	oldVotes []letter         // to be delivered again just when they would do most harm
	// intercept sees every message first. It may change it, and returns false to take it off the wire.
	intercept func(l letter) bool
	// twin is a clone of one machine. Those on its side of a split reach it in the original's place.
	twin     *machine
	twinSide set
	wiring   *wiring // nil unless real links join the regions
	// width says what a link takes. Without it, all take everything.
	width func(from, to int) replica.Width
	// line is the bytes of entries that a link carries in a second, or 0 for any, and freeAt when it has sent all so far.
	line    [maxMachines][maxMachines]int
	freeAt  [maxMachines][maxMachines]time.Duration
	queued  [maxMachines][maxMachines]int // bytes in all
	oneLane bool                          // all other messages wait behind them, as on a short link
	// delayForward may keep a message about forwarded writes, by returning true. arrive delivers it.
	delayForward func(from int, m *intake.Message, arrive func()) bool
}

// lanes has a time for each lane of a link.
type lanes [peer.Forward + 1]time.Duration

// letter is a message on its way.
type letter struct {
	from, to int
	*replica.Message
}

func (w *world) send(p *process, e replica.Envelope) {
	if t := w.twin; t != nil && t.id == p.id && (p.machine == t) != w.twinSide.has(idOf(e.To)) {
		return
	}
	w.checkMessage(p, idOf(e.To), e.Message)
	w.post(p.id, idOf(e.To), e.Message)
}

func (w *world) post(from, to int, m *replica.Message) {
	l := letter{from, to, m}
	if w.intercept != nil && !w.intercept(l) {
		return
	}
	if m.Kind == consensus.KindVote {
		w.oldVotes = append(w.oldVotes, l)
	}
	if w.severed[from].has(to) || w.chance(w.weather.loss) {
		return
	}
	lane := peer.Control
	if m.InStream() {
		lane = peer.Replicate
	}
	if w.sendByLine(l, lane) {
		return
	}
	var queued time.Duration
	if rate, free := w.line[from][to], &w.freeAt[from][to]; rate > 0 && (m.InStream() || w.oneLane) {
		*free = max(*free, w.now) + time.Duration(len(m.Append(nil)))*time.Second/time.Duration(rate)
		queued, w.queued[from][to] = *free-w.now, w.queued[from][to]+len(m.Append(nil))
	}
	for again := true; again; again = w.chance(w.weather.duplicate) {
		w.deliver(queued+w.travel(from, to, lane), l)
	}
}

// trickled returns how many bytes have crossed a narrow line that has one lane.
func (w *world) trickled(from, to int) uint64 {
	if !w.oneLane {
		return 0
	}
	return uint64(max(0, w.queued[from][to]-int(float64(w.line[from][to])*max(0, w.freeAt[from][to]-w.now).Seconds())))
}

// travel draws the time that a message takes.
func (w *world) travel(from, to int, lane peer.Lane) time.Duration {
	due := w.now + w.distance[from][to] + w.upTo(w.weather.delay)
	if last := &w.lastDue[from][to][lane]; w.weather.inOrder {
		due = max(due, *last)
		*last = due
	}
	if w.chance(w.weather.late) {
		due += w.upTo(oneOf(w.random, 300*ms, 1000*ms, 4000*ms))
	}
	return due - w.now
}

func (w *world) deliver(delay time.Duration, l letter) {
	frame, era := l.Append(nil), w.eraOf(l.from, l.to)
	w.fingerprint.Write(binary.AppendUvarint(frame[:min(len(frame), 48):min(len(frame), 48)], uint64(w.now+delay)))
	w.after(delay, func() {
		p := w.reached(l.from, l.to)
		if p == nil || era != w.eraOf(l.from, l.to) {
			return
		}
		w.hand(p, l.from, frame)
	})
}

// hand gives a process a message that has arrived.
func (w *world) hand(p *process, from int, frame []byte) {
	m, err := replica.Decode(frame)
	must(err)
	m.Arrived = w.clockOf(p).Elapsed
	w.input(p, func(now replica.Now) {
		for _, e := range m.PassOn(nameOf(from)) {
			w.count("messages relayed")
			w.send(p, e)
		}
		p.Step(now, nameOf(from), m)
	})
}

// reached returns the process that gets what one machine sends to another, or nil.
func (w *world) reached(from, to int) *process {
	if w.twin != nil && w.twin.id == to && w.twinSide.has(from) {
		return w.twin.process
	}
	return w.machines[to].process
}

func (w *world) eraOf(a, b int) int { return w.era[a] + w.era[b] }

// connect tells both ends of each link that a new process can make.
func (w *world) connect(p *process) {
	for _, m := range w.machines {
		if other := m.process; other != nil && other.id != p.id {
			w.linkUp(p, other)
		}
	}
}

func (w *world) linkUp(a, b *process) {
	w.after(3*w.distance[a.id][b.id]+w.upTo(w.weather.delay), func() {
		if a.alive() && b.alive() && !w.severed[a.id].has(b.id) && !w.severed[b.id].has(a.id) {
			w.input(a, func(now replica.Now) { a.relink(now, b.name) })
			w.input(b, func(now replica.Now) { b.relink(now, a.name) })
		}
	})
}

// disconnect closes a dead process's links, behind the messages that it had sent.
func (w *world) disconnect(dead *machine) {
	for _, m := range w.machines {
		if p := m.process; p != nil && !w.severed[dead.id].has(m.id) {
			w.after(max(slices.Max(w.lastDue[dead.id][m.id][:])-w.now, w.distance[dead.id][m.id]+w.upTo(w.weather.delay)), func() {
				w.input(p, func(now replica.Now) {
					if p.LinkDown(now, dead.name); dead.process != nil {
						w.linkUp(dead.process, p)
					}
				})
			})
		}
	}
}

// split cuts every link between one side and the rest, and no other.
func (w *world) split(side set) {
	w.heal()
	w.logf("partition %v from the rest", side)
	w.count("partitions")
	for id := range w.all.ids() {
		if w.severed[id] = side; side.has(id) {
			w.severed[id] = w.all &^ side
		}
	}
}

func (w *world) heal() {
	severed := w.severed
	w.severed = [maxMachines]set{}
	for a, unreached := range severed {
		for b := range unreached.ids() {
			if p, q := w.machines[a].process, w.machines[b].process; p != nil && q != nil && (a < b || !severed[b].has(a)) {
				w.linkUp(p, q)
			}
		}
	}
	if severed != w.severed {
		w.logf("links heal")
	}
}

// spread puts the machines in three regions in turn. The distances differ by direction, so that a
// follower may learn of signatures long before the leader does.
func (w *world) spread() {
	w.inRegions = true
	w.weather.limits.WindowBytes = 0 // a window of a few entries could not cover such a distance in time
	var between [3][3]time.Duration
	for pair := range 9 {
		if from, to := pair/3, pair%3; from != to {
			between[from][to] = oneOf(w.random, 10*ms, 40*ms, 90*ms)
		}
	}
	for from := range w.distance {
		for to := range w.distance[from] {
			w.distance[from][to] = between[from%3][to%3]
		}
	}
}
