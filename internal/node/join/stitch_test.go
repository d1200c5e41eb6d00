package join

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/bubble"
)

// mendedMeanwhile is a source that comes up once a download has begun. It learns of that from the node's log.
type mendedMeanwhile struct {
	*hosts
	downloads atomic.Int32
}

func (p *mendedMeanwhile) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "fetching a snapshot") {
		p.downloads.Add(1)
	}
	return len(line), nil
}

func (p *mendedMeanwhile) Sources() ([]string, string) {
	if p.downloads.Load() == 0 {
		return nil, ""
	}
	return p.hosts.Sources()
}

// A node that is mended first opens its new state, and nobody has asked it to pin that one.
func TestASourceThatIsMendedMeanwhileServesTheSameSnapshot(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		mended, damaged := grown(t, vfs.NewMem(), 10), grown(t, vfs.NewMem(), 10)
		peers := &mendedMeanwhile{hosts: newHosts(t, map[string]*host{"mended": mended})}
		damaged.spoilPage(3)
		damaged.mendFrom(peers)
		damaged.Log = slog.New(slog.NewTextHandler(peers, nil))
		ctx, cancel := context.WithTimeout(t.Context(), 100*retryPause*maxRefusedPasses)
		defer cancel()
		if err := damaged.Fetch(ctx, damaged.folder); err != nil || peers.downloads.Load() != 1 {
			t.Fatalf("it began %d downloads, and ended with %v", peers.downloads.Load(), err)
		}
	})
}
