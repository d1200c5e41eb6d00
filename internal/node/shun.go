package node

import (
	"context"
	"time"

	"tidewater.example/tidewater/internal/node/nodedir"
)

const shunPoll = 500 * time.Millisecond

// followShuns keeps the shunned nodes in line with node.json until ctx ends. A leader that censors must be cut off
// without restarts, since restarting a majority at once would stop writes.
func (n *node) followShuns(ctx context.Context) {
	ticker := time.NewTicker(shunPoll)
	defer ticker.Stop()
	for unreadable := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		settings, err := nodedir.ReadSettings(n.home.Dir)
		if err == nil {
			n.shun(settings.Shun)
		} else if !unreadable {
			n.Log.Warn("the settings cannot be read, so the shunned nodes stay as they are", "reason", err)
		}
		unreadable = err != nil
	}
}

func (n *node) shun(names []string) {
	if n.shunned.Set(names) {
		n.Log.Warn("the operator has changed which nodes this one shuns", "shunned", names)
	}
}
