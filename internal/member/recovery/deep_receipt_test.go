package recovery_test

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

func TestThePresentHistorySettlesAReceiptDeepInATail(t *testing.T) {
	s := newScene(t)
	receipts := s.outgrowTheOrder()
	plan, _ := s.plan(s.inputs(newVoters))
	trust, deep := s.installation(plan, owners).Trust, receipts[len(receipts)-3]
	proved, err := trust.VerifyIn(deep, func(size uint64) (merkle.Hash, error) { return merkle.Root(s.ledger, size) })
	if err != nil || proved.Standing != receipt.Stands {
		t.Errorf("a receipt whose checkpoint the history has gives %v", err)
	}
	if _, err := trust.VerifyIn(deep, func(uint64) (merkle.Hash, error) { return merkle.Hash{1}, nil }); !errors.Is(err, receipt.ErrVoid) {
		t.Errorf("a receipt beside the history gives %v", err)
	}
	if _, err := trust.VerifyIn(deep, func(uint64) (merkle.Hash, error) { return merkle.Hash{}, errors.New("unread") }); !errors.Is(err, receipt.ErrNeedsReceipt) {
		t.Errorf("a history that cannot be read gives %v", err)
	}
}
