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

// MakeOrder returns the one order of a plan. It takes the signatures of the signers that the plan names, and passes over the rest.
func MakeOrder(p *Plan, signatures []*Signature) (*receipt.Order, error) {
	if len(p.Signers) == 0 {
		return nil, errEarlierRelease
	}
	named := slices.DeleteFunc(slices.Clone(signatures), func(s *Signature) bool { return !slices.Contains(p.Signers, s.Member) })
	missing := slices.DeleteFunc(slices.Clone(p.Signers), func(member string) bool {
		return slices.ContainsFunc(named, func(s *Signature) bool { return s.Member == member })
	})
	if len(missing) > 0 {
		return nil, fmt.Errorf("%w: the plan also needs the signature of %s. If that cannot be had, plan again with the same new nodes, and name others with --signer",
			receipt.ErrTooFewSigners, strings.Join(missing, ", "))
	}
	return Assemble(p, named)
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
	if err := p.checkThreshold(o.Signers()); err != nil {
		return nil, err
	}
	order := &receipt.Order{Entries: append(slices.Clone(p.before.Entries), o.Entry()), Lineage: p.before.Lineage}
	order.Lineage.Links = append(slices.Clone(order.Lineage.Links), p.Link(p.Ledger()))
	_, err := order.Verify(p.Ledger(), p.Fingerprint())
	return order, err
}

func (p *Plan) checkThreshold(names []string) error {
	var signers []governance.Member
	for _, name := range names {
		signers = append(signers, governance.Member{Name: name, Class: p.Classes[name]})
	}
	if !p.Threshold.MetBy(signers) {
		return fmt.Errorf("%w: the order takes %v", receipt.ErrTooFewSigners, p.Threshold)
	}
	return nil
}
