package join

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/bubble"
)

// Between them the two have every row, but neither can show that no row lies between the two pages.
func TestStatesDamagedInAdjoiningPages(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		a, b := grown(t, vfs.NewMem(), 10), grown(t, vfs.NewMem(), 10)
		a.spoilPage(3)
		b.spoilPage(4)
		b.mendFrom(&network{})
		a.mendFrom(newHosts(t, map[string]*host{"b": b}))
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		must(t, a.Fetch(ctx, a.folder))
	})
}
