package audit

import (
	"errors"
	"slices"
	"testing"

	"tidewater.example/tidewater/governance"
)

func TestALossWhoseProposalIsLostTooIsNoFault(t *testing.T) {
	l := found().grow("A", 600)
	proposed, first := l.machine.Size(), lose(100, 300)
	l.pass(governance.Action{Lost: first}).grow("A", 900)
	second := lose(proposed-20, proposed+1)

	l.lost = slices.Concat(first, second)
	_, err := l.auditUninformed(t) // The nodes alone cannot cut votes off from their proposal.
	wantUnproved(t, err, 100, 299)

	l.lost = nil
	l.pass(governance.Action{Lost: second}).lost = slices.Concat(first, second)
	if _, err := l.auditUninformed(t); !errors.Is(err, ErrLossUnsettled) || !errors.Is(err, ErrUnfinished) {
		t.Errorf("the audit gives %v", err)
	}

	l.lost = slices.Concat(first, second, lose(700, 800))
	_, err = l.auditUninformed(t) // The lost proposal cannot have named later entries.
	wantUnproved(t, err, 700, 799)
}

func TestAnAcceptedLossExcusesNoEarlierGapByItself(t *testing.T) {
	l := found().grow("A", 600)
	l.pass(governance.Action{Lost: lose(400, 500)}).lost = slices.Concat(lose(100, 300), lose(400, 500))
	_, err := l.auditUninformed(t)
	wantUnproved(t, err, 100, 299)
}
