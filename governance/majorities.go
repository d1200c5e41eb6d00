package governance

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
)

// MaxRosterSize bounds the roster, in bytes, up to which nodes are admitted. It lists every node that there has been, and is
// read in one reply of at most 4 MiB. The rest is left for members' keys.
const MaxRosterSize = 3 << 20

// Release is what a node runs, by its own word. The ledger does not record it, so no rule of apply may read it.
type Release struct {
	Code     string
	Platform sig.PublicKey
	Supports int // the highest version of apply that it can run
}

// Admits tells whether a node that runs a release can take part under this roster.
func (r *Roster) Admits(release Release) bool {
	return r.Accepts(release.Code, release.Platform) && release.Supports >= r.ApplyVersion
}

// CheckMajorities returns why the ledger might stop if a vote made this roster into after, or nil. signer returns what
// a voter runs, or false unless that is known and the voter could sign now.
//
// The leader judges each deciding vote by it, and a client each yes. It is no part of apply.
func (r *Roster) CheckMajorities(after *Roster, signer func(node string) (Release, bool)) error {
	if len(after.Nodes) > len(r.Nodes) {
		if size := len(after.Encode()); size > MaxRosterSize {
			return rules.NotNow(RuleWouldHalt, "with the %d nodes that it has ever had, the roster would have %d bytes, and members could soon not read it to vote; "+
				"no node is admitted past %d", len(after.Nodes), size, MaxRosterSize)
		}
	}
	limitsNodes := after.ShutsOutMoreThan(r) || after.ApplyVersion > r.ApplyVersion
	goesOn := func(v entry.Voter) bool {
		release, signs := signer(v.Name)
		return signs && after.Admits(release)
	}
	// The present sets count even if the vote retires their nodes, since all else that it does takes effect at once.
	for _, set := range []*entry.NodeSet{&r.Current, r.Next} {
		if set == nil {
			continue
		}
		if left := count(set.Voters, goesOn); limitsNodes && left < set.Majority() {
			return rules.NotNow(RuleWouldHalt, "it would stop the ledger for all that is known, as only %d of the %d voters are seen to be up and caught up on a code version "+
				"and platform key that would do, and it takes %d; move or start the nodes first", left, len(set.Voters), set.Majority())
		}
		if owned := after.ownedByLeavers(*set); owned > Survives(*set) && owned > r.ownedByLeavers(*set) {
			return rules.NotNow(RuleWouldHalt, "members that have left would own %d of the %d voters, and so could stop the ledger; "+
				"remove one member at a time, and let its nodes retire before the next", owned, len(set.Voters))
		}
	}
	return nil
}

func (r *Roster) ownedByLeavers(set entry.NodeSet) int {
	return count(set.Voters, func(v entry.Voter) bool { return r.member(v.Owner).Left })
}
