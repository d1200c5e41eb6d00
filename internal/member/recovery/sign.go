package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/member/founding"
	"tidewater.example/tidewater/internal/member/recovery/pool"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// signedFile is where a profile keeps the last plan that it has signed.
const signedFile = "signed-plan.json"

// Signer is a member on its own machine.
type Signer struct {
	Profile   *client.Profile
	Genesis   *governance.Genesis
	Nodes     []string // the folders of its old nodes
	Destroyed []string // the names of its old nodes whose keys it declares destroyed
	Evidence  []string // its receipts, exports and the like
	Base      string   // the file of the base
	Now       entry.Time
}

// Review compares a plan with all that the member knows, and changes nothing. An error is a reason that cannot be overruled.
func (s *Signer) Review(ctx context.Context, p *Plan) (objections []Objection, err error) {
	if p.Ledger() != s.Genesis.ID() {
		return nil, fmt.Errorf("the plan: %w", receipt.ErrOtherLedger)
	}
	if len(p.Signers) == 0 {
		return nil, errEarlierRelease
	} else if s.Base == "" {
		return nil, errors.New("only the base can show that a plan keeps your history, so name that file with --base")
	}
	trust, err := installed.Trust(s.Profile.Dir, s.Genesis)
	if err != nil {
		return nil, err
	}
	kept, err := trustBefore(trust, func(o *entry.Order) bool { return !follows(p.before.Lineage, o) && !p.gives(o) })
	if err != nil {
		return nil, err
	}
	own, err := pool.OpenReplacing(ctx, s.Genesis, kept, trust, slices.Concat([]string{s.Profile.Dir}, s.Nodes, s.Evidence)...)
	if err != nil {
		return nil, err
	}
	defer own.Close()
	if signed, err := LastSigned(s.Profile.Dir); err != nil {
		return nil, err
	} else if signed != nil {
		own.Plans = append(own.Plans, signed.Plan)
	}
	lacked, err := p.lacksOfSession(s.Profile, trust)
	if err := cmp.Or(err, s.checkEarlierPlan(p), s.checkInstalled(p, trust), s.checkSets(p, append(trust.Sets(), setsIn(own)...))); err != nil {
		return nil, err
	}
	seen := []merkle.Prefix{client.StoredCheckpoint(s.Profile, trust), client.StoredCheckpoint(s.Profile, kept)}
	sides := own.Sides()
	base, err := p.hashFile(ctx, s.Base, own, sides, seen)
	if err != nil {
		return nil, err
	}
	objections = p.objections(func(end *pool.LogEnd) bool { // No order can be made before a named signer has faced its own disk's objection.
		return own.VouchesFor(end) || end.Owner != s.Profile.Name && slices.Contains(p.Signers, end.Owner)
	})
	for _, o := range objectionsTo(own.Sources, p.lossesIn(own, base), own.VouchesFor) {
		if !slices.Contains(objections, o) {
			objections = append(objections, o)
		}
	}
	objections = append(objections, p.unnamedForks(sides, base, trust.Orders()[len(kept.Orders()):])...)
	object := func(risk Risk, format string, args ...any) {
		objections = append(objections, Objection{Risk: risk, Reason: fmt.Sprintf(format, args...)})
	}
	if lacked = cmp.Or(lacked, lacksCheckpoint(base, s.Profile, seen)); lacked != "" {
		object(RiskLoss, "%s", lacked)
	}
	if at := governance.TimeAfter(&p.Plan); at > s.Now.Add(clockSlack) {
		object(RiskTime, "ledger time would go on from %v, and this machine's clock says %v; credits would expire early", at, s.Now)
	}
	// Any of the sets may have been the last in force, since the base may have missed a handover.
	if slices.ContainsFunc(p.Ends(), governance.BearsDishonestMember) && !governance.BearsDishonestMember(p.Set) {
		object(RiskUnprotected, "one dishonest member could fork the ledger afterwards, since the new voters are an odd number or one member owns two")
	}
	return objections, nil
}

// checkSets refuses a plan that passes over a node set which the member knows of. That set could still be at work.
func (s *Signer) checkSets(p *Plan, known []entry.NodeSet) error {
	for _, set := range known {
		if !p.accountsFor(set) {
			return fmt.Errorf("the plan is stale: you know of node set %d (%s), and it does not. Give the planner your receipts and the file network.json in %s, for a new plan",
				set.Number, strings.Join(governance.Names(set), ", "), s.Profile.Dir)
		}
	}
	return nil
}

// checkInstalled refuses a plan whose order could not take the place of the one in the profile. The nodes of an order that has
// been made may have run, so a plan must follow that order or end them, even if it would name the very same nodes.
func (s *Signer) checkInstalled(p *Plan, trust *receipt.Trust) error {
	o := trust.Order()
	if o == nil || trust.Fingerprint() == p.Fingerprint() || slices.ContainsFunc(p.Recovery.Ended, o.Set.Equal) {
		return nil
	}
	if follows(p.before.Lineage, o) {
		return nil
	}
	return fmt.Errorf("%s has installed the order with fingerprint %s, whose nodes (%s) may have run, and this plan neither follows it nor ends them. "+
		"Make new nodes, and have the planner name the plan of that order with 'tidewater recover plan --replaces'",
		s.Profile.Name, trust.Fingerprint(), strings.Join(governance.Names(o.Set), ", "))
}

