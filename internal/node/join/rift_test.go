package join

import (
	"bytes"
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/disk/disktest"
)

// newGapped returns a host whose log has lost a committed frame, and a sound twin.
func newGapped(t *testing.T, sources map[string]quirks) (gapped, source *host) {
	memory, people := vfs.NewCrashableMem(), governancetest.New(1, 12, 4)
	source, crashed := newHost(t, vfs.NewMem(), people, &network{}), newHost(t, memory, people, &network{})
	for range 8 { // The base has passed the first few.
		source.commit(2, 10, false)
		crashed.commit(2, 10, false)
	}
	fs := memory.CrashClone(vfs.CrashCloneCfg{})
	log, err := disk.ReadFile(fs, "data/ledger/2.log")
	must(t, err)
	log[bytes.Index(log, []byte("key22"))] ^= 1
	must(t, disk.ReplaceFile(fs, "data/ledger/2.log", log))
	gapped = newHost(t, fs, people, newNetwork(t, source, sources))
	if _, open := gapped.Ledger.Rift(); !open {
		t.Fatalf("the log has no gap, but %d entries; damaged is %t", gapped.Ledger.Size(), gapped.Ledger.Damaged())
	}
	return gapped, source
}

var falseHistory = quirks{history: func(h history) { h.stretch.Entries[len(h.stretch.Entries)-1] = []byte("x") }}

func TestARiftIsPatchedByTheSourceThatIsRight(t *testing.T) {
	gapped, source := newGapped(t, map[string]quirks{"bad": falseHistory, "good": {}})
	must(t, gapped.PatchLog(t.Context(), 0))
	if gapped.reopen(); gapped.Ledger.Damaged() || gapped.Ledger.Root() != source.Ledger.Root() {
		t.Fatalf("it has %d entries, and damaged is %t", gapped.Ledger.Size(), gapped.Ledger.Damaged())
	}
}

func TestARiftIsGivenUpOnlyWhileTheOthersCommit(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	gapped, source := newGapped(t, map[string]quirks{"bad": falseHistory})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := gapped.PatchLog(ctx, time.Millisecond); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("while nothing commits: %v", err)
	}
	result := make(chan error, 1)
	go func() { result <- gapped.PatchLog(t.Context(), time.Millisecond) }()
	eventually(t, "the node to give up", func() bool {
		source.commit(0, 10, false)
		return len(result) > 0
	})
	if err := <-result; !errors.Is(err, ErrNoSource) {
		t.Fatalf("while the others commit: %v", err)
	}
}

func TestARiftThatNoPeerFillsIsPatchedFromAnExport(t *testing.T) {
	gapped, source := newGapped(t, nil)
	gapped.OpenExport = func() (Export, error) { return forged{Ledger: source.Ledger, position: math.MaxUint64}, nil }
	gapped.checkPatched(source)
}

func TestARiftIsPatchedFromTheNodesOwnArchive(t *testing.T) {
	gapped, source := newGapped(t, nil)
	for _, path := range disktest.Files(t, source.folder.FS, "data/ledger/archive") { // as if the crash had spared them
		data, err := disk.ReadFile(source.folder.FS, path)
		must(t, errors.Join(err, disk.ReplaceFile(gapped.folder.FS, path, data)))
	}
	gapped.reopen()
	gapped.checkPatched(source)
}

func (h *host) checkPatched(source *host) {
	h.t.Helper()
	ctx, cancel := context.WithTimeout(h.t.Context(), time.Minute)
	defer cancel()
	must(h.t, h.PatchLog(ctx, time.Hour))
	if h.reopen(); h.Ledger.Damaged() || h.Ledger.Root() != source.Ledger.Root() {
		h.t.Fatalf("it has %d entries, and damaged is %t", h.Ledger.Size(), h.Ledger.Damaged())
	}
}
