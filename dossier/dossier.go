// Package dossier reads and verifies the one file that travels with a bill of lading. It holds the document, its salt, the
// receipt of every event that has changed the bill since that document's issue, and perhaps a certification.
// docs/formats.md specifies it.
//
// Each of those events builds on the version that the one before it left, so none can be dropped from the middle. Only a
// certification shows that none was dropped from the end, and only a Freshness shows that the certification is not an old one.
package dossier

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sealing"
)

// Format is what a dossier's file calls itself.
const Format = "tidewater dossier v1"

// Limits on a dossier.
const (
	MaxFileSize = 128 << 20 // bytes, which leaves room for the largest document in base64
	MaxEvents   = 1000
)

// Dossier is a document with its evidence.
type Dossier struct {
	Format        string  `json:"format"`
	Salt          []byte  `json:"salt"`
	History       []Proof `json:"history"`
	Certification *Proof  `json:"certification,omitempty"`
	// Key opens a sealed bill, for good. FirstIssue has its label, if the history begins with a later issue.
	Key        []byte          `json:"key,omitempty"`
	FirstIssue *Proof          `json:"first_issue,omitempty"`
	Lineage    receipt.Lineage `json:"lineage"`
	Document   []byte          `json:"document"`
}

// Proof is a receipt without its lineage, which all those of a dossier share.
type Proof struct {
	Position    uint64             `json:"position"`
	Entry       []byte             `json:"entry"`
	Path        []merkle.Hash      `json:"path"`
	Certificate *entry.Certificate `json:"certificate"`
}

// ProofOf returns what a dossier holds of a receipt.
func ProofOf(r *receipt.Receipt) Proof { return Proof{r.Position, r.Entry, r.Path, r.Certificate} }

// Receipt returns one of the dossier's proofs as a whole receipt, with the document's salt.
func (d *Dossier) Receipt(p Proof) *receipt.Receipt {
	return &receipt.Receipt{Position: p.Position, Entry: p.Entry, Path: p.Path, Certificate: p.Certificate, Lineage: d.Lineage, Salt: d.Salt}
}

// Marshal returns the dossier's file, or an error if Parse would refuse that.
func (d *Dossier) Marshal() ([]byte, error) {
	file, err := json.MarshalIndent(d, "", "  ")
	if err != nil {
		return nil, err
	}
	file = append(file, '\n')
	_, err = Parse(file)
	return file, err
}

// Is tells whether a file calls itself a dossier, even if it has been cut short. No receipt holds those words.
func Is(file []byte) bool { return bytes.Contains(entry.FileText(file), []byte(`"`+Format+`"`)) }

// Parse reads a dossier's file. It verifies nothing.
func Parse(file []byte) (*Dossier, error) {
	d := new(Dossier)
	if err := receipt.DecodeFile(file, Format, MaxFileSize, d); err != nil {
		return nil, err
	}
	return d, d.checkForm()
}

func (d *Dossier) checkForm() error {
	if len(d.History) == 0 || len(d.History) > MaxEvents || len(d.Salt) != sha256.Size {
		return fmt.Errorf("%w: a dossier has 1 to %d events and a salt of %d bytes, and this has %d and %d", receipt.ErrMalformed, MaxEvents, sha256.Size, len(d.History), len(d.Salt))
	}
	if len(d.Key) != 0 && len(d.Key) != sealing.KeySize {
		return fmt.Errorf("%w: the key of a sealed bill has %d bytes, and this has %d", receipt.ErrMalformed, sealing.KeySize, len(d.Key))
	}
	return nil
}
