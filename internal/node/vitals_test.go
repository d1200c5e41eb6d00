package node

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/protocol"
)

func TestTheCommitWaitIsThatOfTheOldestEntry(t *testing.T) {
	v := firstVitals(nil, time.Unix(0, 0))
	for second, step := range []struct{ size, commit, wait uint64 }{
		{10, 10, 0}, {20, 15, 0}, {30, 25, 0}, // busy, and keeping up
		{40, 26, 1}, {50, 27, 2}, {50, 27, 3}, // commit moves, but too slowly
		{50, 30, 3}, {35, 30, 0}, {35, 35, 0}, // a new leader drops the tail
	} {
		v = v.next(consensus.Health{Size: step.size, Commit: step.commit}, time.Unix(int64(second), 0))
		if got := v.commitWait(); got != time.Duration(step.wait)*time.Second {
			t.Errorf("at second %d the wait is %v, not %d s", second, got, step.wait)
		}
	}
}

func TestACauseIsLoggedOnceEvenIfItFlickers(t *testing.T) {
	var text bytes.Buffer
	log := causeLog{log: slog.New(slog.NewTextHandler(&text, nil)), seen: map[protocol.CauseCode]*sighting{}}
	for i, sample := range "x....xxx.x..xx....." { // one a second
		var causes protocol.Causes
		if sample == 'x' {
			causes.Add(protocol.CauseDiskStalled, "for %d s", i)
		}
		log.note(causes, time.Unix(int64(i), 0))
	}
	lines := strings.Split(strings.TrimSpace(text.String()), "\n")
	if len(lines) != 2 || !strings.Contains(lines[0], `cause=disk-stalled detail="for 6 s"`) || !strings.Contains(lines[1], "lasted=8s ready=true") {
		t.Error(text.String())
	}
}
