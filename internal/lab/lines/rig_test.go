package lines

import (
	"container/heap"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const ms = time.Millisecond

var story = flag.Bool("story", false, "print each flow's limit ten times a second")

// A rig is one path, with the links and loads that a test puts on it.
type rig struct {
	World
	now         time.Duration
	agenda      agenda
	events      int
	there, back Pipe
}

type event struct {
	at     time.Duration
	number int
	happen func()
}

type agenda []event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)   { *a = append(*a, e.(event)) }
func (a *agenda) Pop() any     { *a = (*a)[:len(*a)-1]; return nil }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].number < a[j].number
}

func newRig(seed uint64, q Quality) *rig {
	r := new(rig)
	r.World = World{Now: func() time.Duration { return r.now }, Random: rand.New(rand.NewPCG(seed, 7))}
	r.After = func(delay time.Duration, happen func()) {
		r.events++
		heap.Push(&r.agenda, event{r.now + delay, r.events, happen})
	}
	r.set(q)
	return r
}

func (r *rig) set(q Quality) { r.there.Quality, r.back.Quality = q, q }

func (r *rig) run(span time.Duration) {
	end := r.now + span
	for len(r.agenda) > 0 && r.agenda[0].at <= end {
		next := r.agenda[0]
		heap.Pop(&r.agenda)
		r.now = next.at
		next.happen()
	}
	r.now = end
}

func (r *rig) every(period time.Duration, do func()) {
	r.After(period, func() { do(); r.every(period, do) })
}

// others sends packets at a rate that heeds nothing.
func (r *rig) others(rate float64) {
	const size = 1500
	r.every(time.Duration(size/rate*float64(time.Second)), func() { r.there.Carry(r.World, size, func() {}) })
}

// A flow is a link with a load of entries, and a heartbeat every 50 ms that the far end answers.
type flow struct {
	rig       *rig
	near, far *End
	offered   float64       // bytes a second
	heedsRoom bool          // what finds no room is turned away, as a leader does
	sent      int           // bytes
	newest    time.Duration // when the last entry that has arrived was sent
	tally
}

// A tally is what has arrived since it began. The waits are beyond the path's delay.
type tally struct {
	began, heardAt, silence time.Duration
	bytes                   int
	waits                   []time.Duration
}

func (r *rig) flow(offered float64, heedsRoom bool) *flow {
	const period = 2 * ms
	f := &flow{rig: r, offered: offered, heedsRoom: heedsRoom}
	f.near, f.far = Link(r.World, &r.there, &r.back)
	f.near.Receive, f.far.Receive = func(int, []byte) {}, f.receive
	f.restart()
	r.every(50*ms, func() { f.near.SendVital(make([]byte, 60)) })
	r.every(period, func() {
		size := int(f.offered * period.Seconds())
		if f.heedsRoom {
			size = min(size, f.near.Room(1))
		}
		if size >= 64 {
			f.send(size)
		}
	})
	if *story {
		r.every(100*ms, func() {
			fmt.Printf("%p %6.1f limit %6.2f crowded %-5v unsent %7d queue %4d dropped %d\n", f, r.now.Seconds(), float64(f.near.Limit())/Mbit,
				f.near.Crowded(), f.near.Unsent(1), max(0, r.there.freeAt-r.now).Milliseconds(), r.there.Dropped)
		})
	}
	return f
}

func (f *flow) send(size int) {
	frame := make([]byte, size)
	binary.BigEndian.PutUint64(frame, uint64(f.rig.now))
	f.near.Send(1, frame)
	f.sent += size
}

func (f *flow) receive(lane int, frame []byte) {
	now := f.rig.now
	if lane == 0 {
		f.silence, f.heardAt = max(f.silence, now-f.heardAt), now
		f.far.SendVital(frame)
		return
	}
	f.bytes, f.newest = f.bytes+len(frame), time.Duration(binary.BigEndian.Uint64(frame))
	f.waits = append(f.waits, now-f.newest-f.rig.there.Delay)
}

func (f *flow) restart() {
	f.tally = tally{began: f.rig.now, heardAt: f.rig.now}
	f.rig.there.Carried, f.rig.there.Dropped, f.rig.there.LongestQueue = 0, 0, 0
}

func (f *flow) rate() float64 { return float64(f.bytes) / (f.rig.now - f.began).Seconds() }

// behind returns for how long the next entry has waited.
func (f *flow) behind() time.Duration { return f.rig.now - f.newest - f.rig.there.Delay }

// wait returns a quantile of the waits, or all the time if nothing has come.
func (f *flow) wait(quantile float64) time.Duration {
	if slices.Sort(f.waits); len(f.waits) == 0 {
		return f.rig.now - f.began
	}
	return f.waits[int(quantile*float64(len(f.waits)-1))]
}

func (p *Pipe) droppedShare() float64 { return float64(p.Dropped) / float64(p.Dropped+p.Carried) }

func (f *flow) String() string {
	p := &f.rig.there
	return fmt.Sprintf("%.2f Mbit/s in %.2f, waits p50 %v p99 %v worst %v, silence %v, queue %v, dropped %.3f", f.rate()/Mbit,
		float64(p.Carried)/(f.rig.now-f.began).Seconds()/Mbit, f.wait(0.5).Round(ms/10), f.wait(0.99).Round(ms/10), f.wait(1).Round(ms),
		f.silence.Round(ms), p.LongestQueue.Round(ms), p.droppedShare())
}
