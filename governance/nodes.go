package governance

import (
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
)

// Limits on nodes.
const (
	MinVoters = 3
	MaxNodes  = 3 * entry.MaxVoters // not retired
)

// NodeChange changes the intended set, so it builds on earlier votes that are not yet carried out.
type NodeChange struct {
	Add     []Admission `json:"add,omitempty"`     // new nodes that become voters
	Observe []Admission `json:"observe,omitempty"` // new nodes that stay observers
	// Promote names observers that become voters, and voters that an earlier vote would have retired
	// in a change that has not begun.
	Promote []string `json:"promote,omitempty"`
	Retire  []string `json:"retire,omitempty"`
	// Unprotected allows the change to leave a set that bears a dishonest member for one that does not.
	Unprotected bool `json:"unprotected,omitempty"`
}

// Survives returns how many of a set's nodes may fail while it still commits.
func Survives(set entry.NodeSet) int { return len(set.Voters) - set.Majority() }

// Names returns the names of a set's voters.
func Names(set entry.NodeSet) []string {
	return collect(set.Voters, func(v entry.Voter) string { return v.Name })
}

// joining returns the nodes that the change puts in the target.
func (c NodeChange) joining() []string {
	return append(collect(c.Add, func(a Admission) string { return a.Report.Node }), c.Promote...)
}

func (r *Roster) changeNodes(change NodeChange) error {
	for _, a := range slices.Concat(change.Add, change.Observe) {
		if err := r.admitSignedNode(a); err != nil {
			return err
		}
	}
	joining := change.joining()
	target := entry.NodeSet{Number: r.begun().Number + 1, Voters: slices.Clone(r.Intended().Voters)}
	for _, name := range joining {
		n, err := r.staying(name)
		if err != nil {
			return err
		}
		if target.Has(name) {
			return rules.NotNow("no-change", "node %s is already a voter, or voted to become one", name)
		}
		target.Voters = append(target.Voters, entry.Voter{Name: n.Name, Owner: n.Owner, Key: n.Key})
	}
	for _, name := range change.Retire {
		if slices.Contains(joining, name) {
			return rules.Refuse("malformed", "the proposal both adds and retires node %s", name)
		}
		n, err := r.staying(name)
		switch {
		case err != nil:
			return err
		case n.Role != Voter:
			n.Role = Retired // no quorum has ever counted it, so it needs no transition
		case !target.Has(name):
			return rules.NotNow("no-change", "an earlier vote already retires node %s", name)
		}
		target.Voters = slices.DeleteFunc(target.Voters, func(v entry.Voter) bool { return v.Name == name })
	}
	sortVoters(target.Voters)
	r.Target = &target
	if slices.Equal(target.Voters, r.begun().Voters) {
		r.Target = nil
	}
	r.assignRoles()
	return nil
}

// admitSignedNode is admitNode for any node but a founder, which needs its owner's signature.
func (r *Roster) admitSignedNode(a Admission) error {
	if err := r.admitNode(a); err != nil {
		return err
	}
	owner := r.member(a.Report.Owner)
	if !sig.Verify(owner.GovernanceKey().Public, a.message(r.Ledger), a.Signature) {
		return rules.NotNow("owner-signature", "node %s is not signed for this ledger by the governance key of its owner, %s", a.Report.Node, owner.Name)
	}
	return nil
}

// admitNode lists a new node as an observer.
func (r *Roster) admitNode(a Admission) error {
	report := a.Report
	if err := report.check(r.Platforms, r.Codes); err != nil {
		return err
	}
	if err := checkName(report.Node); err != nil {
		return err
	}
	if err := CheckAddress(a.Address); err != nil {
		return err
	}
	if n := r.node(report.Node); n != nil {
		return rules.Refuse("name-taken", "there is already a node %s (%s), and names are never used again", n.Name, n.Role)
	}
	if _, err := r.present(report.Owner); err != nil {
		return err
	}
	if report.Key == report.TLSKey {
		return rules.Refuse("bad-key", "node %s must not use its signing key for TLS", report.Node)
	}
	for _, key := range []sig.PublicKey{report.Key, report.TLSKey} {
		if err := r.claimKey(key, "a key of node "+report.Node); err != nil {
			return err
		}
	}
	r.Nodes = append(r.Nodes, Peer{Name: report.Node, Owner: report.Owner, Address: a.Address, Key: report.Key, TLSKey: report.TLSKey, Role: Observer})
	return nil
}

