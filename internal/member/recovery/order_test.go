package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// pass has the members vote for an action.
func (s *scene) pass(action governance.Action) {
	for _, step := range s.Pass(s.machine.Roster(), action) {
		s.write(step.Member, step.Write)
	}
	s.seal()
}

// outgrowTheOrder appends more checkpoints than an order can list, and returns receipts under some of them.
func (s *scene) outgrowTheOrder() (receipts []*receipt.Receipt) {
	for i := range entry.MaxBaseCheckpoints + 100 {
		if c := s.seal(); i%25 == 0 {
			r := &receipt.Receipt{Position: c.Size - 1, Entry: must(s.ledger.Entry(c.Size - 1)), Certificate: c, Lineage: s.founding().Lineage()}
			r.Path = must(merkle.ProveInclusion(s.ledger, r.Position, c.Size))
			receipts = append(receipts, r)
		}
	}
	return receipts
}

func (s *scene) namesOf(members []int) (names []string) {
	for _, i := range members {
		names = append(names, s.Members[i].Name)
	}
	return names
}

func hasRisk(objections []recovery.Objection, risk recovery.Risk) bool {
	return slices.ContainsFunc(objections, func(o recovery.Objection) bool { return o.Risk == risk })
}

// Entries that have come back from an export are committed, and have no certificates.
func TestNoReceiptIsVoidInALongHistoryWithoutCertificates(t *testing.T) {
	s := newScene(t)
	receipts := s.outgrowTheOrder()
	check(t, s.ledger.Adopt(), "")
	plan, base := s.plan(s.inputs(newVoters))
	check(t, s.install(plan, base, owners), "")
	trust := s.installation(plan, owners).Trust
	for _, r := range receipts {
		_, err := trust.Verify(r)
		check(t, err, "")
	}
	if plan.Base.Certified() != 1 || !hasRisk(plan.Objections(), recovery.RiskLoss) {
		t.Errorf("%d entries are certified, and the signers are told %v", plan.Base.Certified(), plan.Objections())
	}
}

func TestReceiptsInATailThatOutgrowsTheOrder(t *testing.T) {
	s := newScene(t)
	receipts := s.outgrowTheOrder()
	plan, _ := s.plan(s.inputs(newVoters))
	trust := s.installation(plan, owners).Trust
	if proved, err := trust.Verify(receipts[1]); err != nil || proved.Standing != receipt.Stands {
		t.Fatalf("the order does not list the start of the tail, where saved writes mostly are: %v", err)
	}
	beside := s.Certify(entry.Checkpoint{Size: receipts[1].Certificate.Size, Root: merkle.Hash{1}}, "n1", "n2", "n3")
	check(t, trust.CheckCertificate(beside), "it is void")
	deep := receipts[len(receipts)-3]
	if _, err := trust.Verify(deep); !errors.Is(err, receipt.ErrNeedsReceipt) {
		t.Errorf("the base holds an entry, the order cannot show that, and its receipt gives %v", err)
	}
	if _, err := trust.WithAnchor(deep.Anchor()); !errors.Is(err, receipt.ErrNeedsReceipt) || errors.Is(err, receipt.ErrVoid) {
		t.Errorf("its anchor gives %v", err)
	}

	order := trust.Order()
	s.ledger.Append([][]byte{order.Entry()}, []merkle.Hash{merkle.LeafHash(order.Entry())})
	present := entry.Checkpoint{Size: s.ledger.Size(), Root: s.ledger.Root(), Set: order.Set.Number}
	newer := &receipt.Anchor{Lineage: trust.Lineage(), Certificate: s.Certify(present, newVoters...)}
	if _, err := audit.Join(t.Context(), trust.ID(), prover{tree: s.ledger}, deep.Anchor(), newer); err != nil {
		t.Errorf("a proof does not carry a kept anchor on: %v", err)
	}
	void := deep.Anchor()
	void.Certificate = s.Certify(entry.Checkpoint{Size: deep.Certificate.Size, Root: merkle.Hash{1}}, "n1", "n2", "n3")
	if _, err := audit.Join(t.Context(), trust.ID(), prover{tree: s.ledger}, void, newer); !errors.Is(err, receipt.ErrNeedsReceipt) || errors.Is(err, receipt.ErrFork) {
		t.Errorf("an anchor beside the tail gives %v", err)
	}
}

// prover is a node that gives only consistency proofs.
type prover struct {
	audit.Node
	tree merkle.Nodes
}

func (p prover) Consistency(_ context.Context, old, size uint64) ([]merkle.Hash, error) {
	return merkle.ProveConsistency(p.tree, old, size)
}

func TestAnOrderThatHasRoomForItsCheckpointsMustListThem(t *testing.T) {
	s := newScene(t)
	plan, base := s.plan(s.inputs(newVoters))
	plan.Base.Checkpoints[1].Root = merkle.Hash{}
	check(t, s.install(plan, base, owners), "the order is false")
}

// While joiners lag, a leader may drop the voter of a member that has left. No vote names that set.
func TestAPlansSignersAnswerForEverySetThatALeaderCouldChoose(t *testing.T) {
	s := newSceneOf(t, 9, 4)
	var joiners []string
	for i, m := range s.Members[4:] {
		joiners = append(joiners, fmt.Sprint("x", i))
		s.NewNode(joiners[i], m.Name)
	}
	s.pass(s.ChangeNodes(joiners, []string{"n4"}))
	s.pass(governance.Action{Members: governance.MemberChange{Remove: []string{s.Members[3].Name}}})
	plan, base := s.plan(s.inputs(newVoters[:3]))
	var named []int
	for i, m := range s.Members {
		if slices.Contains(plan.Signers, m.Name) {
			named = append(named, i)
		}
	}
	check(t, s.install(plan, base, named), "")

	tooFew, inputs := []int{0, 1, 2, 7, 8}, s.inputs(newVoters[:3])
	check(t, s.install(plan, base, tooFew), "own 3 of the 6 voters")
	inputs.Signers = func(*governance.Roster) []string { return s.namesOf(tooFew) }
	_, err := inputs.Plan(t.Context(), io.Discard)
	check(t, err, "no order can be made")
}

func TestASignerObjectsToTheLossOfAProtectionThatWasVotedFor(t *testing.T) {
	s := newSceneOf(t, 6, 3)
	objects := func(voters []string) bool {
		plan, base := s.plan(s.inputs(voters))
		return hasRisk(must(s.review(s.signer(), plan, base)), recovery.RiskUnprotected)
	}
	if objects(newVoters[:3]) {
		t.Error("a signer objects, though the ledger never had the protection")
	}
	s.NewNode("n4", s.Members[3].Name)
	s.pass(s.ChangeNodes([]string{"n4"}, nil))
	if three, four := objects(newVoters[:3]), objects(newVoters); !three || four {
		t.Errorf("after a vote for four voters, a signer objects to three: %v, and to four: %v", three, four)
	}
}
