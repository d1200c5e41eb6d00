package join

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/lab/known"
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
		known.Bug(t, "nodes-join-no-adjoining-pages", func() error {
			err := a.Fetch(ctx, a.folder)
			if errors.Is(err, context.DeadlineExceeded) {
				return known.Symptom("the node does not mend its state: %w", err)
			}
			return err
		})
	})
}
