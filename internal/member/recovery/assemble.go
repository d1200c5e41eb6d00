package recovery

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/receipt"
)

// Signature is the file that a member sends once it has signed a plan.
type Signature struct {
	Fingerprint string `json:"fingerprint"`
	entry.Consent
}

// AssembleOnce is Assemble, and keeps the order in a folder. If that has an order of the plan already, it returns that one.
// Orders with different signers have one fingerprint, but are different entries, so their nodes could not work together.
func AssembleOnce(dir string, p *Plan, signatures []*Signature) (*receipt.Order, error) {
	order, err := Assemble(p, signatures)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, fmt.Sprintf("order-%.16s.made", p.Fingerprint()))
	made, err := audit.ReadFile(path, receipt.ParseOrder)
	if errors.Is(err, fs.ErrNotExist) {
		return order, files.Replace(path, order.Marshal(), 0o644)
	} else if err == nil {
		_, err = made.Verify(p.Ledger(), p.Fingerprint())
	}
	if err != nil {
		return nil, fmt.Errorf("an order of this plan was made before, and its copy is damaged. Use the one that you have sent out or, if you have sent none, delete %s: %w", path, err)
	}
	return made, nil
}

// Assemble joins a plan and enough of its signatures into the order.
func Assemble(p *Plan, signatures []*Signature) (*receipt.Order, error) {
	o := &entry.Order{Plan: p.Plan}
	for _, s := range signatures {
		if s.Fingerprint != p.Fingerprint() {
			return nil, fmt.Errorf("%.40q has signed another plan, with fingerprint %.64q", s.Member, s.Fingerprint)
		} else if !slices.Contains(o.Consents, s.Consent) {
			o.Consents = append(o.Consents, s.Consent)
		}
	}
	slices.SortFunc(o.Consents, func(a, b entry.Consent) int { return strings.Compare(a.Member, b.Member) })
	if err := receipt.CheckConsents(p.Ledger(), o, p.Ends()...); err != nil {
		return nil, err
	}
	var signers []governance.Member
	for _, name := range o.Signers() {
		signers = append(signers, governance.Member{Name: name, Class: p.Classes[name]})
	}
	if !p.Threshold.MetBy(signers) {
		return nil, fmt.Errorf("%w: the order takes %v", receipt.ErrTooFewSigners, p.Threshold)
	}
	order := &receipt.Order{Entries: append(slices.Clone(p.before.Entries), o.Entry()), Lineage: p.before.Lineage}
	order.Lineage.Links = append(slices.Clone(order.Lineage.Links), p.Link(p.Ledger()))
	_, err := order.Verify(p.Ledger(), p.Fingerprint())
	return order, err
}
