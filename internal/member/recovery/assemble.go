package recovery

import (
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/receipt"
)

// Signature is the file that a member sends once it has signed a plan.
type Signature struct {
	Fingerprint string `json:"fingerprint"`
	entry.Consent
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
