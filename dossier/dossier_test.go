package dossier_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

func TestAnAgeIsBoundedOnBothSides(t *testing.T) {
	const now entry.Time = 1_000_000_000
	fresh := dossier.Freshness{MaxAge: 5 * time.Minute, Now: now}
	for age, isStale := range map[time.Duration]bool{0: false, 5 * time.Minute: false, 5*time.Minute + time.Millisecond: true, -time.Minute: false, -2 * time.Minute: true} {
		if err := fresh.Check(&receipt.Proved{Time: now.Add(-age)}); errors.Is(err, dossier.ErrStale) != isStale {
			t.Errorf("at an age of %v: %v", age, err)
		}
	}
}

func TestNodesThatARecoveryHasReplacedGiveNoGoodTitle(t *testing.T) {
	demand := dossier.Demand{Bill: "shipper1/B-1", Freshness: dossier.Freshness{Ref: "nonce"}}
	certification := trade.Certify(demand.Bill, demand.Ref, trade.Claim{Version: 1, State: trade.Active, Holder: trade.Party{Member: "bank1"}})
	for endedBy, want := range map[*entry.Order]error{nil: nil, new(entry.Order): dossier.ErrStale} {
		if _, err := dossier.VerifyCertification(&receipt.Proved{Write: certification, EndedBy: endedBy}, demand); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

// believe takes a receipt's entry for the body of a saved write, so that the fuzzer gets past the signatures.
func believe(r *receipt.Receipt) (*receipt.Proved, error) {
	w, err := entry.ParseWrite(r.Entry)
	return &receipt.Proved{Member: "bank1", Write: w}, err
}

func FuzzVerify(f *testing.F) {
	const id = "shipper1/B-1"
	file, _ := document.Parse([]byte("ten bales"))
	commitment, salt := file.Commit(nil, id)
	issue := trade.Event{Op: trade.OpIssueBill, Document: id, Commitment: commitment, Holder: trade.Party{Member: "bank1"}}.Write()
	seed, err := (&dossier.Dossier{
		Format: dossier.Format, Salt: salt, Document: []byte("ten bales"), History: []dossier.Proof{{Entry: issue.Body(), Certificate: new(entry.Certificate)}},
	}).Marshal()
	if err != nil {
		f.Fatal(err)
	}
	claim := trade.Claim{Version: 2, State: trade.Active, Holder: trade.Party{Member: "bank2"}, Commitment: commitment}
	f.Add(seed, trade.Transfer(id, 1, claim.Holder).Body(), trade.Certify(id, "nonce", claim).Body())
	f.Fuzz(func(t *testing.T, text, event, certification []byte) {
		d, err := dossier.Parse(text)
		if err != nil {
			return
		}
		d.History, d.Certification = append(d.History, dossier.Proof{Entry: event}), &dossier.Proof{Entry: certification}
		if _, err := d.Verify(believe, dossier.Demand{Bill: id, Freshness: dossier.Freshness{Ref: "nonce"}}); err != nil {
			return
		}
		file, _ := document.Parse(d.Document)
		if w, _ := entry.ParseWrite(certification); w.Ref != "nonce" || file.Verify(w, d.Salt) != nil {
			t.Errorf("the dossier is valid, though its certification is to %s", trade.Describe(w))
		}
	})
}
