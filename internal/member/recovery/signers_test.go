package recovery_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/member/recovery"
)

func TestAPlannerThatNamesOtherSignersToEachMember(t *testing.T) {
	s := newScene(t)
	planFor := func(members []int) *recovery.Plan {
		inputs := s.inputs(newVoters)
		inputs.Signers = func(*governance.Roster) []string { return s.namesOf(members) }
		plan, _ := s.plan(inputs)
		return plan
	}
	others := []int{0, 1, 2, 4}
	one, other := planFor(owners), planFor(others)
	if one.Fingerprint() == other.Fingerprint() {
		t.Error("two orders have one fingerprint")
	}

	edited := *one
	edited.Signers = other.Signers
	if read := must(recovery.ParsePlan(edited.Marshal())); !slices.Equal(read.Signers, one.Signers) {
		t.Error("a list that nobody signs is believed:", read.Signers)
	}

	_, err := s.installation(one, others, s.signer().Profile.Dir).Run(t.Context()) // That profile has signed nothing.
	check(t, err, "its plan names")
}

func TestTheListOfSignersHidesNoOtherSet(t *testing.T) {
	s := newScene(t)
	plan, _ := s.plan(s.inputs(newVoters))
	signed := must(governance.DecodeRecovery(plan.Details))
	signed.Ended[0].Voters[1].Owner = "insurer1"
	plan.Details = signed.Encode()
	_, err := recovery.ParsePlan(plan.Marshal())
	check(t, err, "has been altered")
}
