package receipt_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/receipt"
)

// flipEach flips each bit under v in turn, calls try, and flips it back.
func flipEach(v reflect.Value, path string, try func(path string)) {
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			flipEach(v.Elem(), path, try)
		}
	case reflect.Struct:
		for field, value := range v.Fields() {
			flipEach(value, path+"."+field.Name, try)
		}
	case reflect.Slice, reflect.Array:
		for i := range v.Len() {
			flipEach(v.Index(i), fmt.Sprintf("%s[%d]", path, i), try)
		}
	case reflect.String:
		text := []byte(v.String())
		flipEach(reflect.ValueOf(text), path, func(path string) {
			v.SetString(string(text))
			try(path)
		})
		v.SetString(string(text))
	case reflect.Bool:
		v.SetBool(!v.Bool())
		try(path)
		v.SetBool(!v.Bool())
	default:
		for bit := range v.Type().Bits() {
			v.SetUint(v.Uint() ^ 1<<bit)
			try(path)
			v.SetUint(v.Uint() ^ 1<<bit)
		}
	}
}

func TestEveryBitCounts(t *testing.T) {
	effort.Long(t)
	s := tell(1)
	id, trust := s.Genesis.ID(), must(s.receipt(0, s.last).Anchor().Verify(s.Genesis.ID()))
	r, flips := s.receipt(s.late, s.last), 0
	flipEach(reflect.ValueOf(r), "receipt", func(path string) {
		flips++
		_, alone := receipt.Verify(r, id)
		if _, known := trust.Verify(r); alone == nil || known == nil {
			t.Fatalf("with a bit of %s flipped: %v; and with its lineage known: %v", path, alone, known)
		}
	})
	if _, err := receipt.Verify(r, id); err != nil || flips < 10_000 {
		t.Fatalf("after %d flips: %v", flips, err)
	}
}

func TestProvedNamesWriterTimeAndSigners(t *testing.T) {
	s := tell(1)
	p := must(receipt.Verify(s.receipt(s.batch+1, s.joint), s.Genesis.ID()))
	signers := append(slices.Delete(slices.Clone(s.Genesis.FirstSet().Voters), 1, 2), s.links[0].Set.Voters[2])
	if p.Member != "bank1" || p.Time != start+entry.Time(s.batch) || p.Write.Ref != "ref-1" || !slices.Equal(p.Signers, signers) {
		t.Fatalf("proved %+v", p)
	}
}

func TestExtendLeavesTheOldTrustAlone(t *testing.T) {
	s := tell(1)
	first := must(s.receipt(0, s.early).Anchor().Verify(s.Genesis.ID()))
	second := must(first.Extend(s.links[:1]))
	if third := must(second.Extend(s.links)); third.CheckCertificate(s.last) != nil || must(third.Extend(s.links)) != third {
		t.Error("the whole lineage does not extend a part of it")
	}
	if !errors.Is(first.CheckCertificate(s.joint), receipt.ErrUnknownSet) || !errors.Is(second.CheckCertificate(s.last), receipt.ErrUnknownSet) {
		t.Error("a trust learned of a later set")
	}
	if _, err := first.Extend(s.links[1:]); !errors.Is(err, receipt.ErrLineage) {
		t.Errorf("skipping a link: %v", err)
	}
	wrapping := &entry.Certificate{Checkpoint: entry.Checkpoint{Set: math.MaxUint64, Joint: true}}
	if err := second.CheckCertificate(wrapping); !errors.Is(err, receipt.ErrUnknownSet) {
		t.Errorf("a set number that wraps around: %v", err)
	}
}

// Until the handover, nodes prove a transition with whichever joint certificate is their newest.
func TestOneTransitionMayHaveSeveralLinks(t *testing.T) {
	s := tell(1)
	later := s.fork(s.joint.Size)
	c := later.commit(0, true, "n1", "n2", "n3")
	later.links[0].Certificate, later.links[0].Path = c, later.receipt(later.links[0].Position, c).Path
	trust := must(s.receipt(0, s.joint).Anchor().Verify(s.Genesis.ID()))
	if _, err := trust.Verify(later.receipt(s.issue, c)); err != nil {
		t.Fatal(err)
	}
}

func TestSumdbOpensACertificate(t *testing.T) {
	s := tell(1)
	trust := must(s.receipt(0, s.last).Anchor().Verify(s.Genesis.ID()))
	var verifiers []note.Verifier
	for _, voter := range append(slices.Clone(trust.Sets()[0].Voters), trust.Sets()[1].Voters[2]) {
		verifiers = append(verifiers, must(note.NewVerifier(receipt.VerifierKey(voter))))
	}
	opened := must(note.Open(must(trust.Note(s.joint)), note.VerifierList(verifiers...)))
	want := fmt.Sprintf("tidewater/%v\n%d\n%v\nsets 0 1\n", trust.ID(), s.joint.Size, s.joint.Root)
	if opened.Text != want || len(opened.Sigs) != len(s.joint.Signers) {
		t.Fatalf("%d signatures on %q", len(opened.Sigs), opened.Text)
	}
}

func TestVerifierHoldsNoServerCode(t *testing.T) {
	const module = "tidewater.example/tidewater/"
	for dependency := range strings.FieldsSeq(string(must(exec.Command("go", "list", "-deps").Output()))) {
		if name, ours := strings.CutPrefix(dependency, module); ours && !slices.Contains([]string{"sig", "merkle", "entry", "receipt"}, name) {
			t.Errorf("receipt depends on %s", name)
		}
	}
}

// Whatever the bytes, nothing panics, and all that verifies is true of the ledger.
func FuzzFiles(f *testing.F) {
	s := tell(1)
	id, anchor := s.Genesis.ID(), s.receipt(0, s.last).Anchor()
	for _, c := range s.validScenarios() {
		f.Add(c.receipt)
	}
	f.Add(anchor.Marshal())
	f.Add(s.consistency(s.early.Size, s.last.Size).Marshal())
	f.Fuzz(func(t *testing.T, file []byte) {
		if r, err := receipt.Parse(file); err == nil {
			_, err := receipt.Verify(r, id)
			if _, anchored := receipt.VerifyAnchored(r, id, anchor, nil); (err == nil || anchored == nil) && !bytes.Equal(r.Entry, s.entries[r.Position]) {
				t.Fatalf("a false entry verifies at position %d", r.Position)
			}
		}
		if a, err := receipt.ParseAnchor(file); err == nil {
			if _, err := a.Verify(id); err == nil && a.Certificate.Root != s.fork(a.Certificate.Size).tree.Root() {
				t.Fatal("a false checkpoint verifies")
			}
		}
		if proof, err := receipt.ParseConsistency(file); err == nil && receipt.CheckConsistent(s.early.Checkpoint, s.last.Checkpoint, proof) == nil {
			if !slices.Equal(proof.Path, s.consistency(s.early.Size, s.last.Size).Path) {
				t.Fatal("a false proof verifies")
			}
		}
	})
}
