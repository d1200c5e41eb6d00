package governance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
)

// Recovery is the Details of an entry.Plan.
type Recovery struct {
	Nodes []Admission `json:"nodes"`           // the new voters; the order accepts their platform keys
	Codes []Code      `json:"codes,omitempty"` // the releases that they run, where the base does not accept those
	// Ended has the node sets that may have come into force after the base's own: by a vote in the base, by a vote that
	// is lost, or by an earlier plan. The signers answer for these as for the base's.
	Ended []entry.NodeSet `json:"ended,omitempty"`
	// Certificate is that of the base's first checkpoint, unless that is the genesis or an earlier order.
	Certificate *entry.Certificate `json:"certificate,omitempty"`
	// LedgerTime is where ledger time goes on, if fast clocks have left dates in the base that force the plan's own time past that.
	LedgerTime entry.Time `json:"ledger_time,omitempty"`
}

// TimeAfter returns the ledger time that a plan sets. No entry that follows its order is dated earlier.
func TimeAfter(p *entry.Plan) entry.Time {
	if r, err := DecodeRecovery(p.Details); err == nil && r.LedgerTime != 0 {
		return r.LedgerTime
	}
	return p.Time
}

// ForkLabel begins the name of a voter in one of a recovery's ended sets, if the members give up one side of a fork. The number
// of entries that both sides are known to share follows. No node can have such a name, and old versions of apply refuse a new field.
const ForkLabel = "fork: "

// ForkOf returns that number, or 0 if the plan names no fork.
func ForkOf(p *entry.Plan) uint64 {
	r, err := DecodeRecovery(p.Details)
	if err != nil || len(r.Ended) == 0 {
		return 0
	}
	for _, voter := range r.Ended[len(r.Ended)-1].Voters {
		if number, is := strings.CutPrefix(voter.Name, ForkLabel); is {
			shared, _ := strconv.ParseUint(number, 10, 64)
			return max(shared, 1)
		}
	}
	return 0
}

// Encode returns a plan's Details.
func (r *Recovery) Encode() []byte { return entry.MarshalCanonical(r) }

// DecodeRecovery decodes a plan's Details.
func DecodeRecovery(details []byte) (*Recovery, error) {
	r := new(Recovery)
	if err := decode(details, r, "recovery"); err != nil {
		return nil, err
	}
	return r, nil
}

// PlanRecovery returns the plan that makes a recovery on a base with this roster and these links, or says why none can.
func (r *Roster) PlanRecovery(base entry.Base, links []entry.Link, at entry.Time, recovery *Recovery) (*entry.Plan, error) {
	plan, _, err := r.planRecovery(base, links, at, recovery)
	return plan, err
}

func (r *Roster) planRecovery(base entry.Base, links []entry.Link, at entry.Time, recovery *Recovery) (*entry.Plan, *Roster, error) {
	for _, set := range r.VotedSets() { // so that each signer is shown all the nodes that it answers for
		if !slices.ContainsFunc(recovery.Ended, set.Equal) {
			return nil, nil, fmt.Errorf("it does not list node set %d, for which the members have voted", set.Number)
		}
	}
	d := r.draft()
	d.ApplyVersion, d.Epoch = max(r.ApplyVersion, RecoveryOrders.Version()), r.Epoch+1 // Void votes may have closed any open proposal.
	d.Codes = slices.DeleteFunc(d.Codes, func(c Code) bool { return c.Apply < d.ApplyVersion })
	d.Platforms, d.Nodes = recovery.platformsAfter(r.Platforms), retireAll(r.Nodes)
	d.Current, d.ChangedAt = entry.NodeSet{Number: r.Current.Number + 1}, base.Size
	d.Next, d.NextProposals, d.Target, d.TargetProposals = nil, nil, nil, nil
	if err := d.changeCodes(CodeChange{Accept: recovery.Codes}); err != nil {
		return nil, nil, err
	}
	for _, a := range recovery.Nodes {
		if err := cmp.Or(recovery.checkNew(a), d.admitSignedNode(a)); err != nil {
			return nil, nil, err
		}
		d.Current.Voters = append(d.Current.Voters, entry.Voter{Name: a.Report.Node, Owner: a.Report.Owner, Key: a.Report.Key})
	}
	sortVoters(d.Current.Voters)
	d.assignRoles()
	return &entry.Plan{
		Base: base, Lineage: entry.HashLinks(links), Time: at, Set: d.Current, Needs: r.Threshold(Kinds...).Yes, Details: recovery.Encode(),
		Electors: collect(r.Electorate(), func(m Member) entry.Elector { return entry.Elector{Name: m.Name, Key: m.GovernanceKey().Public} }),
	}, d, d.check()
}

