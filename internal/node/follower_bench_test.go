//go:build unix

package node

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/sig"
)

// BenchmarkFollower runs all that a follower does for a write in a rush, but for the network and consensus: signatures, rules,
// digest, tree, log, packs, store and feeds, on a real disk. It reports the processor time of a write in each quarter of the
// run, so a cost that grows with the ledger shows. Use -benchtime 1x, and the flags of appends_bench_test.go.
func BenchmarkFollower(b *testing.B) {
	path := recordedAppends(b)
	sig.AllowWide()
	runtime.MemProfileRate = heapSampleBytes
	for b.Loop() {
		data, err := datadir.Open(datadir.Config{FS: vfs.Default, Dir: b.TempDir(), Genesis: benchConsortium().Genesis, Node: "n2"})
		must(b, err)
		f := &follower{Data: data, b: b, synced: make(chan uint64, 1024), batches: make(chan *ledger.Batch, 1024)}
		ctx, stop := context.WithCancel(b.Context())
		var tasks sync.WaitGroup
		tasks.Go(func() { data.Feeds().Run(ctx) })
		tasks.Go(f.sync)
		tasks.Go(func() {
			for h := (heap{size: heapBytes}); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				h.tend()
			}
		})
		prepared := make(chan []*state.Unit, 16)
		tasks.Go(func() { f.prepare(path, prepared) })
		f.apply(prepared)
		stop()
		close(f.batches)
		tasks.Wait()
		must(b, data.Close())
	}
}

type follower struct {
	*datadir.Data
	b       *testing.B
	batches chan *ledger.Batch
	synced  chan uint64 // sizes that are certified on the disk
}

func must(b *testing.B, err error) {
	if err != nil {
		b.Error(err)
		panic(err) // It may be on any goroutine.
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a wrong argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (f *follower) prepare(path string, prepared chan<- []*state.Unit) {
	defer close(prepared)
	file, err := os.Open(path)
	must(f.b, err)
	defer file.Close()
	for r, position := bufio.NewReader(file), uint64(0); position < *benchWrites; {
		length, err := binary.ReadUvarint(r)
		if errors.Is(err, io.EOF) {
			return
		}
		frame := make([]byte, length)
		_, err = io.ReadFull(r, frame)
		must(f.b, err)
		fields := entry.NewReader(frame)
		entries := make([][]byte, fields.Count(len(frame)))
		for i := range entries {
			entries[i] = fields.Bytes(entry.MaxSize)
		}
		units, err := f.State.PrepareEntriesAt(position, entries, true)
		must(f.b, err)
		prepared <- units
		position += uint64(len(entries))
	}
}

func (f *follower) sync() {
	for batch := range f.batches {
		batches := []*ledger.Batch{batch}
		for len(f.batches) > 0 {
			batches = append(batches, <-f.batches)
		}
		must(f.b, f.Ledger.Write(batches...))
		f.synced <- batches[len(batches)-1].Certified
	}
}

// apply is the ordered goroutine. Each root entry checks the tree and the digest against the leader's.
func (f *follower) apply(prepared <-chan []*state.Unit) {
	const mostUnsynced = 1 << 15
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	began, cpu := time.Now(), processorTime()
	var ordered time.Duration
	var durable, quarterSize uint64
	quarters, quarterCPU := []string{"1st", "2nd", "3rd", "4th"}, cpu
	for units := range prepared {
		start := time.Now()
		for _, u := range units {
			must(f.b, f.State.Apply(u, f.Ledger))
			if f.Ledger.Append(u.Entries, u.Leaves); u.Root != nil {
				c := &entry.Certificate{Checkpoint: entry.Checkpoint{Size: f.Ledger.Size(), Root: f.Ledger.Root()}}
				f.Ledger.Commit(c)
				f.State.Commit(c.Size)
				f.batches <- f.Ledger.Cut(platform.Stamp{})
			}
		}
		ordered += time.Since(start)
		for len(f.synced) > 0 || f.Ledger.Committed() > durable+mostUnsynced {
			durable = <-f.synced
			f.State.Durable(durable)
		}
		must(f.b, f.State.Throttle())
		if size := f.State.Size(); len(quarters) > 0 && size >= *benchWrites/4*uint64(5-len(quarters)) {
			now := processorTime()
			f.b.ReportMetric(float64(now-quarterCPU)/float64(size-quarterSize), quarters[0]+"-cpu-ns/write")
			quarters, quarterCPU, quarterSize = quarters[1:], now, size
		}
	}
	writes, stats := float64(f.State.Size()), f.State.StoreStats()
	runtime.ReadMemStats(&after)
	f.b.ReportMetric(writes/time.Since(began).Seconds(), "writes/s")
	f.b.ReportMetric(float64(processorTime()-cpu)/writes, "cpu-ns/write")
	f.b.ReportMetric(float64(ordered)/writes, "ordered-ns/write")
	f.b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/writes, "allocated-B/write")
	f.b.ReportMetric(float64(stats.WrittenBytes)/writes, "store-B/write")
	f.b.ReportMetric(float64(stats.Reads)/writes, "reads/write")
}
