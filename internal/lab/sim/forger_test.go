package sim

import (
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/node/consensus"
)

// forger is a dishonest voter with no plan. It takes messages that any node has sent, changes some of their fields, and sends them to anyone.
type forger struct {
	*world
	id    int
	heard map[consensus.Kind][]letter
}

func forge(w *world) {
	f := &forger{world: w, id: w.pick(w.faulty), heard: map[consensus.Kind][]letter{}}
	before := w.intercept
	w.intercept = func(l letter) bool {
		if kept := f.heard[l.Kind]; l.from != f.id {
			f.heard[l.Kind] = append(kept[max(0, len(kept)-30):], l)
		}
		return before == nil || before(l)
	}
	w.repeat(oneOf(w.random, 2*ms, 10*ms, 50*ms), func() bool {
		if !w.calm {
			f.forgeOne()
		}
		return !w.calm
	})
}

func (f *forger) anyKind() consensus.Kind {
	return oneOf(f.random, consensus.KindAppend, consensus.Kind(1+f.random.IntN(int(consensus.KindDisown))), consensus.Kind(1+f.random.IntN(int(consensus.KindDisown))))
}

func (f *forger) anyLetter(kind consensus.Kind) letter {
	if heard := f.heard[kind]; len(heard) > 0 {
		return oneOf(f.random, heard...)
	}
	return letter{f.id, f.pick(f.all), &consensus.Message{Kind: kind, Term: f.top.term}}
}

func (f *forger) forgeOne() {
	model := f.anyLetter(f.anyKind())
	m := *model.Message
	if m.Onward = nil; f.chance(0.5) {
		m.Origin = nameOf(model.from)
	}
	fields := reflect.ValueOf(&m).Elem()
	for range f.random.IntN(25) {
		i := 1 + f.random.IntN(fields.NumField()-1)
		if fields.Field(i).CanSet() {
			f.change(fields.Field(i), reflect.ValueOf(f.anyLetter(f.anyKind()).Message).Elem().Field(i))
		}
	}
	if m.Kind == consensus.KindAskDisown && m.Stories == nil || m.Kind == consensus.KindPrefix && m.Certificate == nil {
		return
	}
	// The checker would blame an honest relay or supplier for passing either of these on.
	if len(m.Onward) > 0 {
		m.Number = max(m.Number, 1)
	}
	if winner, won := f.winners[m.Term]; !won || nameOf(winner.id) != m.Origin {
		m.Origin = ""
	}
	sent, err := consensus.Decode(m.Append(nil))
	if err != nil {
		return
	}
	for to := range (oneOf(f.random, setOf(model.to), setOf(model.from), f.subset()) &^ f.faulty).ids() {
		f.count("messages forged")
		f.logf("forged for %s: %v term %d origin %q size %d +%d commit %d epoch %d", nameOf(to), m.Kind, m.Term, m.Origin, m.Size, len(m.Entries), m.Commit, m.Epoch)
		f.post(f.id, to, sent)
	}
}

// change gives a field the value that it has in another message, or an odd one.
func (f *forger) change(field, other reflect.Value) {
	number := func(n uint64) uint64 {
		return oneOf(f.random, 0, 1, n+1, n+2, n-1, n-2, n+100, n/2, 1<<31, 1<<47, math.MaxInt64-1)
	}
	switch {
	case f.chance(0.3):
		field.Set(other)
	case field.Kind() == reflect.Uint8:
		field.SetUint(uint64(f.random.IntN(256)) | 1)
	case field.CanUint():
		field.SetUint(number(field.Uint()))
	case field.CanInt():
		field.SetInt(int64(number(uint64(field.Int())) & math.MaxInt64))
	case field.Kind() == reflect.Bool:
		field.SetBool(!field.Bool())
	case field.Kind() == reflect.String:
		field.SetString(oneOf(f.random, nameOf(f.pick(f.all)), ""))
	case field.Type() == reflect.TypeFor[[]string]():
		field.Set(reflect.ValueOf(f.subset().names()))
	case field.Kind() == reflect.Slice && field.Len() > 0:
		from := f.random.IntN(field.Len())
		field.Set(field.Slice(from, from+1+f.random.IntN(field.Len()-from)))
	case field.Kind() == reflect.Struct:
		i := f.random.IntN(field.NumField())
		f.change(field.Field(i), other.Field(i))
	default:
		field.Set(other)
	}
}

func runWithAForger(seed uint64, trace io.Writer) Result {
	random := rand.New(rand.NewPCG(seed, 3))
	weather := drawWeather(seed, random)
	weather.plan, weather.machines = []set{firstNodes(4)}, 4
	if seed%3 == 0 {
		weather.plan, weather.machines = []set{firstNodes(6)}, 6
	}
	weather.length, weather.spoil, weather.rot = min(weather.length, 3*time.Second), 0, 0
	if seed%2 == 0 {
		weather.faultGap = time.Hour
	}
	w := newWorld(weather, random, trace)
	w.faulty = setOf(w.pick(w.all))
	changes := []func(*world){forge}
	if seed%5 == 0 {
		changes = []func(*world){lie, forge}
	}
	return w.play((*world).demandAllServe, changes...)
}

// demandAllServe demands that nothing which the faulty voter has said holds up any other, once it is gone.
func (w *world) demandAllServe() {
	w.demandProgressWithoutTheFaulty()
	size := w.held.size
	for id := range (w.all &^ w.faulty).ids() {
		p := w.machines[id].process
		w.read(p)
		w.await("live-everywhere", func() bool { return !p.alive() || p.status.Commit >= size && len(p.reads) == 0 })
	}
}

func TestAForger(t *testing.T) { playSeeds(t, runWithAForger, "messages forged") }
