package peer

import (
	"context"
	"slices"
	"sync"
)

// AskSeeds learns the directory from whoever is at the seeds' addresses. Run does that by itself.
func (m *Mesh) AskSeeds(ctx context.Context) { m.askAt(ctx, m.Seeds) }

// AskEveryone is AskSeeds for a mesh that does not run. It asks the listed nodes too, whatever their release.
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
