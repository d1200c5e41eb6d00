package sim

import (
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
)

// gateway is a member's client, which tells the time to the nodes that it reaches.
type gateway struct {
	member  string
	skew    time.Duration
	reaches []int // counted from 1; nil for every node
}

func (w *world) ownerOf(node string) string { return w.consortium.Node(node).Admission.Report.Owner }

// toldByGateways returns the clocks of those that reach a node.
func (w *world) toldByGateways(p *process) map[string]entry.Time {
	clocks := map[string]entry.Time{}
	for _, g := range w.gateways {
		if g.reaches == nil || slices.Contains(g.reaches, p.id+1) {
			clocks[g.member] = epoch.Add(w.now + g.skew)
		}
	}
	return clocks
}
