package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/trade"
)

// sendPremature draws "not now" answers, which the rest of the traffic hardly ever gets. One client
// sends a record's second version before its first, while another sends both in order. So a copy of
// the same write is saved just before or after the answer, on any node that leads by then.
func (l *Load) sendPremature(ctx context.Context) {
	clients := l.clients[l.members[0].Name]
	for round := 0; ctx.Err() == nil; round++ {
		key := fmt.Sprintf("%s/premature/%d", l.prefix, round)
		first, second := trade.PutRecord(key, 0, []byte("first"), false), trade.PutRecord(key, 1, []byte("second"), false)
		var both sync.WaitGroup
		both.Go(func() { l.Write(clients[0], second, record.Write{Contested: true}) })
		if l.Write(clients[1], first, record.Write{}).Result == record.Saved {
			l.Write(clients[1], second, record.Write{})
		}
		both.Wait()
		time.Sleep(50 * time.Millisecond)
	}
}
