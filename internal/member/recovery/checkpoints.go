package recovery

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// An order lists its base's checkpoints from the last certified one on, and a verifier takes any other of those sizes for void.
// History that has come back from an export has no certificates, so there may be more checkpoints than an entry has room for.

// shorten takes one out of at least three checkpoints, given the size up to which they are committed.
//
// The oldest go first, and a mark stands for them, which makes no receipt void. That is safe only for committed ones: beside a
// deposed leader's entries, void receipts would pass. Of a tail the newest goes, which is the least likely to have a receipt.
func shorten(checkpoints []merkle.Prefix, committed uint64) []merkle.Prefix {
	if size := checkpoints[2].Size; size <= committed {
		return slices.Replace(checkpoints, 1, 3, merkle.Prefix{Size: size})
	}
	return checkpoints[:len(checkpoints)-1]
}

// bytesIfAllSign returns the length of a plan's largest order.
func bytesIfAllSign(p entry.Plan) int {
	o := entry.Order{Plan: p}
	for _, e := range p.Electors {
		o.Consents = append(o.Consents, entry.Consent{Member: e.Name})
	}
	return len(o.Entry())
}

// fit makes sure that the order is one entry even if every member signs.
func (p *Plan) fit(committed uint64) error {
	for size := bytesIfAllSign(p.Plan); size > entry.MaxSize; size = bytesIfAllSign(p.Plan) {
		if len(p.Base.Checkpoints) < 3 {
			return fmt.Errorf("the order would have %d bytes, and the limit is %d: recover with fewer nodes, and add the rest by vote", size, entry.MaxSize)
		}
		p.Base.Checkpoints = shorten(p.Base.Checkpoints, committed)
	}
	return nil
}

// checkListed refuses a plan that leaves out checkpoints without need, or lists one that the tree of its base lacks.
func checkListed(p entry.Plan, base *watchedTree) error {
	listed := p.Base.Listed()
	if i := slices.IndexFunc(listed, func(c merkle.Prefix) bool { return !base.holds(c) }); i >= 0 {
		return fmt.Errorf("it lists a checkpoint of size %d that its base lacks", listed[i].Size)
	}
	longer := p
	longer.Base.Checkpoints = append(slices.Clone(p.Base.Checkpoints), merkle.Prefix{Size: p.Base.Size})
	if p.Base.Unlisted() > 0 && len(longer.Base.Checkpoints) <= entry.MaxBaseCheckpoints && bytesIfAllSign(longer) <= entry.MaxSize {
		return errors.New("it leaves out checkpoints of its base, though it has room for more")
	}
	return nil
}
