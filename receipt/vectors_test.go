package receipt_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

var update = flag.Bool("update", false, "write testdata again")

// index is testdata/vectors.json, which docs/formats.md describes.
type index struct {
	Genesis string   `json:"genesis"`
	Ledger  entry.ID `json:"ledger"`
	Vectors []vector `json:"vectors"`
}

type vector struct {
	Name        string `json:"name"`
	Receipt     string `json:"receipt"`
	Anchor      string `json:"anchor,omitempty"`
	Proof       string `json:"proof,omitempty"`
	Document    string `json:"document,omitempty"`
	Order       string `json:"order,omitempty"`
	Fingerprint string `json:"fingerprint,omitempty"`
	Valid       bool   `json:"valid"`
	Reason      string `json:"reason,omitempty"`
	Proved      facts  `json:"proved,omitzero"`
}

type facts struct {
	Position uint64     `json:"position"`
	Kind     string     `json:"kind"`
	Time     entry.Time `json:"time,omitempty"`
	Clock    entry.Time `json:"clock,omitempty"`
	Member   string     `json:"member,omitempty"`
	Op       entry.Op   `json:"op,omitempty"`
	Document string     `json:"document,omitempty"`
	Ref      string     `json:"ref,omitempty"`
	Version  uint64     `json:"version,omitempty"`
	Holder   string     `json:"holder,omitempty"`
}

var errDocument = errors.New("the document does not match")

var reasons = map[string]error{
	"malformed": receipt.ErrMalformed, "other-ledger": receipt.ErrOtherLedger, "lineage": receipt.ErrLineage,
	"unknown-set": receipt.ErrUnknownSet, "out-of-range": receipt.ErrOutOfRange, "signer": receipt.ErrSigner,
	"too-few-signers": receipt.ErrTooFewSigners, "signature": receipt.ErrSignature, "path": merkle.ErrProof,
	"needs-proof": receipt.ErrNeedsProof, "needs-anchor": receipt.ErrNeedsAnchor, "needs-receipt": receipt.ErrNeedsReceipt,
	"needs-order": receipt.ErrNeedsOrder, "fingerprint": receipt.ErrFingerprint, "void": receipt.ErrVoid,
	"fork": receipt.ErrFork, "document": errDocument, "not-compared": document.ErrNotCompared,
}

// inputs is the content of a case's files. Those that are not given are nil.
type inputs struct {
	Receipt  []byte `json:"receipt"`
	Anchor   []byte `json:"anchor"`
	Proof    []byte `json:"proof"`
	Document []byte `json:"document"`

	Order       []byte `json:"order"`
	Fingerprint string `json:"fingerprint"`
}

func (v vector) run(id entry.ID) (facts, error) {
	read := func(name string) []byte {
		if name == "" {
			return nil
		}
		return must(os.ReadFile(filepath.Join("testdata", name)))
	}
	p, err := inputs{read(v.Receipt), read(v.Anchor), read(v.Proof), read(v.Document), read(v.Order), v.Fingerprint}.verify(id)
	if err != nil {
		return facts{}, err
	}
	return factsOf(p), nil
}

func parseIfGiven[T any](file []byte, parse func([]byte) (*T, error)) (*T, error) {
	if file == nil {
		return nil, nil
	}
	return parse(file)
}

func (in inputs) verify(id entry.ID) (*receipt.Proved, error) {
	r, receiptErr := receipt.Parse(in.Receipt)
	anchor, anchorErr := parseIfGiven(in.Anchor, receipt.ParseAnchor)
	proof, proofErr := parseIfGiven(in.Proof, receipt.ParseConsistency)
	order, orderErr := parseIfGiven(in.Order, receipt.ParseOrder)
	if err := errors.Join(receiptErr, anchorErr, proofErr, orderErr); err != nil {
		return nil, err
	}
	p, err := receipt.Verify(r, id)
	if order != nil {
		p, err = verifyUnder(order, in.Fingerprint, id, r, anchor, proof)
	} else if anchor != nil {
		p, err = receipt.VerifyAnchored(r, id, anchor, proof)
	}
	if err != nil || in.Document == nil {
		return p, err
	}
	d, err := document.Parse(in.Document)
	if err == nil {
		err = d.Verify(p.Write, r.Salt)
	}
	if err != nil && !errors.Is(err, document.ErrNotCompared) {
		err = fmt.Errorf("%w: %w", errDocument, err)
	}
	if err != nil {
		return nil, err
	}
	return p, nil
}

func factsOf(p *receipt.Proved) facts {
	w := p.Write
	f := facts{Position: p.Position, Kind: p.Kind.String(), Time: p.Time, Clock: p.Clock, Member: p.Member, Op: w.Op, Document: w.Document, Ref: w.Ref, Version: w.Version}
	if event, err := trade.ParseEvent(w); err == nil {
		f.Holder = event.Holder.String()
	}
	return f
}

func writeVectors(t *testing.T) {
	s, names := tell(1), map[string]string{}
	if err := errors.Join(os.RemoveAll("testdata/cases"), os.MkdirAll("testdata/cases", 0o755)); err != nil {
		t.Fatal(err)
	}
	// write stores each content once, under the first name that it is given.
	write := func(name string, content []byte) string {
		if names[string(content)] == "" {
			names[string(content)] = name
			if err := os.WriteFile(filepath.Join("testdata", name), content, 0o644); err != nil {
				t.Fatal(err)
			}
		}
		return names[string(content)]
	}
	all := index{Genesis: write("genesis.json", s.Genesis.Marshal()), Ledger: s.Genesis.ID()}
	for _, c := range slices.Concat(s.validScenarios(), s.documentScenarios(), s.damagedScenarios(), s.forgedScenarios(), s.recoveryScenarios(), s.extrasScenarios()) {
		stem := "cases/" + c.name
		v := vector{Name: c.name, Receipt: write(stem+".json", c.receipt), Valid: c.reason == "", Reason: c.reason}
		if c.anchor != nil {
			v.Anchor = write(stem+".anchor.json", c.anchor.Marshal())
		}
		if c.proof != nil {
			v.Proof = write(stem+".proof.json", c.proof.Marshal())
		}
		if c.document != "" {
			v.Document = write(stem+".txt", []byte(c.document))
		}
		if c.order != nil {
			v.Order, v.Fingerprint = write(stem+".order.json", c.order.Marshal()), cmp.Or(c.fingerprint, fingerprintOf(c.order))
		}
		v.Proved, _ = v.run(all.Ledger)
		all.Vectors = append(all.Vectors, v)
	}
	write("vectors.json", governance.MarshalFile(all))
}

// The vectors are stored, so that a change of format fails here even if it is made on both sides.
func TestVectors(t *testing.T) {
	if *update {
		writeVectors(t)
	}
	var all index
	if err := json.Unmarshal(must(os.ReadFile("testdata/vectors.json")), &all); err != nil || len(all.Vectors) == 0 {
		t.Fatalf("no vectors: %v", err)
	}
	if id := must(governance.ReadGenesis(filepath.Join("testdata", all.Genesis))).ID(); id != all.Ledger {
		t.Fatalf("the genesis gives the id %v", id)
	}
	for _, v := range all.Vectors {
		t.Run(v.Name, func(t *testing.T) {
			got, err := v.run(all.Ledger)
			if v.Valid != (err == nil) || !errors.Is(err, reasons[v.Reason]) || got != v.Proved {
				t.Fatalf("got %+v, %v; want %+v, %q", got, err, v.Proved, v.Reason)
			}
			t.Log(err)
		})
	}
}
