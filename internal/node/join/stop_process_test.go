package join_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/internal/node/pack/packtest"
)

// The stop follows the commit at once, so the certificate is still waiting for a sync.
func TestOneStopPacksAllThatIsCommitted(t *testing.T) {
	c := startCluster(t, 3)
	for range 3 {
		c.write(100)
		c.stopStored(c.Nodes()...)
		lastBundle := slices.Max(c.saved) >> pack.Standard.BundleHeight << pack.Standard.BundleHeight
		for _, name := range c.Nodes() {
			if end := packtest.PackedUntil(c.DataDir(name), 0); end < lastBundle {
				t.Fatalf("the packs of %s end at %d, and not at %d", name, end, lastBundle)
			}
		}
		c.must(c.Up(c.context()))
	}
}
