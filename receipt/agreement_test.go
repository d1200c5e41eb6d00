package receipt_test

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"strings"
	"testing"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

var judged = flag.String("judged", "", "a `file` of cases with another verifier's verdicts; web/verifier's tests write one")

// judgedCase is a genesis, a document or a receipt, with another verifier's verdict on it.
type judgedCase struct {
	Name    string   `json:"name"`
	Ledger  entry.ID `json:"ledger"`
	Genesis []byte   `json:"genesis"`
	inputs
	Verdict verdict `json:"verdict"`
}

type verdict struct {
	Outcome  string `json:"outcome"` // "valid", or the reason
	Hash     string `json:"hash"`    // a genesis's ledger id, or a document's checksum
	Proved   facts  `json:"proved"`
	Readable bool   `json:"readable"` // the entry is an event of package trade
}

func (c *judgedCase) judge() (verdict, error) {
	switch {
	case c.Genesis != nil:
		g, err := governance.ParseGenesis(c.Genesis)
		if err != nil {
			return verdict{Outcome: "invalid"}, err
		}
		return verdict{Outcome: "valid", Hash: g.ID().String()}, nil
	case c.Receipt == nil:
		d, err := document.Parse(c.Document)
		if err != nil {
			return verdict{Outcome: "document"}, err
		}
		return verdict{Outcome: "valid", Hash: d.Checksum.String()}, nil
	}
	p, err := c.verify(c.Ledger)
	if err != nil {
		for reason, cause := range reasons {
			if errors.Is(err, cause) {
				return verdict{Outcome: reason}, err
			}
		}
		return verdict{Outcome: "a failure with no reason"}, err
	}
	event, unreadable := trade.ParseEvent(p.Write)
	if unreadable == nil && trade.IsSealed(event.Document) { // The other verifier shows no token.
		event, _ = sealing.View(sealing.NoKeys).Event(event)
		shown := factsOf(p)
		shown.Ref, shown.Holder = event.Ref, event.Holder.String()
		return verdict{Outcome: "valid", Proved: shown, Readable: true}, nil
	}
	return verdict{Outcome: "valid", Proved: factsOf(p), Readable: unreadable == nil}, nil
}

// comparable drops what the verifiers may show differently: bytes that are not UTF-8, and the number of an unknown kind.
func (v verdict) comparable() verdict {
	for _, text := range []*string{&v.Proved.Document, &v.Proved.Ref} {
		*text = strings.ReplaceAll(strings.ToValidUTF8(*text, ""), "\uFFFD", "")
	}
	v.Proved.Kind, _, _ = strings.Cut(v.Proved.Kind, " ")
	return v
}

func TestAgreesWithAnotherVerifier(t *testing.T) {
	if *judged == "" {
		t.Skip("web/verifier/check runs this")
	}
	file := must(os.Open(*judged))
	defer file.Close()
	cases := 0
	for decoder := json.NewDecoder(file); decoder.More(); cases++ {
		var c judgedCase
		if err := decoder.Decode(&c); err != nil {
			t.Fatal(err)
		}
		if got, err := c.judge(); got.comparable() != c.Verdict.comparable() {
			t.Errorf("%s: here %+v, there %+v (%v)", c.Name, got, c.Verdict, err)
		}
	}
	t.Logf("compared %d cases", cases)
}
