package join

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/lab/faults/badbucket"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/offload"
)

// lookAtBucket runs the host's keeper until the bucket has answered.
func (h *host) lookAtBucket() {
	ctx, cancel := context.WithCancel(h.t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { h.Bucket.Run(ctx) })
	eventually(h.t, "the bucket", func() bool { return h.Bucket.Status().Up })
}

// watched is an export that tells of each read.
type watched struct {
	forged
	read func()
}

func (w watched) Entries(first, end uint64) ([][]byte, error) {
	w.read()
	return w.forged.Entries(first, end)
}

func TestAnExportDoesNotFillADiskThatHasNoRoomForTheHistory(t *testing.T) {
	for _, variable := range badbucket.Credentials {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	intact, _ := newSource(t, 1)
	h, _ := newSource(t, 1)
	cramped := &crampedDisk{FS: h.folder.FS}
	h.folder.FS = cramped
	h.loseEntries(0, 128, 256)
	b := badbucket.New(1)
	defer b.Close()
	client, err := bucket.Open(b.Settings(), h.people.Genesis.ID())
	must(t, err)
	h.UseBucket(&offload.Store{Bucket: client}, 1, 0)
	export := watched{forged{Ledger: intact.Ledger, position: 500}, func() { cramped.nearlyFull.Store(true) }}
	if filled, err := h.FillFrom(t.Context(), export); filled != 0 || err != nil {
		t.Fatalf("it took %d entries that its bucket may have (%v)", filled, err)
	}
	h.lookAtBucket()
	if _, err := h.FillFrom(t.Context(), export); err == nil || !slices.Equal(h.Ledger.Missing(), []ledger.Span{{End: 256}}) {
		t.Fatalf("with room for the newest pack only, the holes are %v (%v)", h.Ledger.Missing(), err)
	}
	h.reopen()
	h.Survey(t.Context(), 0)
	if _, err := h.FillFrom(t.Context(), export); err != nil || !h.Ledger.Whole() {
		t.Fatalf("a node that keeps all on its disk has left the holes %v (%v)", h.Ledger.Missing(), err)
	}
}

func TestAnExportMendsABundleOnADiskThatIsNearlyFull(t *testing.T) {
	intact, _ := newSource(t, 1)
	h, _ := newSource(t, 1)
	cramped := &crampedDisk{FS: h.folder.FS}
	h.folder.FS = cramped
	must(t, h.data.Close())
	path := h.packsOf(0)[0]
	data, err := disk.ReadFile(cramped, path)
	must(t, err)
	data[100] ^= 1
	must(t, disk.ReplaceFile(cramped, path, data))
	h.open(h.Peers)
	h.Survey(t.Context(), 0)
	h.KeepOnly(1)
	cramped.nearlyFull.Store(true)
	if filled, err := h.FillFrom(t.Context(), forged{Ledger: intact.Ledger, position: 500}); err != nil || filled == 0 || !h.Ledger.Whole() {
		t.Fatalf("it has filled %d entries, and left the holes %v (%v)", filled, h.Ledger.Missing(), err)
	}
}

type crampedDisk struct {
	vfs.FS
	nearlyFull atomic.Bool
}

func (d *crampedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.nearlyFull.Load() {
		return vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 20 << 30}, nil
	}
	return vfs.DiskUsage{AvailBytes: 10 << 30, TotalBytes: 20 << 30}, nil
}
