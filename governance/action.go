package governance

import (
	"cmp"
	"slices"

	"tidewater.example/tidewater/rules"
)

// Action is what a proposal does. It may have several parts, which pass or fail together: so a member
// can leave along with its nodes, or along with the change of rules that its leaving calls for.
type Action struct {
	Platforms PlatformChange `json:"platforms,omitzero"`
	Code      CodeChange     `json:"code,omitzero"`
	Members   MemberChange   `json:"members,omitzero"`
	Auditors  AuditorChange  `json:"auditors,omitzero"`
	Rules     Rules          `json:"rules,omitempty"` // replaces the rules of the kinds that it lists
	Nodes     NodeChange     `json:"nodes,omitzero"`
	Lost      []Span         `json:"lost,omitempty"` // history whose loss the members accept
	// ResetTime takes ledger time back to the voters' clocks, if it has leapt past them.
	ResetTime bool `json:"reset_time,omitempty"`
}

// IsZero tells whether the change does nothing.
func (c PlatformChange) IsZero() bool { return len(c.Accept)+len(c.Drop) == 0 }

// IsZero tells whether the change does nothing.
func (c CodeChange) IsZero() bool { return len(c.Accept)+len(c.Drop) == 0 && c.ApplyVersion == 0 }

// IsZero tells whether the change does nothing.
func (c MemberChange) IsZero() bool {
	return len(c.Admit)+len(c.Remove)+len(c.Rekey)+len(c.Succeed) == 0
}

// IsZero tells whether the change does nothing.
func (c AuditorChange) IsZero() bool { return len(c.Admit)+len(c.Remove) == 0 }

// IsZero tells whether the change does nothing.
func (c NodeChange) IsZero() bool {
	return len(c.Add)+len(c.Observe)+len(c.Promote)+len(c.Retire) == 0
}

// part is one kind of change, ready to be made to a draft.
type part struct {
	kinds []Kind
	empty bool
	make  func(draft *Roster) error
}

// parts puts nodes after the others, so that a node may rest on an owner, platform or code admitted beside it.
func (a Action) parts() []part {
	return []part{
		{[]Kind{KindPlatform}, a.Platforms.IsZero(), func(d *Roster) error { return d.changePlatforms(a.Platforms) }},
		{[]Kind{KindCode}, a.Code.IsZero(), func(d *Roster) error { return d.changeCodes(a.Code) }},
		{[]Kind{KindMember}, a.Members.IsZero(), func(d *Roster) error { return d.changeMembers(a.Members) }},
		{[]Kind{KindAuditor}, a.Auditors.IsZero(), func(d *Roster) error { return d.changeAuditors(a.Auditors) }},
		{[]Kind{KindRules}, len(a.Rules) == 0, func(d *Roster) error { return d.changeRules(a.Rules) }},
		{[]Kind{KindNodes}, a.Nodes.IsZero(), func(d *Roster) error { return d.changeNodes(a.Nodes) }},
		{[]Kind{KindRules, KindNodes}, len(a.Lost) == 0, func(d *Roster) error { return d.acceptLoss(a.Lost) }},
		{[]Kind{KindRules, KindNodes}, !a.ResetTime, (*Roster).resetTime},
	}
}

// Kinds returns the kinds of the action's parts. It must satisfy their rules, and maybe others: see Needs.
func (a Action) Kinds() (kinds []Kind) {
	for _, p := range a.parts() {
		for _, kind := range p.kinds {
			if !p.empty && !slices.Contains(kinds, kind) {
				kinds = append(kinds, kind)
			}
		}
	}
	return kinds
}

// Preview returns the roster that the action would give if it passed now, or a *rules.Denial that
// says why it cannot.
func (r *Roster) Preview(a Action) (*Roster, error) {
	d, err := r.amend(a, r.decidingVersion(a))
	if err == nil { // Under an earlier version the leader holds a vote to this.
		err = r.checkKeepsProtection(a.Nodes, d)
	}
	if err != nil {
		return nil, err
	}
	return d.seal(), nil
}

// PreviewProposal is Preview of an action that is yet to be proposed, on a ledger of a size. It also checks what
// only a new proposal is held to. proved holds the cards whose proofs are on the ledger already.
func (r *Roster) PreviewProposal(a Action, size uint64, proved ...Card) (*Roster, error) {
	after, err := r.Preview(a)
	if err = cmp.Or(err, checkPast(a.Lost, size), r.CheckNeeds(a)); err != nil {
		return nil, err
	}
	for _, card := range a.Cards() {
		if err := card.CheckProof(); err != nil && (card.HasProof() || r.Has(ProvedCards) && !slices.Contains(proved, card)) {
			return nil, err
		}
	}
	return after, nil
}

// amend returns a draft with the action done, under a version of apply. It is the only way in which a
// vote changes the roster. A rejected proposal's row names the first check that failed, so their order
// is part of the rules.
func (r *Roster) amend(a Action, version int) (*Roster, error) {
	if len(a.Kinds()) == 0 {
		return nil, rules.Refuse("malformed", "the proposal does nothing")
	}
	d := r.draft()
	if err := cmp.Or(r.checkVersion(a), d.change(a)); err != nil {
		return nil, err
	}
	if err := cmp.Or(r.checkConsent(a), d.checkContinuity(r), d.check(), r.checkProtection(a.Nodes, d, version)); err != nil {
		return nil, err
	}
	// A drop lapses open proposals too, since their voters counted on the nodes that it shuts out.
	// So does a reset of time, or it would open those again on which votes have been refused as too late.
	if !a.Members.IsZero() || len(a.Rules) > 0 || a.ResetTime || SafeSteps.In(version) && d.ShutsOutMoreThan(r) {
		d.Epoch++
	}
	if SafeSteps.In(version) {
		return d, r.CheckStep(d)
	}
	return d, nil
}

func (r *Roster) change(a Action) error {
	for _, p := range a.parts() {
		if p.empty {
			continue
		}
		if err := p.make(r); err != nil {
			return err
		}
	}
	return nil
}

// check holds what no vote can override. It looks at the result alone, whichever action led there.
func (r *Roster) check() error {
	for _, check := range []func() error{r.checkRunnable, r.checkRules, r.checkNodes} {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}
