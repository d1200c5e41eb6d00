package recovery

import (
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/member/recovery/pool"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// This file holds what a profile or a node has kept of an earlier era against a recovery.

// lacksOfSession says why the base may lack something that a profile's session has seen under a trust. It returns "" if it has it all.
func (p *Plan) lacksOfSession(profile *client.Profile, trust *receipt.Trust) (string, error) {
	var orders []*entry.Order
	for _, e := range p.before.Entries {
		o, err := entry.ParseOrder(e)
		if err != nil {
			return "", err
		}
		orders = append(orders, o)
	}
	told, err := client.JudgeSession(profile, trust, append(orders, &entry.Order{Plan: p.Plan}))
	if err != nil || !told.PastBase {
		return "", err
	}
	seen, err := client.StoredSession(profile, trust)
	switch {
	case seen > p.Base.Size:
		return fmt.Sprintf("the session in %s has seen %d entries, and the base has only %d", profile.Dir, seen, p.Base.Size), err
	case told.InDoubt:
		return fmt.Sprintf("the session in %s has seen entries that the base is not shown to hold: only its first %d are certified", profile.Dir, p.Base.Certified()), err
	}
	return fmt.Sprintf("the session in %s has seen entries of a recovered ledger that this plan replaces", profile.Dir), err
}

// checkUnused refuses a node that has followed the ledger without the order. The lineage names neither observers nor
// the voters of a void vote, so only its disk shows that such a node is an old one.
func (in *Installation) checkUnused(ctx context.Context, n *nodedir.Node) error {
	if !ledger.HoldsLog(vfs.Default, datadir.Config{FS: vfs.Default, Dir: n.DataDir}.LedgerDir()) {
		return nil
	}
	advice := fmt.Sprintf("keep it as evidence, and make a new node. If the recovered ledger does not list this one, you can instead move %s aside and install again", n.DataDir)
	disk, err := pool.Open(ctx, in.Genesis, in.Trust, n.DataDir)
	if err != nil {
		return fmt.Errorf("node %s may hold history from before the recovery (%w): %s", n.Settings.Name, err, advice)
	}
	defer disk.Close()
	if source := disk.Sources[0]; source.Read != pool.ReadWhole {
		return fmt.Errorf("node %s may hold history from before the recovery (%v): %s", n.Settings.Name, source, advice)
	}
	if slices.ContainsFunc(disk.Logs, func(log *pool.Log) bool { return log.Last.Size > 1 }) {
		return fmt.Errorf("node %s holds history from before the recovery, which may be void: %s", n.Settings.Name, advice)
	}
	return nil
}

// lacksCheckpoint says so if the base is not shown to have the roots that a profile has verified. Sizes alone show no fork.
func lacksCheckpoint(base *watchedTree, profile *client.Profile, checkpoints []merkle.Prefix) string {
	for _, seen := range checkpoints {
		switch {
		case seen.Size == 0 || seen.Size > base.Size() || base.holds(seen):
		case base.cannotTell(seen.Size):
			return Loss{Source: "the session in " + profile.Dir, Size: seen.Size, Unsure: true}.String()
		default:
			return fmt.Sprintf("the session in %s has seen other entries up to size %d than the base has", profile.Dir, seen.Size)
		}
	}
	return ""
}

// lossesOfPlans returns what the base lacks of the bases of earlier plans that it does not follow.
func (p *Plan) lossesOfPlans(plans []entry.Plan, base *watchedTree) (losses []Loss) {
	for _, earlier := range plans {
		loss := Loss{Source: fmt.Sprintf("the file 'base' of the recovery of %v, which this plan replaces,", earlier.Time), Size: earlier.Base.Size}
		switch edge, err := merkle.NewEdge(earlier.Base.Size, earlier.Base.Edge); {
		case follows(p.before.Lineage, &entry.Order{Plan: earlier}), err == nil && base.holds(merkle.Prefix{Size: edge.Size(), Root: edge.Root()}):
			continue
		case !base.holds(earlier.Base.Checkpoints[0]):
			loss.Size, loss.Saved = earlier.Base.Certified(), true
		}
		if loss.Unsure = base.cannotTell(loss.Size); !slices.Contains(losses, loss) {
			losses = append(losses, loss)
		}
	}
	return losses
}

// follows tells whether a lineage goes through an order.
func follows(lineage receipt.Lineage, o *entry.Order) bool {
	return slices.ContainsFunc(lineage.Links, func(link entry.Link) bool {
		return link.Fingerprint != nil && *link.Fingerprint == o.Fingerprint(lineage.ID())
	})
}

// trustBefore cuts a trust back to before the first order that is being replaced. What that order made void then counts again.
func trustBefore(trust *receipt.Trust, replaced func(*entry.Order) bool) (*receipt.Trust, error) {
	i := slices.IndexFunc(trust.Orders(), replaced)
	if i < 0 {
		return trust, nil
	}
	lineage := trust.Lineage()
	lineage.Links = lineage.Links[:trust.Orders()[i].Set.Number-1]
	return receipt.NewTrust(trust.ID(), lineage)
}

// OpenPool sets Pool. It first takes the orders of the Earlier plans out of Trust.
func (d *Inputs) OpenPool(ctx context.Context, paths ...string) (err error) {
	d.Trust, err = trustBefore(d.Trust, func(o *entry.Order) bool {
		return slices.ContainsFunc(d.Earlier, func(p *Plan) bool { return p.gives(o) })
	})
	if err != nil {
		return err
	}
	var replaced []entry.Plan
	for _, earlier := range d.Earlier {
		replaced = append(replaced, earlier.Plan)
	}
	d.Pool, err = pool.OpenGivingUp(ctx, d.Genesis, d.Trust, replaced, paths...)
	return err
}

func (p *Plan) gives(o *entry.Order) bool {
	return p.Plan.Fingerprint(p.Ledger()) == o.Fingerprint(p.Ledger())
}
