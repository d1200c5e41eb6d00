package peer

import (
	"context"
	"sync"
)

// AskSeeds learns the directory from whoever is at the seeds' addresses. Run does that by itself.
func (m *Mesh) AskSeeds(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, address := range m.Seeds {
		asking.Go(func() { m.askSeed(ctx, address) })
	}
}