// checkNew refuses a node that the signers would declare destroyed.
func (r *Recovery) checkNew(a Admission) error {
	for _, set := range r.Ended {
		if slices.ContainsFunc(set.Voters, func(v entry.Voter) bool { return v.Key == a.Report.Key || v.Name == a.Report.Node }) {
			return rules.Refuse("key-taken", "node %s belongs to a set that the recovery ends; make a new node, with a new name", a.Report.Node)
		}
	}
	return nil
}

func (r *Recovery) platformsAfter(before []sig.PublicKey) []sig.PublicKey {
	after := slices.Clone(before)
	for _, a := range r.Nodes {
		if !slices.Contains(after, a.Report.Platform) {
			after = append(after, a.Report.Platform)
		}
	}
	return after
}

func retireAll(nodes []Peer) []Peer {
	return collect(nodes, func(n Peer) Peer {
		n.Role = Retired
		return n
	})
}

// Directory returns who the nodes are after the recovery, for a node or a client that has installed the order and has
// no certificate of the new set yet. before is any directory from before the order, and only adds retired nodes.
func (r *Recovery) Directory(before *Directory) *Directory {
	d := &Directory{Nodes: retireAll(before.Nodes), Platforms: r.platformsAfter(nil)}
	for _, a := range r.Nodes {
		report := a.Report
		d.Nodes = append(d.Nodes, Peer{Name: report.Node, Owner: report.Owner, Address: a.Address, Key: report.Key, TLSKey: report.TLSKey, Role: Voter})
		if code := (Code{Version: report.Code, Apply: RecoveryOrders.Version()}); !slices.Contains(d.Codes, code) {
			d.Codes = append(d.Codes, code)
		}
	}
	return d
}

// VotedSets returns the sets for which the members have voted, and that have yet to take over.
func (r *Roster) VotedSets() (sets []entry.NodeSet) {
	for _, set := range []*entry.NodeSet{r.Next, r.Target} {
		if set != nil {
			sets = append(sets, *set)
		}
	}
	return sets
}

// SetsEndedBy returns every node set that could commit on the old history: this roster's own, those
// that a leader could move to without another vote, and those that the recovery lists. The members that have signed must own
// a majority of each. Then none can commit again, unless one of those members has declared falsely.
func (r *Roster) SetsEndedBy(recovery *Recovery, signed func(member string) bool) []entry.NodeSet {
	handedOver := *r
	handedOver.Current, handedOver.Next = r.begun(), nil
	ofAnother := func(joiner string) bool { return !signed(r.node(joiner).Owner) } // the worst choice that a leader has
	return slices.Concat([]entry.NodeSet{r.Current}, handedOver.NextSets(ofAnother), recovery.Ended)
}

// Recover applies an order entry. The caller has checked its base, its certificate, and its signatures against SetsEndedBy.
func Recover(tx rules.Txn, r *Roster, o *entry.Order, recovery *Recovery) (*Roster, error) {
	links, err := r.Links(func(key []byte) ([]byte, error) { return tx.Get(key), nil })
	if err != nil {
		return nil, err
	}
	plan, d, err := r.planRecovery(o.Base, links, o.Time, recovery)
	if err != nil {
		return nil, err
	}
	if plan.Fingerprint(r.Ledger) != o.Fingerprint(r.Ledger) {
		return nil, errors.New("it names other members, keys, rules or node sets than the ledger has at its base")
	}
	signers := slices.DeleteFunc(r.Electorate(), func(m Member) bool { return !o.SignedBy(m.Name) })
	if needs := r.Threshold(Kinds...); !needs.MetBy(signers) {
		return nil, fmt.Errorf("its signers must meet the rule for every kind of proposal, which takes %v", needs)
	}
	for _, id := range slices.Concat(r.NextProposals, r.TargetProposals) {
		p := loadProposal(tx, id) // Its other parts are in force, and have been since StateAt.
		p.end(tx, Applied, p.StateAt, "except for its change of voters, which a recovery order overtook")
	}
	tx.Put(LinkKey(d.Current.Number), entry.MarshalCanonical(plan.Link(r.Ledger)))
	return d.store(tx), nil
}
