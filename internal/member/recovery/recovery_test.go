package recovery_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/trade"
)

func TestAnOrderNeedsTheRulesAndTheOwnersOfAMajority(t *testing.T) {
	s := newScene(t)
	plan, base := s.plan(s.inputs(newVoters))
	check(t, s.install(plan, base, owners), "")
	check(t, s.install(plan, base, owners[:3]), "3 members have signed the recovery order, where 4 are needed")
	check(t, s.install(plan, base, []int{2, 3, 4, 5}), "own 2 of the 4 voters of set 0")
}

func TestTheSignersMustOwnAMajorityOfASetThatWasVotedFor(t *testing.T) {
	s := newScene(t)
	s.NewNode("x1", s.Members[4].Name)
	s.NewNode("x2", s.Members[5].Name)
	for _, step := range s.Pass(s.machine.Roster(), s.ChangeNodes([]string{"x1", "x2"}, []string{"n1", "n2"})) {
		s.write(step.Member, step.Write)
	}
	s.seal()
	plan, base := s.plan(s.inputs(newVoters))
	check(t, s.install(plan, base, owners), "own 2 of the 4 voters of set 1")
	check(t, s.install(plan, base, []int{1, 2, 3, 4}), "")
	plan.Recovery.Ended = nil
	plan.Details = plan.Recovery.Encode()
	check(t, s.install(plan, base, []int{1, 2, 3, 4}), "does not list node set 1")
}

func TestNoNodeIsInstalledUnderAFalsePlan(t *testing.T) {
	for want, lie := range map[string]func(*recovery.Plan){
		"names other members, keys, rules": func(p *recovery.Plan) { p.Needs = 3 },
		"lists a checkpoint of size":       func(p *recovery.Plan) { p.Base.Checkpoints[1].Root[0]++ },
		"it has no certificate":            func(p *recovery.Plan) { p.Base.Checkpoints = p.Base.Checkpoints[1:] },
		"ledger time runs backward":        func(p *recovery.Plan) { p.Time-- },
		"not the base of this order":       func(p *recovery.Plan) { p.Base.Edge[0][0]++ },
	} {
		s := newScene(t)
		plan, base := s.plan(s.inputs(newVoters))
		lie(plan)
		check(t, s.install(plan, base, owners), want)
	}
}

func TestADamagedBaseIsRefused(t *testing.T) {
	s := newScene(t)
	s.save("a")
	plan, base := s.plan(s.inputs(newVoters))
	for at := len(base) - 1; at >= 0; at -= 97 {
		flipped := bytes.Clone(base)
		flipped[at] ^= 1
		if s.install(plan, flipped, owners) == nil || s.install(plan, base[:at], owners) == nil {
			t.Fatalf("damage at byte %d passes", at)
		}
	}
}

// Keys that have been replaced cannot sign on the present base. On a base of their own time they can, so that order must have no standing.
func TestReplacedKeysFoolNobody(t *testing.T) {
	s := newScene(t)
	stale, staleBase := s.plan(s.inputs(otherVoters))
	card := governancetest.NewCard("shipper2", governance.Shipper, s.NewKey("a"), s.NewKey("b"))
	for _, step := range s.Pass(s.machine.Roster(), governance.Action{Members: governance.MemberChange{Rekey: []governance.Card{card}, Remove: []string{"insurer1"}}}) {
		s.write(step.Member, step.Write)
	}
	s.seal()
	plan, base := s.plan(s.inputs(newVoters))
	check(t, s.install(plan, base, []int{0, 1, 2, 4}), "the governance key of shipper2 has not signed")
	check(t, s.install(plan, base, []int{0, 1, 2, 5}), "insurer1 has signed the recovery order, and has no vote")

	check(t, s.install(stale, staleBase, []int{0, 1, 2, 5}), "")
	forged := must(recovery.Assemble(stale, s.signatures(stale, []int{0, 1, 2, 5})))
	_, err := forged.Verify(s.Genesis.ID(), plan.Fingerprint())
	check(t, err, "does not have that fingerprint")
	_, err = s.founding().Merge(forged.Lineage)
	check(t, err, "not installed here")
	check(t, s.founding().CheckUnit(stale.Base.Size, forged.Entries), "not installed here")
}

func TestAStaleBaseIsExposed(t *testing.T) {
	stale, ahead := newScene(t), newScene(t)
	stale.save("kept")
	kept, lost := ahead.save("kept"), ahead.save("lost")
	plan, _ := stale.plan(stale.inputs(newVoters, kept, lost))
	if len(plan.Losses) != 1 || plan.Losses[0].Source != lost || plan.Losses[0].Document != "lost" || plan.Base.Certified() != plan.Base.Size {
		t.Fatalf("the plan lists %v, on %+v", plan.Losses, plan.Base)
	}
	plan, base := stale.plan(stale.inputs(newVoters, kept))
	signer := stale.signer()
	if objections := must(stale.review(signer, plan, base)); len(objections) > 0 {
		t.Fatal(objections)
	}
	signer.Evidence, signer.Now = []string{lost}, now.Add(-time.Hour)
	if objections := must(stale.review(signer, plan, base)); len(objections) != 2 || objections[0].Risk != recovery.RiskLoss || objections[1].Risk != recovery.RiskTime {
		t.Fatal(objections)
	}
}

