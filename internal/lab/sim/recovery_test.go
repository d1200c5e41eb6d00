package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/internal/member/recovery/basefile"
	"tidewater.example/tidewater/internal/member/recovery/pool"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/state"
)

// orderRecovery ends every machine, pools the disks of some, and starts so many new voters under the members' order.
// It returns false if those disks lack a part of the history.
func (w *world) orderRecovery(survivors set, voters int) bool {
	for id := range w.all.ids() {
		w.crash(w.machines[id], false)
		w.machines[id].ended = true
	}
	fresh := set(1<<voters-1) << len(w.machines)
	var base bytes.Buffer
	plan, tips := w.planRecovery(survivors, fresh, &base)
	if plan == nil {
		w.count("pools with a hole")
		return false
	}
	genesis, id := w.consortium.Genesis, w.consortium.Genesis.ID()
	var signatures []*recovery.Signature
	for _, m := range w.consortium.Members {
		signatures = append(signatures, &recovery.Signature{Fingerprint: plan.Fingerprint(), Consent: entry.Consent{Member: m.Name, Signature: m.Governance.Sign(plan.Message(id))}})
	}
	order, err := recovery.Assemble(plan, signatures)
	must(err)
	trust, err := order.Verify(id, plan.Fingerprint())
	must(err)
	must(recovery.CheckBase(context.Background(), state.Config{Genesis: genesis}, trust, bytes.NewReader(base.Bytes()), nil))

	var ordered *record
	for id := range fresh.ids() {
		m := &machine{id: id, name: nameOf(id), disk: emptyImage(), platform: vfs.NewCrashableMem(), order: trust}
		l, err := ledger.Open(m.disk.fs, ledgerDir, ledger.Tiny())
		must(err)
		file, err := basefile.Open(bytes.NewReader(base.Bytes()))
		must(err)
		must(recovery.FoundDisk(context.Background(), l, w.openCounter(m), trust, file))
		ordered, w.machines = w.recordOf(l, l.Size()), append(w.machines, m)
		m.disk = m.disk.clone() // The power may fail at once.
	}
	w.sawOrder(ordered, tips)
	w.all = fresh
	for id := range fresh.ids() {
		w.start(w.machines[id])
	}
	return true
}

// planRecovery returns the plan, and the logs of the disks that it was made from.
func (w *world) planRecovery(survivors, fresh set, base io.Writer) (plan *recovery.Plan, tips []*record) {
	genesis := w.consortium.Genesis
	trust, err := installed.Founding(genesis)
	must(err)
	inputs := recovery.Inputs{Genesis: genesis, Trust: cmp.Or(w.machines[len(w.machines)-1].order, trust), Pool: new(pool.Pool), Now: epoch.Add(w.now)}
	for id := range survivors.ids() {
		l, err := ledger.Open(w.machines[id].disk.fs, ledgerDir, ledger.Tiny())
		must(err)
		must(inputs.Pool.AddLedger(nameOf(id), l))
		if l.Size() > 0 {
			tips = append(tips, w.recordOf(l, l.Size()))
		}
	}
	inputs.Nodes = func(*governance.Roster) ([]governance.Admission, error) {
		return w.consortium.ChangeNodes(fresh.names(), nil).Nodes.Add, nil
	}
	plan, err = inputs.Plan(context.Background(), base)
	if len(inputs.Pool.Logs) > 0 && !errors.Is(err, recovery.ErrHole) {
		must(err)
	}
	return plan, tips
}

// sawOrder checks that a base has all that a pooled log holds of the certified history. The checker then goes on from the order.
func (w *world) sawOrder(order *record, pooled []*record) {
	for _, c := range w.certified {
		if !order.holds(c) && slices.ContainsFunc(pooled, func(tip *record) bool { return tip.holds(c) }) {
			fail("best-base", "%v follows a base without %v, which a pooled disk holds", order, c)
		}
	}
	w.count("recoveries")
	if !order.holds(w.top) {
		w.count("recoveries that lose certified entries")
	}
	if order.parent.next != 0 {
		w.count("recoveries during a transition")
	}
	if !order.parent.certified {
		w.count("recoveries on an uncertified tail")
	}
	w.logf("RECOVERY by %v, with %v certified", order, w.top)
	order.certified, w.certified, w.transitions, w.elections, w.fresh = true, nil, nil, nil, nil
	clear(w.winners)
	clear(w.ballots)
	clear(w.saved)
	w.top, w.held = order.prefix(1), order
	w.advanceTop(order)
}

// loseMajority destroys a majority of the voters, often in the middle of a transition, and has the members recover. The
// faults go on among the new voters, which may be changed by a vote or lost in their turn.
func (w *world) loseMajority() {
	w.runUntil(w.upTo(w.weather.length), func() bool { return w.top.next != 0 && w.chance(0.2) })
	survivors := w.all
	for survivors&w.top.current != 0 && !w.top.current.majorityIn(^survivors) {
		survivors &^= setOf(w.pick(survivors))
	}
	spare := len(w.consortium.Nodes) - len(w.machines)
	voters := min(spare, oneOf(w.random, 3, 4))
	if !w.orderRecovery(survivors, voters) {
		return
	}
	w.weather.plan, w.decided = []set{w.all}, 0
	switch {
	case spare-voters >= governance.MinVoters && w.chance(0.5):
		w.loseMajority()
		return
	case spare > voters:
		joiner := w.newMachine(len(w.machines))
		joiner.order = w.machines[joiner.id-1].order
		w.machines, w.all = append(w.machines, joiner), w.all|setOf(joiner.id)
		w.weather.plan = append(w.weather.plan, w.all)
		w.start(joiner)
	}
	w.runFor(w.weather.length / 2)
	w.demandProgress()
}

func TestSeedsWithARecovery(t *testing.T) {
	effort.Medium(t)
	playSeeds(t, func(seed uint64, trace io.Writer) Result {
		random := rand.New(rand.NewPCG(seed, 1))
		weather := drawWeather(seed, random)
		for weather.machines > members-governance.MinVoters {
			weather = drawWeather(random.Uint64(), random)
		}
		weather.version3 = random.IntN(4) == 0
		w := newWorld(weather, random, trace)
		return w.result(catch(func() {
			w.found()
			w.startClients()
			w.startFaults()
			w.loseMajority()
		}))
	}, "recoveries that lose certified entries", "recoveries during a transition", "recoveries on an uncertified tail", "progress demanded")
}
