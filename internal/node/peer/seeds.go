package peer

import (
	"context"
	"slices"
	"sync"

	"tidewater.example/tidewater/governance"
)

// seedsDue tells whether Run is to ask the seeds at a tick. A listed node that is out of reach may have been replaced,
// and those that are in reach may know no more of that than this one.
func (m *Mesh) seedsDue(ticks int) bool {
	const seldom = 25 * silentTicks
	if ticks%silentTicks != 0 {
		return false
	}
	linked := m.Linked()
	var voters, absent int
	for _, node := range m.Register.Directory().Nodes {
		if node.Role != governance.Voter {
			continue
		}
		if voters++; node.Name != m.Report.Node && !slices.Contains(linked, node.Name) {
			absent++
		}
	}
	return len(linked) == 0 || 2*absent >= voters || absent > 0 && ticks%seldom == 0
}

// AskSeeds learns the directory from whoever is at the seeds' addresses. Run does that by itself.
func (m *Mesh) AskSeeds(ctx context.Context) { m.askAt(ctx, m.Seeds) }

// AskEveryone is AskSeeds for a mesh that does not run. It asks the listed nodes too.
func (m *Mesh) AskEveryone(ctx context.Context) {
	addresses := slices.Clone(m.Seeds)
	for _, node := range m.Register.Directory().Nodes {
		if node.Name != m.Report.Node && !m.Register.Retired(node.Name) {
			addresses = append(addresses, m.address(node.Name))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	m.askAt(ctx, addresses)
}

func (m *Mesh) askAt(ctx context.Context, addresses []string) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, address := range addresses {
		asking.Go(func() { m.askSeed(ctx, address) })
	}
}