func TestATailThatAReceiptContradictsOrThatIsDatedAheadIsDropped(t *testing.T) {
	liar, honest := newScene(t), newScene(t)
	liar.save("one")
	liar.save("two")
	inputs := liar.inputs(newVoters, honest.save("saved"))
	size := honest.ledger.Size()
	honest.time = now.Add(time.Hour)
	honest.save("ahead")
	check(t, inputs.Pool.AddLedger("honest", honest.ledger), "")
	if plan, _ := liar.plan(inputs); plan.Base.Size != size || plan.Base.Certified() != size || len(plan.Losses) != 2 {
		t.Fatalf("the base is %+v, and lacks %v", plan.Base, plan.Losses)
	}
}

func TestAPoolWithAForkIsRefused(t *testing.T) {
	s, other := newScene(t), newScene(t)
	s.save("one")
	s.ledger.Commit(s.seal())
	_, err := s.inputs(newVoters, other.save("two")).Plan(t.Context(), io.Discard)
	check(t, err, "the history has forked")
}

func TestASignerFindsThatTheBaseLiesOnAFork(t *testing.T) {
	forged, own := newScene(t), newScene(t)
	forged.save("one")
	forged.ledger.Commit(forged.seal())
	plan, base := forged.plan(forged.inputs(newVoters))
	signer := own.signer()
	signer.Evidence = []string{own.save("two")}
	_, err := signer.Review(t.Context(), plan)
	check(t, err, "name that file with --base")
	if objections := must(own.review(signer, plan, base)); len(objections) != 2 || objections[0].Risk != recovery.RiskLoss || objections[1].Risk != recovery.RiskFork {
		t.Fatal(objections)
	}
}

func TestARivalOrderIsNeitherSignedNorInstalled(t *testing.T) {
	s := newScene(t)
	signer, inputs := s.signer(), s.inputs(otherVoters)
	first, _ := s.plan(s.inputs(newVoters))
	rival, base := s.plan(inputs)
	must(signer.Sign(first))
	_, err := s.review(signer, rival, base)
	check(t, err, "has signed a rival plan")

	install := func(p *recovery.Plan) error {
		_, err := s.installation(p, owners, signer.Profile.Dir).Run(t.Context())
		return err
	}
	check(t, install(first), "")
	check(t, install(rival), "signed both: bank1, bank2, bank3, shipper1")

	inputs.Earlier = []*recovery.Plan{first}
	successor, base := s.plan(inputs)
	must(s.review(signer, successor, base))
	_, err = signer.Sign(successor)
	check(t, err, "declares that node n5 will never sign again")
	check(t, install(successor), "")
	check(t, install(first), "another recovery order is installed")
}

func TestALateSignatureMakesNoSecondOrder(t *testing.T) {
	s := newScene(t)
	plan, _ := s.plan(s.inputs(newVoters))
	first := must(recovery.MakeOrder(plan, s.signatures(plan, owners)))
	second := must(recovery.MakeOrder(plan, s.signatures(plan, []int{0, 1, 2, 3, 4})))
	if string(first.Marshal()) != string(second.Marshal()) {
		t.Error("the plan has two orders")
	}
}

func TestAFingerprintNamesOneEntry(t *testing.T) {
	s := newScene(t)
	plan, _ := s.plan(s.inputs(newVoters))
	made := map[string]bool{}
	for subset := range 1 << len(s.Members) {
		members := slices.DeleteFunc([]int{5, 4, 3, 2, 1, 0}, func(member int) bool { return subset&(1<<member) == 0 })
		if order, err := recovery.MakeOrder(plan, s.signatures(plan, members)); err == nil {
			made[string(order.Marshal())] = true
		}
	}
	if len(made) != 1 {
		t.Errorf("the members can make %d orders of one plan", len(made))
	}
	signer := s.signer()
	must(signer.Sign(plan))
	_, err := s.installation(plan, []int{0, 1, 2, 3, 4}, signer.Profile.Dir).Run(t.Context())
	check(t, err, "its plan names")
}

func TestAPlanNamesOnlySignersThatSuffice(t *testing.T) {
	s := newScene(t)
	s.NewNode("x1", s.Members[4].Name)
	s.NewNode("x2", s.Members[5].Name)
	for _, step := range s.Pass(s.machine.Roster(), s.ChangeNodes([]string{"x1", "x2"}, []string{"n1", "n2"})) {
		s.write(step.Member, step.Write)
	}
	s.seal()
	inputs := s.inputs(newVoters)
	plan, base := s.plan(inputs)
	for subset := 1; subset < 1<<len(s.Members); subset++ {
		members := slices.DeleteFunc([]int{0, 1, 2, 3, 4, 5}, func(member int) bool { return subset&(1<<member) == 0 })
		var names []string
		for _, member := range members {
			names = append(names, s.Members[member].Name)
		}
		inputs.Signers = func(*governance.Roster) []string { return names }
		_, refused := inputs.Plan(t.Context(), io.Discard)
		failed := s.install(plan, base, members)
		if slices.Sort(names); (refused == nil) != (failed == nil) || failed != nil && slices.Equal(names, plan.Signers) {
			t.Errorf("for %v the plan says %v, and the installation %v", names, refused, failed)
		}
	}
}

