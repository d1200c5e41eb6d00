package recovery

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/member/recovery/pool"
	"tidewater.example/tidewater/receipt"
)

const planFormat = "tidewater recovery plan v1"

// Plan is an order that nobody has signed yet, with what its reader needs to judge it.
type Plan struct {
	entry.Plan
	Recovery *governance.Recovery // its Details, less the Signers
	Signers  []string             // those whose signatures make the order, in ascending order
	Fork     uint64               // if it gives up one side of a fork, how many entries both sides are known to share; otherwise 0
	before   receipt.Order        // the base's lineage, and the orders in that

	// The rest is the planner's word, and is not signed. apply works the first two out for itself.
	Classes   map[string]governance.Class // of the electors
	Threshold governance.Threshold
	Losses    []Loss         // of the pool
	Sources   []*pool.Source // how far each could be read
	From      uint64         // the size at which the file of the base starts from a state; 0 if it has the whole history
	Unproved  uint64         // how many entries end the base that no root entry follows, and no pooled receipt proves
}

type planFile struct {
	Format    string                      `json:"format"`
	Entry     []byte                      `json:"entry"` // the order with no signature
	Before    receipt.Order               `json:"before"`
	Classes   map[string]governance.Class `json:"classes"`
	Threshold governance.Threshold        `json:"threshold"`
	Signers   []string                    `json:"signers,omitempty"` // only for a reader of the file
	Losses    []Loss                      `json:"losses"`
	Sources   []*pool.Source              `json:"sources,omitempty"`
	From      uint64                      `json:"from,omitempty"`
	Unproved  uint64                      `json:"unproved,omitempty"`
}

// Marshal returns the plan's file.
func (p *Plan) Marshal() []byte {
	return governance.MarshalFile(planFile{planFormat, (&entry.Order{Plan: p.Plan}).Entry(), p.before, p.Classes, p.Threshold, p.Signers, p.Losses, p.Sources, p.From, p.Unproved})
}

// ParsePlan reads a plan's file.
func ParsePlan(text []byte) (*Plan, error) {
	var file planFile
	err := entry.UnmarshalStrict(entry.FileText(text), &file)
	if file.Format != planFormat && (file.Format != "" || err == nil) {
		return nil, fmt.Errorf("it is a %.40q, and not a recovery plan", file.Format)
	} else if err != nil {
		return nil, fmt.Errorf("it is no recovery plan, or a damaged one: %w", err)
	}
	if slices.Contains(file.Sources, nil) {
		return nil, errors.New("the plan is damaged: one of its sources is null")
	}
	o, err := entry.ParseOrder(file.Entry)
	if err != nil {
		return nil, err
	}
	p := &Plan{
		Plan: o.Plan, Fork: governance.ForkOf(&o.Plan), before: file.Before, Classes: file.Classes, Threshold: file.Threshold,
		Losses: file.Losses, Sources: file.Sources, From: file.From, Unproved: file.Unproved,
	}
	if p.Recovery, p.Signers, err = decodeDetails(o.Details); err != nil {
		return nil, err
	}
	if p.Lineage != entry.HashLinks(p.before.Lineage.Links) {
		return nil, errors.New("the plan has been altered: it shows other node sets than those that it would have you sign for")
	}
	if !bytes.Equal(p.Details, p.encodeDetails()) || !slices.Equal(p.Signers, slices.Compact(slices.Sorted(slices.Values(p.Signers)))) {
		return nil, errors.New("the plan has been altered: its list of signers is malformed")
	}
	return p, nil
}

// Ledger returns the id of the ledger that the plan is for.
func (p *Plan) Ledger() entry.ID { return p.before.Lineage.ID() }

// Fingerprint returns, in hex, what names the plan and its order.
func (p *Plan) Fingerprint() string {
	fingerprint := p.Plan.Fingerprint(p.Ledger())
	return hex.EncodeToString(fingerprint[:])
}

func (p *Plan) lineageSets() []entry.NodeSet {
	sets := []entry.NodeSet{p.before.Lineage.First}
	for _, link := range p.before.Lineage.Links {
		sets = append(sets, link.Set)
	}
	return sets
}

// Ends returns the node sets that the plan ends, the base's own first. The signers must own a majority of each.
func (p *Plan) Ends() []entry.NodeSet {
	sets := p.lineageSets()
	return append(sets[len(sets)-1:], p.Recovery.Ended...)
}

// accountsFor tells whether a set cannot commit beside the plan's own: because the base has had it in force, because the
// signers answer for it by name, or because it is the plan's own. It goes only by what is signed.
func (p *Plan) accountsFor(set entry.NodeSet) bool {
	own := len(set.Voters) == len(p.Recovery.Nodes) && !slices.ContainsFunc(p.Recovery.Nodes, func(a governance.Admission) bool {
		voter, _ := set.Voter(a.Report.Node)
		return voter.Key != a.Report.Key
	})
	return own || slices.ContainsFunc(slices.Concat(p.lineageSets(), p.Recovery.Ended), set.Equal)
}

// bindings returns the sets that a plan which replaces this one must account for.
func (p *Plan) bindings() []entry.NodeSet { return append(slices.Clone(p.Recovery.Ended), p.Set) }
