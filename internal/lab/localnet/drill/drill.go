// Package drill plays a recovery from a lost majority on a local network, with its members' keys.
package drill

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/names"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/internal/member/recovery/pool"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/receipt"
)

// Recovered is what came of Recover.
type Recovered struct {
	Plan       *recovery.Plan
	Order      string // its file
	Trust      *receipt.Trust
	Objections []recovery.Objection // that the members have overruled
}

// Recover plays every step of a recovery on a stopped network, as separate organisations would take them. It pools
// the nodes' folders, the profiles and any further sources. Each voter's owner gets a new node, and every member that has its
// governance key signs, whatever the base is known to lack. It starts nothing.
func Recover(ctx context.Context, local *localnet.Network, sources ...string) (*Recovered, error) {
	return RecoverGivingUp(ctx, local, sources, nil)
}

// RecoverGivingUp is Recover for members who give up, by name, some sources that may hold more than could be read.
func RecoverGivingUp(ctx context.Context, local *localnet.Network, sources, givenUp []string) (*Recovered, error) {
	n := network{local}
	if running := slices.DeleteFunc(n.Nodes(), func(name string) bool { return !n.Running(name) }); len(running) > 0 {
		return nil, fmt.Errorf("a recovery needs every node stopped, and these are running: %s. Run 'tidewater down --dir %s' first", strings.Join(running, ", "), n.Dir)
	}
	dir, before := n.newFolder(), n.Nodes()
	plan, err := n.planRecovery(ctx, dir, sources)
	done := &Recovered{Plan: plan, Order: filepath.Join(dir, "order.json")}
	var signers []*recovery.Signer
	if err == nil {
		signers, err = n.review(ctx, done, filepath.Join(dir, recovery.BaseFile))
	}
	if err := cmp.Or(err, recovery.CheckGivenUp(done.Objections, givenUp)); err != nil {
		n.dropPlan(dir, before)
		return nil, err
	}
	signatures, err := signAll(signers, plan)
	if err != nil {
		return nil, err
	}
	order, err := recovery.MakeOrder(plan, signatures)
	if err != nil {
		return nil, err
	}
	if done.Trust, err = order.Verify(n.Genesis.ID(), plan.Fingerprint()); err != nil {
		return nil, err
	}
	in := recovery.Installation{Genesis: n.Genesis, Order: order, Trust: done.Trust, Profiles: n.Profiles(), Base: filepath.Join(dir, recovery.BaseFile), Scratch: dir}
	for _, voter := range plan.Set.Voters {
		in.Nodes = append(in.Nodes, n.NodeDir(voter.Name))
	}
	if err := files.Replace(done.Order, order.Marshal(), 0o644); err != nil {
		return nil, err
	}
	if _, err := in.Run(ctx); err != nil || plan.From == 0 {
		return done, err
	}
	return done, n.handOnPacks(plan.Set.Voters[0].Name)
}

