package sealing

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

var update = flag.Bool("update", false, "write testdata/vectors.json anew")

// labelVector is a label with a key, and what another verifier must make of them.
type labelVector struct {
	Case      string        `json:"case"`
	Kind      string        `json:"kind"`
	ID        string        `json:"id"`
	NumberKey []byte        `json:"number_key"`
	Label     []byte        `json:"label"`
	Key       []byte        `json:"key"`
	Number    string        `json:"number,omitempty"` // empty if it is unreadable
	Tokens    []tokenVector `json:"tokens,omitempty"`
}

type tokenVector struct {
	Field Field  `json:"field"`
	Token string `json:"token"`
	Shown string `json:"shown"` // the text, or the stand-in
}

func vectorOf(name string, d *Document, label trade.Label, key Key) labelVector {
	v := labelVector{Case: name, Kind: d.Kind.String(), ID: d.ID, NumberKey: label.NumberKey, Label: label.Box, Key: key[:]}
	opened, err := Open(ledger, d.Kind, d.ID, label, key)
	if err != nil {
		return v
	}
	v.Number = opened.Number
	show := View(func(Name) *Document { return opened }).spelling().text
	for _, f := range []Field{Customer, Drawing, Reference} {
		for _, plain := range []string{pad("ACME-COFFEE"), pad(strings.Repeat("X", 2*padStep)), pad("ACME") + pad("\x00"), pad("a b")} {
			token := f.alphabet().EncodeToString(d.encrypt(string(f), plain))
			v.Tokens = append(v.Tokens, tokenVector{f, token, show(Name{d.Kind, d.ID}, f, token)})
		}
	}
	return v
}

// Ledgers hold these bytes, so once they are released no change may alter them.
func TestTheVectorsAreUpToDate(t *testing.T) {
	bill, label := issue(carrier, trade.KindBill, "shipper1/TWL-2027-000117")
	credit, creditLabel := issue(bank, trade.KindCredit, "bank1/LC-2027-0042/EIGHTEEN+")
	recovered, recoveredLabel := issue(carrier.After(merkle.Hash{1}), trade.KindBill, "shipper1/TWL-2027-000117")
	other, _ := issue(carrier, trade.KindBill, "shipper1/BL-2")
	plain, _ := bill.decrypt("label", label.Box[1:])
	relabel := func(d *Document, numberKey []byte, plain string) trade.Label {
		return trade.Label{NumberKey: numberKey, Box: append([]byte{format}, d.encrypt("label", plain)...)}
	}
	text := append(must(json.MarshalIndent(struct {
		Ledger  entry.ID      `json:"ledger"`
		Secrets []Secrets     `json:"secrets"`
		Issue   []byte        `json:"issue"` // the body of the first label's issue, which grants to bank1
		Labels  []labelVector `json:"labels"`
	}{ledger, []Secrets{{"shipper1", dated(Secret{1}), dated(Secret{99, 's'})}, {"bank1", dated(Secret{2}), dated(Secret{99, 'b'})}}, granting(bill, label).Write().Body(), []labelVector{
		vectorOf("a bill", bill, label, bill.Key),
		vectorOf("a credit", credit, creditLabel, credit.Key),
		vectorOf("another key", bill, label, other.Key),
		vectorOf("a twin", other, relabel(other, label.NumberKey, plain), other.Key),
		vectorOf("another number key", bill, relabel(bill, creditLabel.NumberKey, plain), bill.Key),
		vectorOf("a number key of small order", bill, relabel(bill, append([]byte{1}, make([]byte, 31)...), plain), bill.Key),
		vectorOf("too much padding", bill, relabel(bill, label.NumberKey, plain+pad("\x00")), bill.Key),
		vectorOf("the bill after a recovery whose fingerprint is 0x01 and 31 zero bytes", recovered, recoveredLabel, recovered.Key),
	}}, "", "  ")), '\n')
	const path = "testdata/vectors.json"
	if *update {
		must(0, os.WriteFile(path, text, 0o644))
	}
	if stored, _ := os.ReadFile(path); !bytes.Equal(stored, text) {
		t.Errorf("%s differs from what this code gives", path)
	}
}
