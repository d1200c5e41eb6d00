package main

import (
	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/door"
	"tidewater.example/tidewater/receipt"
)

// learnFromProfile adds what the profile has verified since the genesis or its recovery order: the changes of nodes, and its newest
// checkpoint. Only verify does that, since the other commands must also read the other side of a fork.
func (a *app) learnFromProfile(t *trusted) (newest entry.Checkpoint, err error) {
	if !t.hasProfile {
		return newest, nil
	}
	type known struct {
		trust  *receipt.Trust
		newest entry.Checkpoint
	}
	profile, trust := &client.Profile{Dir: a.as}, t.trust
	k, err := door.Read(a.profileDisk(), func() (known, error) {
		seen := client.StoredCheckpoint(profile, trust)
		return known{client.StoredTrust(profile, trust), entry.Checkpoint{Size: seen.Size, Root: seen.Root}}, nil
	})
	if err != nil {
		return newest, err
	}
	t.trust = k.trust
	return k.newest, nil
}

// joinsProfile tells whether a receipt can be compared with the profile's newest checkpoint. A receipt from before a recovery is
// judged by the order.
func (v *verification) joinsProfile(p *receipt.Proved) bool {
	size := p.Checkpoint.Size
	return p.EndedBy == nil && (size == v.newest.Size || v.proof != nil && v.proof.Old == size && v.proof.New == v.newest.Size)
}
