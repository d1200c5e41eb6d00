package recovery_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/receipt"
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
	if objections := must(own.review(signer, plan, base)); len(objections) != 1 || objections[0].Risk != recovery.RiskLoss {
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
		order := must(recovery.Assemble(p, s.signatures(p, owners)))
		in := recovery.Installation{Genesis: s.Genesis, Order: order, Trust: must(order.Verify(s.Genesis.ID(), p.Fingerprint())), Profiles: []string{signer.Profile.Dir}}
		_, err := in.Run(t.Context())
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
	s, dir := newScene(t), t.TempDir()
	plan, _ := s.plan(s.inputs(newVoters))
	first := must(recovery.AssembleOnce(dir, plan, s.signatures(plan, owners)))
	second := must(recovery.AssembleOnce(dir, plan, s.signatures(plan, []int{0, 1, 2, 3, 4})))
	if string(first.Marshal()) != string(second.Marshal()) {
		t.Error("the plan has two orders")
	}
}

func TestAFingerprintNamesOneEntry(t *testing.T) {
	s := newScene(t)
	plan, _ := s.plan(s.inputs(newVoters))
	known.Bug(t, "two-orders-of-one-plan", func() error {
		made := func(members ...int) *receipt.Trust {
			return must(must(recovery.AssembleOnce(t.TempDir(), plan, s.signatures(plan, members))).Installed(s.Genesis.ID()))
		}
		if a, b := made(owners...), made(0, 1, 2, 3, 4); a.Fingerprint() == b.Fingerprint() && string(a.Order().Entry()) != string(b.Order().Entry()) {
			return known.Symptom("two members have made different orders with one fingerprint")
		}
		return nil
	})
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
