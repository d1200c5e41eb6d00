package placement

import (
	"fmt"
	"slices"
	"time"
)

// ClearGain is the least difference between two round trips that counts.
const ClearGain = 15 * time.Millisecond

// A move for the sake of distance must save at least ClearGain and a quarter of the round trip, for
// steadyPings measurements in a row. Noise never does, so the lead settles.
const steadyPings, youngPings = 5, 20

func (f *Facts) worthMoving() time.Duration { return max(ClearGain, f.Reach/4) }

// fartherThanAnother moves the lead to a voter that has long been better placed. On a crowded path a queue
// passes for distance, and would go where the lead goes.
func fartherThanAnother(f *Facts, m *Memory) Decision {
	if !f.mayImprove(m) {
		return Decision{}
	}
	switch nearer := those(f.betterHeirs(m), f.betterPlaced); {
	case len(nearer) == 0 || f.InTransition || f.crowded():
		m.nearest = ""
	case !slices.Contains(names(nearer), m.nearest):
		m.nearest, m.nearestSince = nearer[0].Name, f.Now
	case f.since(m.nearestSince) >= steadyPings*f.Ping:
		v, ms := nearer[0], time.Millisecond
		why := fmt.Sprintf("%s reaches a majority in %v and all voters in %v, and this node in %v and %v",
			v.Name, v.Reach.Round(ms), v.Span.Round(ms), f.Reach.Round(ms), f.Span.Round(ms))
		return f.pass(Pass{Cause: ToImprove, Why: why, suits: only(v.Name)})
	}
	return Decision{}
}

// betterPlaced tells whether a voter is clearly nearer to a majority, or as near and clearly nearer to the farthest
// voter, beside which every write waits for a round trip to the leader. The latter only corrects a recent
// election, so that turns go round, and jitter gets few tries.
func (f *Facts) betterPlaced(v *Voter) bool {
	if v.Reach > 0 && v.Reach+f.worthMoving() <= f.Reach {
		return true
	}
	byChance := !f.Inherited && f.since(f.BeganAt) < youngPings*f.Ping
	elsewhere := v.Far && v.RoundTrip > f.Reach/2 // jitter alone can make a neighbour seem far
	return byChance && f.FarMajority && elsewhere && f.asNear(v) && v.Span > 0 && v.Span+ClearGain <= f.Span
}

// asNear tells whether a voter is about as near to a majority as the leader. The margin is half of what makes the lead
// move for distance, so noise does not send it back.
func (f *Facts) asNear(v *Voter) bool { return v.Reach > 0 && v.Reach <= f.Reach+f.worthMoving()/2 }