func (r *Roster) node(name string) *Peer {
	if i := slices.IndexFunc(r.Nodes, func(n Peer) bool { return n.Name == name }); i >= 0 {
		return &r.Nodes[i]
	}
	return nil
}

// staying returns a node that has not left and is not leaving. A leaving node will erase its key, so
// a later set that named it would have a voter that can never sign.
func (r *Roster) staying(name string) (*Peer, error) {
	n := r.node(name)
	switch {
	case n == nil:
		return nil, rules.NotNow("unknown-node", "there is no node %.40q", name)
	case n.Role == Retired:
		return nil, rules.Refuse("node-retired", "node %s is retired for good", name)
	case n.Role == Voter && !r.begun().Has(name):
		return nil, rules.Refuse("node-retired", "node %s is leaving, in a change that has begun", name)
	}
	return n, nil
}

// assignRoles brings the directory in line with the node sets.
func (r *Roster) assignRoles() {
	for i := range r.Nodes {
		switch n := &r.Nodes[i]; {
		case r.Current.Has(n.Name) || r.begun().Has(n.Name):
			n.Role = Voter
		case r.Intended().Has(n.Name):
			n.Role = Joiner
		case n.Role == Voter:
			n.Role = Retired
		}
	}
}

// checkSet refuses a set that is too small or too large, or that one member controls.
func (r *Roster) checkSet(set entry.NodeSet) error {
	if size := len(set.Voters); size < MinVoters || size > entry.MaxVoters {
		return rules.NotNow("set-size", "the node set would have %d voters; it needs %d to %d", size, MinVoters, entry.MaxVoters)
	}
	for _, m := range r.Members {
		// Whoever could make a majority could also break one, so one test covers both.
		if owned := count(set.Voters, func(v entry.Voter) bool { return v.Owner == m.Name }); owned > Survives(set) {
			return rules.NotNow("one-member-controls", "%s would own %d of %d voters, enough to make or break a majority alone; the most is %d",
				m.Name, owned, len(set.Voters), Survives(set))
		}
	}
	return nil
}

// checkNodes refuses an unfit intended set, and nodes that would outstay their owners.
func (r *Roster) checkNodes() error {
	set := r.Intended()
	if err := r.checkSet(set); err != nil {
		return err
	}
	for _, n := range r.Nodes {
		if (set.Has(n.Name) || n.Role == Observer) && r.member(n.Owner).Left {
			return rules.NotNow("member-owns-nodes", "%s would not be a member, but would still own node %s; retire the node, in this proposal or before it", n.Owner, n.Name)
		}
	}
	if live := count(r.Nodes, func(n Peer) bool { return n.Role != Retired }); live > MaxNodes {
		return rules.NotNow("set-size", "there would be %d nodes; the limit is %d", live, MaxNodes)
	}
	return nil
}

func setAddress(tx rules.Txn, c rules.Context, r *Roster, name, address string) (*Roster, error) {
	if err := CheckAddress(address); err != nil {
		return nil, err
	}
	d := r.draft()
	n := d.node(name)
	switch {
	case n == nil:
		return nil, rules.NotNow("unknown-node", "there is no node %.40q", name)
	case n.Owner != c.Member:
		return nil, rules.Refuse("not-owner", "node %s belongs to %s, which alone may change its address", name, n.Owner)
	case n.Role == Retired:
		return nil, rules.Refuse("node-retired", "node %s is retired for good", name)
	}
	n.Address = address
	return d.store(tx), nil
}

func sortVoters(voters []entry.Voter) {
	slices.SortFunc(voters, func(a, b entry.Voter) int { return strings.Compare(a.Name, b.Name) })
}
