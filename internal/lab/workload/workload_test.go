package workload

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// world runs a stream against the real rules.
type world struct {
	*Generator
	t        testing.TB
	roster   *governance.Roster
	rows     governancetest.Rows
	position uint64
}

func newWorld(t testing.TB, stock uint64) *world {
	w := &world{t: t, roster: governancetest.New(1, 12, 7).Genesis.Roster(), rows: governancetest.Rows{}}
	cast, err := NewCast(w.roster.Members)
	if err != nil {
		t.Fatal(err)
	}
	w.Generator = New(Config{Cast: cast, Seed: 1, Salt: 2, LargeShare: 0.0001})
	for i := range stock {
		step := cast.Stock(i)
		if err := w.apply(&step); err != nil {
			t.Fatal(err)
		}
		w.Adopt(i)
	}
	return w
}

func (w *world) apply(step *Step) error {
	w.position++
	return trade.Apply(w.rows, rules.Context{Position: w.position, Time: 1, Member: w.Cast.Names[step.Member]}, w.roster, step.Write)
}

func (w *world) play(step *Step) {
	result, err := Saved, w.apply(step)
	if errors.As(err, new(rules.Earlier)) {
		result = Conflict
	} else if err != nil {
		result = Denied
	}
	if wrong := w.Done(step, result, w.position); wrong != nil {
		w.t.Fatalf("%s: %v: %v", trade.Describe(step.Write), wrong, err)
	}
}

func TestTrafficIsValidInAnyOrderAndHasTheStatedMix(t *testing.T) {
	effort.Long(t)
	const steps = 600_000
	w, random := newWorld(t, 20_000), rand.New(rand.NewPCG(1, 1))
	ops, members, contested := map[entry.Op]float64{}, make([]int, 12), 0
	var flying []Step
	for range steps {
		step := w.Next()
		ops[step.Write.Op]++
		members[step.Member]++
		if step.Contested() {
			contested++
		}
		if flying = append(flying, step); len(flying) == 500 {
			i := random.IntN(len(flying))
			w.play(&flying[i])
			flying[i], flying = flying[len(flying)-1], flying[:len(flying)-1]
		}
	}
	for name, class := range map[string]struct {
		want float64
		ops  []entry.Op
	}{
		"issues":     {0.15, []entry.Op{trade.OpIssueBill}},
		"transfers":  {0.40, []entry.Op{trade.OpTransfer, trade.OpEndorse}},
		"surrenders": {0.25, []entry.Op{trade.OpSurrender, trade.OpAcceptSurrender, trade.OpRejectSurrender}},
		"credits":    {0.10, []entry.Op{trade.OpIssueCredit, trade.OpAdvise, trade.OpPresent, trade.OpRefuse, trade.OpHonour, trade.OpSettle}},
		"pledges":    {0.10, []entry.Op{trade.OpPledge, trade.OpRelease, trade.OpNoteBill}},
	} {
		var share float64
		for _, op := range class.ops {
			if share += ops[op] / steps; ops[op] == 0 {
				t.Errorf("op %d never came up", op)
			}
		}
		// Departures are few and large, so the issues vary.
		if math.Abs(share-class.want) > 0.05 {
			t.Errorf("%s are %.3f of the mix, not %.2f", name, share, class.want)
		}
	}
	if contested == 0 || members[0] < 5*members[11] || members[11] == 0 {
		t.Errorf("%d contested writes; by member: %v", contested, members)
	}
	for i := range w.Live() {
		if probe := w.Probe(i); probe.Check(w.rows.Get(probe.Key)) != nil {
			t.Fatal(probe.Check(w.rows.Get(probe.Key)))
		}
	}
}

func TestModelCatchesWrongAnswers(t *testing.T) {
	w := newWorld(t, 10)
	for _, result := range []Result{Saved, Conflict} {
		first := w.contest(w.take(active))
		second := w.Next()
		if w.Done(&first, result, 100) != nil || w.Done(&second, result, 101) == nil {
			t.Errorf("a race in which both writes had result %d passed", result)
		}
	}
	step := w.transfer(w.take(active))
	if w.Done(&step, Conflict, 0) == nil || w.Done(&step, Denied, 0) == nil {
		t.Error("the denial of a valid write passed")
	}
	if step.after.position = 50; w.Done(&step, Saved, 49) == nil {
		t.Error("a write saved before the one that it builds on passed")
	}
	if err := w.Done(&step, Saved, 51); err != nil {
		t.Fatal(err)
	}
	if probe := w.Probe(w.Live() - 1); probe.Check(w.rows.Get(probe.Key)) == nil || probe.Check(nil) == nil {
		t.Error("a row that lacks a saved write passed")
	}
}

func BenchmarkNext(b *testing.B) {
	w := newWorld(b, 100_000)
	b.ReportAllocs()
	for b.Loop() {
		step := w.Next()
		if w.position++; !step.Contested() {
			_ = w.Done(&step, Saved, w.position)
		}
	}
}
