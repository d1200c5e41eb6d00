package join

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/wake"
)

// cutShort returns a joiner whose power failed when it had three ranges of a snapshot.
func cutShort(t *testing.T, source *host, peers Peers) *host {
	var served atomic.Int32
	fs := vfs.NewCrashableMem()
	joiner := newHost(t, fs, source.people, newNetwork(t, source, map[string]quirks{"a": {send: func(b []byte) ([]byte, bool) {
		if served.Add(1) <= 3 {
			return b, false
		}
		return nil, true
	}}}))
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		// The source is asked for the missing two again only after the pass that brought the three has ended.
		for served.Load() < 30 && wake.Sleep(ctx, time.Millisecond) {
			continue
		}
		cancel()
	}()
	if err := joiner.Fetch(ctx, joiner.folder); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	return newHost(t, fs.CrashClone(vfs.CrashCloneCfg{}), source.people, peers)
}

func TestARestartedJoinerResumesItsSnapshotThoughThereIsANewerOne(t *testing.T) {
	source, snapshot := newSource(t, 1)
	peers := newNetwork(t, source, map[string]quirks{"b": {}})
	joiner := cutShort(t, source, peers)
	source.commit(3, 1, true)
	joiner.DropOutdated(joiner.folder)
	joiner.join(source, snapshot)
	if got, want := peers.requests("b").Load(), int32(len(cuts)-1-3); got != want {
		t.Fatalf("it asked for %d ranges; %d were left", got, want)
	}
}

func TestARestartedJoinerStartsOverIfItsSnapshotIsGone(t *testing.T) {
	effort.Long(t)
	source, snapshot := newSource(t, 1)
	joiner := cutShort(t, source, newNetwork(t, source, map[string]quirks{"b": {}}))
	for range 3 {
		snapshot = source.commit(3, 1, true)
	}
	joiner.join(source, snapshot)
}

func TestHalfASnapshotGoesOnceTheLogHasServed(t *testing.T) {
	source, snapshot := newSource(t, 1)
	joiner := cutShort(t, source, &network{})
	for joiner.Ledger.Size() < snapshot {
		joiner.commit(23, 10, false)
	}
	joiner.DropOutdated(joiner.folder)
	if _, err := joiner.folder.FS.Stat(joiner.folder.Incoming().Dir); err == nil {
		t.Fatal("it is still there")
	}
}
