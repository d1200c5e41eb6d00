package outbox

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// model plays callers, and a leader that gets the flights in any order and answers them in any order.
type model struct {
	*rig
	t        *testing.T
	random   *rand.Rand
	sent     []*Flight
	answers  []modelAnswer
	settled  map[*Flight]bool // the leader has left none of its writes open
	keys     []int            // of each write
	closed   []bool           // it is saved or refused
	ended    []bool           // its caller has been told
	launched int
}

type modelAnswer struct {
	flight  *Flight
	fates   []Fate
	setback Setback
}

func TestEveryWriteEndsOnceAndInOrderWhateverBecomesOfItsFlights(t *testing.T) {
	for seed := range uint64(300) {
		m := &model{rig: newRig([]int{1, 3, 200}[seed%3]), t: t, random: rand.New(rand.NewPCG(seed, 0)), settled: map[*Flight]bool{}}
		m.node.Follows = seed%4 > 0
		for range 600 {
			m.upset()
			m.step()
		}
		m.Route(m.now, false, func(*Flight) bool { return false })
		for i := 0; i < 100_000 && m.Pending()+m.Flying() > 0; i++ {
			m.step()
		}
		if slices.Contains(m.ended, false) || m.landed != m.launched || m.precedence.last.used+m.fresh.flying+m.old.flying+m.pace.flying != 0 {
			t.Errorf("write %d has not ended, or something is left of those that have", slices.Index(m.ended, false))
		}
		if t.Failed() {
			t.Fatalf("that was seed %d", seed)
		}
	}
}

// upset is what callers and the network may do at any time.
func (m *model) upset() {
	switch n := m.random.IntN(100); {
	case n < 50:
		first := len(m.keys)
		for range 1 + m.random.IntN(2)*m.random.IntN(5) {
			m.keys, m.closed, m.ended = append(m.keys, m.random.IntN(1+m.random.IntN(40))), append(m.closed, false), append(m.ended, false)
		}
		m.submit(m.keys[first:]...)
	case n < 53:
		if calls := m.Calls(); len(calls) > 0 {
			m.Abandon(calls[m.random.IntN(len(calls))], m.end)
		}
	case n < 55:
		m.Unroute()
	case n < 57:
		m.now += time.Duration(m.random.IntN(3000)) * time.Millisecond
	case n < 59 || n < 70 && !m.routed:
		m.Route(m.now, false, func(*Flight) bool { return m.random.IntN(2) == 0 })
	}
}

func (m *model) end(w *Write) {
	if m.ended[w.Index] {
		m.t.Errorf("write %d has ended twice", w.Index)
	}
	m.ended[w.Index] = true
}

// draw removes an item, which is mostly the oldest.
func draw[T any](random *rand.Rand, items *[]T) T {
	i := random.IntN(4) / 3 * random.IntN(len(*items))
	item := (*items)[i]
	*items = slices.Delete(*items, i, i+1)
	return item
}

func (m *model) step() {
	m.now += time.Millisecond
	m.Tick(m.now)
	flights := m.takeOff()
	for _, f := range flights {
		if slices.ContainsFunc(f.Writes, func(w *Write) bool { return m.ended[w.Index] }) {
			m.t.Error("a write has left after its caller was told of its end")
		}
	}
	m.sent, m.launched = append(m.sent, flights...), m.launched+len(flights)
	if len(m.sent) > 0 && m.random.IntN(2) == 0 {
		m.judge(draw(m.random, &m.sent))
	}
	if len(m.answers) == 0 || m.random.IntN(2) == 0 {
		return
	}
	a := draw(m.random, &m.answers)
	if unchecked := m.Settle(m.now, a.flight, a.fates, a.setback); unchecked != nil {
		m.sent = append(m.sent, unchecked)
	}
	for i, fate := range a.fates {
		if fate.Step != Nothing {
			m.end(a.flight.Writes[i])
		}
	}
}

// judge closes a flight's writes up to some point, and checks that none passes an earlier one on its key.
func (m *model) judge(f *Flight) {
	a, reach := modelAnswer{flight: f, fates: make([]Fate, len(f.Writes))}, len(f.Writes)
	if slices.ContainsFunc(f.After, func(earlier *Flight) bool { return !m.settled[earlier] }) {
		reach, a.setback = 0, Pause
	} else if m.random.IntN(8) == 0 {
		reach, a.setback = m.random.IntN(reach), Setback(m.random.IntN(3))
	}
	for i, w := range f.Writes {
		if a.fates[i] = (Fate{Step: Again, Harmless: true}); i >= reach {
			continue
		}
		for earlier, key := range m.keys[:w.Index] {
			if key == m.keys[w.Index] && !m.closed[w.Index] && !m.closed[earlier] && !m.ended[earlier] {
				m.t.Errorf("write %d has passed write %d", w.Index, earlier)
			}
		}
		m.closed[w.Index], a.fates[i] = true, Fate{Step: Final}
		if m.random.IntN(10) == 0 {
			a.fates[i].Step = []Step{Denied, Unchecked, Unchecked, Again, UsedUp}[m.random.IntN(5)]
		}
	}
	m.settled[f], m.answers = reach == len(f.Writes), append(m.answers, a)
}