// handOnPacks gives a new node every pack that the old ones have. The other new nodes fill their history in from it.
func (n network) handOnPacks(heir string) error {
	archive := func(node string) string { return filepath.Join(n.DataDir(node), "ledger", "archive") }
	for _, node := range n.Nodes() {
		all, _ := os.ReadDir(archive(node)) // Its data may be gone.
		for _, file := range all {
			if _, isPack := pack.ParseName(file.Name()); isPack && node != heir {
				if err := vfs.Copy(vfs.Default, filepath.Join(archive(node), file.Name()), filepath.Join(archive(heir), file.Name())); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

type network struct{ *localnet.Network }

func (n network) newFolder() string {
	for number := 1; ; number++ {
		dir := filepath.Join(n.Dir, fmt.Sprint("recovery-", number))
		if _, err := os.Lstat(dir); err != nil {
			return dir
		}
	}
}

func (n network) planRecovery(ctx context.Context, dir string, sources []string) (*recovery.Plan, error) {
	trust, err := n.Trust()
	if err != nil {
		return nil, err
	}
	inputs := recovery.Inputs{Genesis: n.Genesis, Trust: trust, Now: entry.TimeOf(time.Now())}
	for _, node := range n.survivors() {
		if its, err := installed.Trust(node.Dir, n.Genesis); err == nil && its.Fingerprint() == trust.Fingerprint() {
			sources = append(sources, node.Dir)
		}
	}
	for _, profile := range n.Profiles() { // A recovery may have been cut short.
		if earlier, _ := recovery.LastSigned(profile); earlier != nil && earlier.Fingerprint() != trust.Fingerprint() {
			inputs.Earlier = append(inputs.Earlier, earlier)
		}
	}
	if inputs.Pool, err = pool.Open(ctx, n.Genesis, trust, append(sources, n.Profiles()...)...); err != nil {
		return nil, err
	}
	defer inputs.Pool.Close()
	inputs.Nodes, inputs.Signers = n.replaceVoters, n.signers
	return inputs.Save(ctx, dir)
}

// dropPlan removes a plan that nobody has signed, and the nodes that were made for it.
func (n network) dropPlan(dir string, before []string) {
	_ = os.RemoveAll(dir)
	for _, name := range n.Nodes() {
		if !slices.Contains(before, name) {
			_ = os.RemoveAll(n.NodeDir(name))
		}
	}
}

// survivors returns the nodes whose folders still say who they are.
func (n network) survivors() (nodes []*nodedir.Node) {
	for _, name := range n.Nodes() {
		if node, err := nodedir.LoadIdentity(n.NodeDir(name)); err == nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// replaceVoters makes a new node for each voter that the members last voted for.
func (n network) replaceVoters(roster *governance.Roster) (nodes []governance.Admission, err error) {
	taken, last := n.Nodes(), 0
	for _, node := range roster.Nodes {
		taken = append(taken, node.Name)
	}
	for _, name := range taken {
		number, _ := strconv.Atoi(strings.TrimPrefix(name, "n"))
		last = max(last, number)
	}
	old := slices.SortedFunc(slices.Values(roster.Intended().Voters), func(a, b entry.Voter) int { return names.Compare(a.Name, b.Name) })
	for i, voter := range old {
		node, err := n.AddNode(names.Node(last+i), voter.Owner, "")
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

// governing returns an elector's profile, or nil if the network lacks its governance key.
func (n network) governing(elector entry.Elector) *client.Profile {
	profile, err := client.LoadGoverningProfile(n.Profile(elector.Name))
	if err != nil || profile.GovernanceKey == nil || profile.GovernanceKey.Public() != elector.Key {
		return nil
	}
	return profile
}

func (n network) signers(roster *governance.Roster) (members []string) {
	for _, m := range roster.Electorate() {
		if n.governing(entry.Elector{Name: m.Name, Key: m.GovernanceKey().Public}) != nil {
			members = append(members, m.Name)
		}
	}
	return members
}

// review has every member review the plan before any signs, since signing erases keys.
func (n network) review(ctx context.Context, done *Recovered, base string) (signers []*recovery.Signer, err error) {
	for _, elector := range done.Plan.Electors {
		profile := n.governing(elector)
		if profile == nil {
			continue
		}
		s := &recovery.Signer{Profile: profile, Genesis: n.Genesis, Base: base, Destroyed: done.Plan.OldNodes(elector.Name), Now: entry.TimeOf(time.Now())}
		for _, node := range n.survivors() {
			if name := node.Settings.Name; node.Settings.Owner == elector.Name && !done.Plan.Set.Has(name) && !node.Ended() {
				s.Nodes, s.Destroyed = append(s.Nodes, node.Dir), slices.DeleteFunc(s.Destroyed, func(other string) bool { return other == name })
			}
		}
		objections, err := s.Review(ctx, done.Plan)
		if err != nil {
			return nil, err
		}
		for _, objection := range objections {
			if !slices.Contains(done.Objections, objection) {
				done.Objections = append(done.Objections, objection)
			}
		}
		signers = append(signers, s)
	}
	return signers, nil
}

func signAll(signers []*recovery.Signer, plan *recovery.Plan) (signatures []*recovery.Signature, err error) {
	for _, s := range signers {
		signature, err := s.Sign(plan)
		if err != nil {
			return nil, err
		}
		signatures = append(signatures, signature)
	}
	return signatures, nil
}
