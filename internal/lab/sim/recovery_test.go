package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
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
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// orderRecovery ends every machine, pools the disks of some, and starts so many new voters under the members' order.
// It returns false if those disks are all empty.
func (w *world) orderRecovery(survivors set, voters int) bool {
	for id := range w.all.ids() {
		w.crash(w.machines[id], false)
		w.machines[id].ended = true
	}
	fresh := set(1<<voters-1) << len(w.machines)
	dir, err := os.MkdirTemp("", "tidewater-sim-")
	must(err)
	defer os.RemoveAll(dir)
	plan, base := w.planRecovery(survivors, fresh, dir)
	if plan == nil {
		w.count("empty pools")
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
	scratch := state.Config{Genesis: genesis}
	if plan.From > 0 {
		scratch.Dir = filepath.Join(dir, "checked")
	}
	must(recovery.CheckBase(context.Background(), scratch, trust, bytes.NewReader(base), nil))

	var ordered *record
	for id := range fresh.ids() {
		m := &machine{id: id, name: nameOf(id), disk: emptyImage(), platform: vfs.NewCrashableMem(), order: trust}
		file, err := basefile.Open(bytes.NewReader(base))
		must(err)
		if file.Start != nil {
			must(errors.Join(file.SkipRows(), ledger.Rebase(m.disk.fs, ledgerDir, ledger.Tiny(), file.Start)))
			m.disk.store = w.pooledState(survivors, plan.From).Clone()
		}
		l, err := ledger.Open(m.disk.fs, ledgerDir, ledger.Tiny())
		must(err)
		must(recovery.FoundDisk(context.Background(), l, w.openCounter(m), trust, file))
		w.giveHistory(l, w.recordOfBase(plan))
		ordered, w.machines = w.recordOf(l, l.Size()), append(w.machines, m)
		m.disk = m.disk.clone() // The power may fail at once.
	}
	w.sawOrder(ordered, plan, survivors)
	w.all = fresh
	for id := range fresh.ids() {
		w.start(w.machines[id])
	}
	return true
}

// giveHistory fills the holes of a new voter, as its member would from an export. No change of nodes could begin otherwise.
func (w *world) giveHistory(l *ledger.Ledger, base *record) {
	if l.Whole() {
		return
	}
	export, err := ledger.Open(vfs.NewMem(), ledgerDir, ledger.Tiny())
	must(err)
	for size := range base.size {
		e := base.prefix(size + 1).data
		export.Append([][]byte{e}, []merkle.Hash{merkle.LeafHash(e)})
	}
	must(export.Adopt())
	for _, hole := range l.Missing() {
		stretch, err := export.Extract(hole, math.MaxInt)
		must(err)
		proof, err := merkle.ProveConsistency(export, stretch.End(), base.size)
		must(err)
		must(l.Fill(stretch, base.size, proof))
	}
}

// planRecovery pools the logs and the states of some disks, and returns the plan and its base.
func (w *world) planRecovery(survivors, fresh set, dir string) (*recovery.Plan, []byte) {
	var inMemory bytes.Buffer
	inputs := w.poolDisks(survivors, fresh)
	if len(inputs.Pool.Logs) == 0 {
		return nil, nil
	}
	plan, err := inputs.Plan(context.Background(), &inMemory) // It is quicker, and serves for a pool with no hole.
	if err == nil && !slices.ContainsFunc(plan.Sources, isDoubted) {
		return plan, inMemory.Bytes()
	} else if !errors.Is(err, recovery.ErrHole) {
		must(err)
	}
	w.count("pools with a hole")
	plan, err = w.poolDisks(survivors, fresh).Save(context.Background(), filepath.Join(dir, "first"))
	if err == nil && !slices.ContainsFunc(plan.Sources, isDoubted) {
		return plan, readBase(filepath.Join(dir, "first"))
	} else if err == nil {
		w.checkKept(w.recordOfBase(plan), plan, survivors)
	} else if !errors.Is(err, recovery.ErrHole) {
		must(err)
	}
	// A disk that has just installed a snapshot has no certificate for it. The plan then asks for a later receipt.
	w.count("plans that need a receipt")
	inputs = w.poolDisks(survivors, fresh)
	for id := range survivors.ids() {
		if store := w.machines[id].disk.store; store.Size() > 1 {
			inputs.Pool.Proofs = append(inputs.Pool.Proofs, pool.Proof{Name: "a receipt", Anchor: &receipt.Anchor{Certificate: w.certificateOfState(id)}})
		}
	}
	plan, err = inputs.Save(context.Background(), filepath.Join(dir, "second"))
	if must(err); slices.ContainsFunc(plan.Sources, isDoubted) {
		fail("best-base", "every state has a receipt, and a disk must still be given up: %v", plan.Sources)
	}
	return plan, readBase(filepath.Join(dir, "second"))
}

func isDoubted(source *pool.Source) bool { return source.Doubt != "" }

func (w *world) certificateOfState(id int) *entry.Certificate {
	store := w.machines[id].disk.store.Clone()
	roster := state.NewInMemory(w.consortium.Genesis, store).Roster()
	root, err := w.openEnded(id).RootAt(store.Size())
	must(err)
	signers := setOfVoters(roster.Current)
	if roster.Next != nil {
		signers |= setOfVoters(*roster.Next)
	}
	return w.consortium.Certify(entry.Checkpoint{Size: store.Size(), Root: root, Set: roster.Current.Number, Joint: roster.Next != nil}, signers.names()...)
}

func (w *world) recordOfBase(plan *recovery.Plan) *record {
	edge, err := merkle.NewEdge(plan.Base.Size, plan.Base.Edge)
	must(err)
	return w.records[edge.Root()]
}

func readBase(dir string) []byte {
	base, err := os.ReadFile(filepath.Join(dir, recovery.BaseFile))
	must(err)
	return base
}

func (w *world) poolDisks(survivors, fresh set) *recovery.Inputs {
	genesis := w.consortium.Genesis
	trust, err := installed.Founding(genesis)
	must(err)
	inputs := &recovery.Inputs{Genesis: genesis, Trust: cmp.Or(w.machines[len(w.machines)-1].order, trust), Now: epoch.Add(w.now)}
	inputs.Pool = &pool.Pool{BundleHeight: ledger.Tiny().BundleHeight}
	for id := range survivors.ids() {
		must(inputs.Pool.AddLedger(nameOf(id), w.openEnded(id), w.machines[id].disk.store))
	}
	inputs.Nodes = func(*governance.Roster) ([]governance.Admission, error) {
		return w.consortium.ChangeNodes(fresh.names(), nil).Nodes.Add, nil
	}
	return inputs
}

func (w *world) openEnded(id int) *ledger.Ledger {
	l, err := ledger.Open(w.machines[id].disk.clone().fs, ledgerDir, ledger.Tiny())
	must(err)
	return l
}

func (w *world) pooledState(survivors set, size uint64) *state.MemoryStore {
	for id := range survivors.ids() {
		if store := w.machines[id].disk.store; store.Size() == size {
			return store
		}
	}
	panic("the base starts at a state that was not pooled")
}

// checkKept checks that a base has all that a pooled log holds of the certified history, unless that disk must be given up by name.
func (w *world) checkKept(base *record, plan *recovery.Plan, survivors set) {
	w.logf("the plan starts at %d, and says of its sources: %v", plan.From, plan.Sources)
	for id := range survivors.ids() {
		l := w.openEnded(id)
		if l.Size() == 0 || slices.ContainsFunc(plan.Sources, func(s *pool.Source) bool { return s.Name == nameOf(id) && isDoubted(s) }) {
			continue
		}
		tip := w.recordOf(l, l.Size())
		for _, c := range w.certified {
			if tip.holds(c) && !base.holds(c) {
				fail("best-base", "the base ends with %v and lacks %v, which the disk of %s holds", base, c, nameOf(id))
			}
		}
	}
}

// sawOrder has the checker go on from an order.
func (w *world) sawOrder(order *record, plan *recovery.Plan, survivors set) {
	w.checkKept(order.parent, plan, survivors)
	if plan.From > 0 {
		w.count("recoveries that start at a state")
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
	w.withholdHistory = w.chance(0.5) // so that the survivors may have holes
	w.runUntil(w.upTo(w.weather.length), func() bool { return w.top.next != 0 && w.chance(0.2) })
	w.withholdHistory = false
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

// The leader has many entries that nobody else got. The other survivor has saved later writes, and lacks the history before them.
func TestARecoveryPoolsADeposedLeaderAndAJoiner(t *testing.T) {
	story(t, 5, func(s *stage) {
		s.isolate(1)
		for range 40 {
			s.write(1)
		}
		s.settle()
		s.kill(1)
		s.elect(2)
		var saved []*entry.Request
		for range 6 {
			saved = append(saved, s.save(2))
		}
		s.settle()
		s.withholdHistory = true
		s.restore(3, emptyImage())
		s.expect(s.takeState(s.node(3), s.node(2)), "n3 takes the state of n2")
		s.expect(!s.node(3).ledger.Whole() && s.node(3).ledger.Size() < s.openEnded(0).Size(), "n3 has a hole, and a shorter log than n1")
		s.expect(s.orderRecovery(nodes(1, 3), 3), "the members recover")
		for _, request := range saved {
			s.expect(copiesIn(s.held, request) == 1, "the base holds a saved write")
		}
		s.expect(s.counts["recoveries that start at a state"] == 1, "the base starts at the state of n3")
	}, func(w *weather) { w.machines = 5 })
}

// No root entry lies between two orders in a row, and together they are longer than a leader's entries without one may be.
func TestAWipedVoterTakesOrdersInARow(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.save(1)
		s.settle()
		s.expect(s.orderRecovery(nodes(1), 3) && s.orderRecovery(nodes(4), 4), "the members recover twice")
		const leader, wiped = 7, 8
		s.settle()
		s.elect(leader)
		s.save(leader)
		s.restore(wiped, emptyImage())
		request := s.save(leader)
		s.until("the wiped voter has caught up", func() bool { return s.committedAt(wiped, request) })
	}, func(w *weather) { w.machines, w.limits.UncommittedBytes = 3, 1000 })
}