func TestABetterPlanIsSignedOnlyIfItCanBeInstalled(t *testing.T) {
	s := newScene(t)
	first, _ := s.plan(s.inputs(newVoters))
	s.save("overlooked")
	better, base := s.plan(s.inputs(newVoters))
	signer := s.signer()
	must(signer.Sign(first))
	must(s.review(signer, better, base))
	must(s.installation(first, owners, signer.Profile.Dir).Run(t.Context()))
	_, err := s.review(signer, better, base)
	check(t, err, "--replaces")
}

func TestARepeatedInstallFillsOnlyANodeThatHasNeverRun(t *testing.T) {
	s := newScene(t)
	plan, base := s.plan(s.inputs(newVoters))
	in := s.installation(plan, owners)
	in.Base = filepath.Join(t.TempDir(), recovery.BaseFile)
	check(t, os.WriteFile(in.Base, base, 0o600), "")
	for name, since := range map[string]func(*nodedir.Node) error{
		"nothing": func(*nodedir.Node) error { return nil },
		"a start": (*nodedir.Node).EndNew,
		"the loss of its counter": func(n *nodedir.Node) error {
			check(t, os.RemoveAll(n.Settings.Platform), "")
			_, err := platform.OpenOrCreate(n.Settings.Platform)
			return err
		},
	} {
		n := s.newVoter("n5")
		in.Nodes = []string{n.Dir}
		must(in.Run(t.Context()))
		check(t, errors.Join(os.RemoveAll(n.DataDir), since(n)), "")
		role, filled := must(in.Run(t.Context()))["n5"], ledger.HoldsLog(vfs.Default, filepath.Join(n.DataDir, "ledger"))
		if filled != (name == "nothing") || filled != (role == recovery.RoleVoter) {
			t.Errorf("after %s the node is called a %s; it is filled: %v", name, role, filled)
		}
	}
}

func TestAPlanOfTheLastReleaseIsStillRead(t *testing.T) {
	s := newScene(t)
	signer, file := s.signer(), must(os.ReadFile("testdata/plan-0.4.0.json"))
	check(t, os.WriteFile(filepath.Join(signer.Profile.Dir, "signed-plan.json"), file, 0o600), "")
	rival, base := s.plan(s.inputs(otherVoters))
	_, err := s.review(signer, rival, base)
	check(t, err, "has signed a rival plan")
	_, err = recovery.MakeOrder(must(recovery.ParsePlan(file)), nil)
	check(t, err, "have it made again")
}

func FuzzPlan(f *testing.F) {
	f.Add(0, []byte{})
	f.Fuzz(func(t *testing.T, at int, patch []byte) {
		s := newScene(t)
		plan, base := s.plan(s.inputs(newVoters))
		file := plan.Marshal()
		copy(file[max(at, 0)%len(file):], patch)
		copy(base[max(at, 0)%len(base):], patch)
		_ = s.install(plan, base, owners)
		if changed, err := recovery.ParsePlan(file); err == nil {
			_, _ = s.review(s.signer(), changed, base)
			_, _ = recovery.Assemble(changed, s.signatures(changed, owners))
		} else if len(patch) == 0 {
			t.Fatal(err)
		}
	})
}

// A verifier calls void whatever is dated after an order, so the order must not be earlier than a write that it keeps.
func TestAnOrderIsDatedAfterTheWritesOfAHold(t *testing.T) {
	s, fast := newScene(t), now.Add(time.Hour)
	s.append(s.ReadClocks(1, s.ledger.Size(), true, fast, fast, fast).Entry())
	s.time = fast
	s.write("bank1", trade.AppendRecord("key", "ref", nil, false))
	s.time = now
	s.seal()
	plan, base := s.plan(s.inputs(newVoters))
	if plan.Base.Size != s.ledger.Size() || plan.Time < fast {
		t.Fatalf("the plan keeps %d entries of %d, and is dated %v", plan.Base.Size, s.ledger.Size(), plan.Time)
	}
	if objections := must(s.review(s.signer(), plan, base)); len(objections) > 0 || governance.TimeAfter(&plan.Plan) != now {
		t.Fatalf("ledger time goes on from %v, and a signer with a right clock meets %v", governance.TimeAfter(&plan.Plan), objections)
	}
	check(t, s.install(plan, base, owners), "")
	for _, wrong := range [][2]entry.Time{{now - 1, plan.Time}, {plan.Time, plan.Time}, {now, plan.Time + 1}} {
		changed, details := *plan, must(governance.DecodeRecovery(plan.Details))
		details.LedgerTime, changed.Time = wrong[0], wrong[1]
		changed.Details = details.Encode()
		check(t, s.install(&changed, base, owners), "it names the ledger time")
	}
}