// LastSigned returns the last plan that a profile has signed, or nil.
func LastSigned(profile string) (*Plan, error) {
	p, err := audit.ReadFile(filepath.Join(profile, signedFile), ParsePlan)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return p, err
}

// checkEarlierPlan refuses a rival of the last plan that the member has signed. Two orders with different nodes would be two ledgers.
func (s *Signer) checkEarlierPlan(p *Plan) error {
	earlier, err := LastSigned(s.Profile.Dir)
	if earlier == nil || slices.ContainsFunc(p.lineageSets(), earlier.Set.Equal) {
		return err
	}
	if slices.ContainsFunc(earlier.bindings(), func(set entry.NodeSet) bool { return !p.accountsFor(set) }) {
		return fmt.Errorf("%s has signed a rival plan, with fingerprint %s and other new nodes. Destroy your node of that one, and give the planner %s, "+
			"for 'tidewater recover plan --replaces'", s.Profile.Name, earlier.Fingerprint(), filepath.Join(s.Profile.Dir, signedFile))
	}
	return nil
}

// OldNodes returns the names of a member's voters that a plan ends.
func (p *Plan) OldNodes(member string) (nodes []string) {
	for _, set := range p.Ends() {
		for _, voter := range set.Voters {
			if voter.Owner == member && !slices.Contains(nodes, voter.Name) {
				nodes = append(nodes, voter.Name)
			}
		}
	}
	return nodes
}

// Sign ends the member's old nodes for good, and then signs. The caller has dealt with the result of Review. It may be repeated.
func (s *Signer) Sign(p *Plan) (*Signature, error) {
	if err := founding.CheckGovernanceKey(s.Profile); err != nil {
		return nil, err
	}
	name, key := s.Profile.Name, s.Profile.GovernanceKey
	if !slices.Contains(p.Electors, entry.Elector{Name: name, Key: key.Public()}) {
		return nil, fmt.Errorf("%s has no vote at the plan's base, or has another governance key there than the one in %s", name, s.Profile.Dir)
	}
	var old []*nodedir.Node
	declared := slices.Clone(s.Destroyed)
	for _, dir := range s.Nodes {
		n, err := nodedir.LoadIdentity(dir)
		if err == nil {
			err = s.checkOld(p, n)
		}
		if err != nil {
			return nil, err
		}
		lock, err := n.Lock()
		if err != nil {
			return nil, err
		}
		defer lock.Close()
		old, declared = append(old, n), append(declared, n.Settings.Name)
	}
	if err := s.checkDeclared(p, declared); err != nil {
		return nil, err
	}
	// A key that cannot sign must show before any node is ended. The signature is given out only afterwards.
	signature, err := key.TrySign(p.Message(p.Ledger()))
	if err != nil {
		return nil, err
	}
	if err := files.Replace(filepath.Join(s.Profile.Dir, signedFile), p.Marshal(), 0o644); err != nil {
		return nil, err
	}
	for _, n := range old {
		if err := n.End(); err != nil {
			return nil, fmt.Errorf("ending node %s: %w", n.Settings.Name, err)
		}
	}
	return &Signature{Fingerprint: p.Fingerprint(), Consent: entry.Consent{Member: name, Signature: signature}}, nil
}

// checkOld keeps a slip from erasing the key of any node but an old one of this member and this ledger.
func (s *Signer) checkOld(p *Plan, n *nodedir.Node) error {
	genesis, err := governance.ReadGenesis(filepath.Join(n.Dir, nodedir.GenesisFile))
	switch {
	case err == nil && genesis.ID() != p.Ledger():
		return fmt.Errorf("%s: %w", n.Dir, receipt.ErrOtherLedger)
	case n.Settings.Owner != s.Profile.Name:
		return fmt.Errorf("node %s belongs to %s, and not to %s", n.Settings.Name, n.Settings.Owner, s.Profile.Name)
	case p.Set.Has(n.Settings.Name):
		return fmt.Errorf("%s is a new node of this plan; --node names the old nodes, whose keys are to be erased", n.Settings.Name)
	}
	return nil
}

func (s *Signer) checkDeclared(p *Plan, declared []string) error {
	old := p.OldNodes(s.Profile.Name)
	for _, name := range s.Destroyed {
		if !slices.Contains(old, name) {
			return fmt.Errorf("the plan ends no voter %.40q of %s", name, s.Profile.Name)
		}
	}
	for _, name := range old {
		if !slices.Contains(declared, name) {
			return fmt.Errorf("your signature declares that node %s will never sign again. Name its folder with --node, so that its key is erased. "+
				"If every copy of its signing.key is destroyed already, say --destroyed %[1]s", name)
		}
	}
	return nil
}
