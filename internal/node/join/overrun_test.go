package join

import (
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/internal/wake"
)

// passesTake makes passes until all of some jobs are done. A job takes each source the given time, unless its link is closed first.
func passesTake(t *testing.T, jobs int, takes map[string]time.Duration, sources ...string) time.Duration {
	ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
	defer cancel()
	n, began := &Node{Peers: regions{func() []string { return sources }}}, time.Now()
	for ; jobs > 0 && ctx.Err() == nil; wake.Sleep(ctx, retryPause) {
		jobs -= n.share(ctx, n.sources(0, nobodyBanned), 2, jobs, func(l *link, _ int) error {
			for end := time.Now().Add(takes[l.name]); time.Now().Before(end); time.Sleep(time.Second) {
				if err := l.conn.SetDeadline(time.Time{}); err != nil {
					return err
				}
			}
			return nil
		}).done
	}
	return time.Since(began)
}

func TestASourceThatTricklesLosesItsJobs(t *testing.T) {
	for _, other := range []string{"near2", "far"} {
		bubble.Run(t, func(t *testing.T) {
			takes := map[string]time.Duration{"near1": 48 * time.Hour, other: time.Second}
			if took := passesTake(t, 20, takes, "near1", other); took > firstPatience+time.Minute {
				t.Errorf("beside %s, the jobs took %v", other, took)
			}
		})
	}
}

func TestSourcesBehindANarrowLinkGetTheTimeThatTheyNeed(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const each = 10 * time.Minute
		if took := passesTake(t, 40, map[string]time.Duration{"a": each, "b": each}, "a", "b"); took > 15*each {
			t.Errorf("the jobs took %v", took)
		}
	})
}

func TestASourceCannotFillTheDiskWithOneRange(t *testing.T) {
	source, snapshot := newSource(t, 1)
	var padded atomic.Bool
	endless := func(rows []state.Row) []state.Row {
		if padded.Swap(true) {
			return rows
		}
		rows = rows[:2]
		for i, value := uint32(0), make([]byte, 1<<20); i < spareRangeBytes>>20+2; i++ {
			rows = append(rows, state.Row{Key: binary.BigEndian.AppendUint32(append(slices.Clone(rows[1].Key), 0), i), Value: value})
		}
		return rows
	}
	joiner := newHost(t, vfs.NewMem(), source.people, newNetwork(t, source, map[string]quirks{"bad": {rows: endless}, "leader": {}}))
	var log bytes.Buffer
	joiner.Log = slog.New(slog.NewTextHandler(&log, nil))
	if joiner.join(source, snapshot); !strings.Contains(log.String(), "bytes for a range of about") {
		t.Error("it has taken the whole range")
	}
}
