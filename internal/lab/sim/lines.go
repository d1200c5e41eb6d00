package sim

import (
	"math"
	"time"

	"tidewater.example/tidewater/internal/lab/lines"
	"tidewater.example/tidewater/internal/node/peer"
	"tidewater.example/tidewater/internal/node/replica"
)

const regionCount = 3

// wiring joins the regions by pipes, and the processes in different regions by the production code of long links.
// It costs about ten times as much as the plain network, so only some tests lay it.
type wiring struct {
	pipes [regionCount][regionCount]lines.Pipe
	links [maxMachines][maxMachines]wire
}

// A wire is one end of the link between two processes.
type wire struct {
	*lines.End
	from, to *process
}

func regionOf(id int) int { return id % regionCount }

// layLines puts the machines in three regions in turn, which are 80, 160 and 180 ms apart.
func (w *world) layLines() {
	w.wiring = new(wiring)
	w.setPipes(lines.Quality{})
	for from := range w.distance {
		for to := range w.distance[from] {
			w.distance[from][to] = w.wiring.pipes[regionOf(from)][regionOf(to)].Delay
		}
	}
	w.width = func(from, to int) replica.Width {
		if end := w.endOf(from, to); end != nil {
			return replica.Width{Room: end.Room(int(peer.Replicate)), Rate: end.Limit(), Crowded: end.Crowded()}
		}
		return replica.Width{}
	}
}

// setPipes gives every pipe a quality, whose delay is added to the distance.
func (w *world) setPipes(q lines.Quality) {
	for pair := range regionCount * regionCount {
		if from, to := pair/regionCount, pair%regionCount; from != to {
			w.setPipe(from, to, q)
		}
	}
}

func (w *world) setPipe(from, to int, q lines.Quality) {
	q.Delay += []time.Duration{40 * ms, 80 * ms, 90 * ms}[from+to-1]
	w.wiring.pipes[from][to].Quality = q
}

// endOf returns the end by which one machine sends to another, or nil if they have no such link. A new process gets new links.
func (w *world) endOf(from, to int) *lines.End {
	if w.wiring == nil || regionOf(from) == regionOf(to) {
		return nil
	}
	p, q := w.machines[from].process, w.machines[to].process
	there, back := &w.wiring.links[from][to], &w.wiring.links[to][from]
	if there.End != nil && (there.from != p || there.to != q) {
		there.Close()
		back.Close()
		*there, *back = wire{}, wire{}
	}
	if there.End == nil && p != nil && q != nil {
		pipes := &w.wiring.pipes
		near, far := lines.Link(lines.World{Now: func() time.Duration { return w.now }, After: w.after, Random: w.random},
			&pipes[regionOf(from)][regionOf(to)], &pipes[regionOf(to)][regionOf(from)])
		*there, *back = wire{near, p, q}, wire{far, q, p}
		near.Receive, far.Receive = w.receiver(q, p), w.receiver(p, q)
	}
	return there.End
}

func (w *world) receiver(from, to *process) func(int, []byte) {
	return func(lane int, frame []byte) {
		if peer.Lane(lane) == peer.Forward {
			w.input(to, func(now replica.Now) { w.takeForwarded(to, now, from.name, frame) })
		} else if to.alive() {
			w.hand(to, from.id, frame)
		}
	}
}

// sendByLine tells whether a letter has such a link to take.
func (w *world) sendByLine(l letter, lane peer.Lane) bool {
	end := w.endOf(l.from, l.to)
	if end != nil && lane == peer.Control && l.Vital() {
		end.SendVital(l.Append(nil))
	} else if end != nil {
		end.Send(int(lane), l.Append(nil))
	}
	return end != nil
}

// forwardRoom returns how many bytes of writes a process may forward.
func (w *world) forwardRoom(p *process) int {
	if p.status.Chosen != "" {
		if end := w.endOf(p.id, idOf(p.status.Chosen)); end != nil {
			return end.Room(int(peer.Forward))
		}
	}
	return math.MaxInt
}
