package outbox

import (
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

func TestAFenceCoversItsStrayAndNotTheBacklogBesideIt(t *testing.T) {
	const outage = 12 * time.Second
	began := entry.Time(1_000_000)
	stray := &Write{Body: []byte("stray"), until: protocol.PlainExpiry(began.Add(protocol.RequestLifetime))}
	var s fences
	s.note(stray)
	now := began.Add(outage)
	wanted := now.Add(protocol.RequestLifetime * 2 / 3)
	fence, plain := s.expiry([]*Write{{Body: stray.Body}}, wanted, now), s.expiry([]*Write{{Body: []byte("other")}}, wanted, now)
	if !protocol.IsFence(fence) || fence < stray.until || fence >= plain {
		t.Errorf("the fence expires at %d, its stray at %d, and the backlog at %d", fence, stray.until, plain)
	}
}
