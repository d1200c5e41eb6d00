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
