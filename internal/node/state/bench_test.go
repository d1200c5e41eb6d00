//go:build unix

package state

import (
	"bufio"
	"flag"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/workload"
	"tidewater.example/tidewater/merkle"
)

var (
	benchBills  = flag.Uint64("bills", 200_000, "bills that exist before a benchmark begins")
	benchWrites = flag.Int("writes", 500_000, "writes that a benchmark applies")
	benchCache  = flag.Int64("cache", DefaultCacheBytes, "the cache of a benchmark's store, in bytes")
	benchDir    = flag.String("keep", "", "a folder in which benchmarks keep their ledger from run to run")
	benchBatch  = flag.Int("batch", entry.MaxWrites, "the most writes under one signature, after the cold bills")
)

// writesPerRoot is about what a leader batches at 250,000 writes a second.
const writesPerRoot = 256

// benchLedger is a store of cold bills, and a file with the entries that follow it: first the tree's
// edge, then a stretch for each root entry. An empty field ends each.
type benchLedger struct {
	b   *testing.B
	dir string
}

func newBenchLedger(b *testing.B) benchLedger {
	nodeShape = benchShape
	l := benchLedger{b, *benchDir}
	if l.dir == "" {
		l.dir = b.TempDir()
	}
	if _, err := os.Stat(filepath.Join(l.dir, "entries")); err != nil {
		l.generate()
	}
	return l
}

func (l benchLedger) config(dir string) Config {
	return Config{Dir: dir, Genesis: newConsortium().Genesis, CacheBytes: *benchCache}
}

// openCopy opens a copy of the cold bills.
func (l benchLedger) openCopy() *Machine {
	dir, isLock := l.b.TempDir(), func(path string) bool { return filepath.Base(path) == "lock" }
	must(vfs.Clone(vfs.Default, vfs.Default, filepath.Join(l.dir, "cold"), dir, vfs.CloneTryLink, vfs.CloneSkip(isLock)))
	return must(Open(l.config(dir)))
}

func (l benchLedger) generate() {
	c := &chain{Machine: must(Open(l.config(filepath.Join(l.dir, "cold")))), t: l.b, people: newConsortium(), tree: new(merkle.Edge), now: startTime}
	check(l.b, c.follow(c.people.Genesis.Entry()))
	cast := must(workload.NewCast(c.Roster().Members))
	traffic := workload.New(workload.Config{Cast: cast, Seed: 1, Salt: 1})
	lead := func(count, batch int, next func() workload.Step, done func(*workload.Step, Outcome)) {
		steps := make([][]workload.Step, len(cast.Names))
		for range count {
			step := next()
			steps[step.Member] = append(steps[step.Member], step)
		}
		for member := range steps {
			for own := range slices.Chunk(steps[member], batch) {
				r := &entry.Request{Member: cast.Names[member], Key: 1, Expiry: never}
				for _, step := range own {
					r.Bodies = append(r.Bodies, step.Write.Body())
				}
				r.Sign(c.id, c.people.Member(r.Member).Writer)
				for i, outcome := range c.build(c.PrepareRequest(r)) {
					done(&own[i], outcome)
				}
			}
		}
		c.root(false)
		check(l.b, c.Advance())
	}
	for issued := uint64(0); issued < *benchBills; c.entries = nil {
		lead(entry.MaxWrites, entry.MaxWrites, func() workload.Step { traffic.Adopt(issued); issued++; return cast.Stock(issued - 1) }, func(*workload.Step, Outcome) {})
	}
	check(l.b, c.Close())
	c.Machine = l.openCopy()
	f := must(os.Create(filepath.Join(l.dir, "entries")))
	must(f.Write(append(entry.AppendBytes(nil, entry.AppendHashes(nil, c.tree.Hashes())), 0)))
	for range *benchWrites / writesPerRoot {
		lead(writesPerRoot, *benchBatch, traffic.Next, func(step *workload.Step, o Outcome) {
			result := workload.Saved
			if !o.IsNew() {
				result = workload.Conflict
			}
			check(l.b, traffic.Done(step, result, o.Position))
		})
		var stretch []byte
		for _, e := range c.entries {
			stretch = entry.AppendBytes(stretch, e)
		}
		must(f.Write(append(stretch, 0)))
		c.entries = nil
	}
	check(l.b, f.Close())
	check(l.b, c.Close())
}

func readStretch(r *bufio.Reader) (entries [][]byte) {
	for {
		e, _ := readField(r, nil, entry.MaxSize)
		if len(e) == 0 {
			return entries
		}
		entries = append(entries, e)
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkFollower applies the registry's traffic to cold bills as fast as it can, without checking
// signatures. Use -benchtime 1x, and the flags above.
func BenchmarkFollower(b *testing.B) {
	l := newBenchLedger(b)
	for b.Loop() {
		m, f := l.openCopy(), must(os.Open(filepath.Join(l.dir, "entries")))
		r, first := bufio.NewReaderSize(f, 1<<20), m.Size()
		edge := entry.NewReader(readStretch(r)[0])
		tree := must(merkle.NewEdge(first, edge.Hashes(entry.MaxPathLength)))
		ballast := make([]byte, 64<<20) // as a node has
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		start, cpu := time.Now(), cpuTime()
		prepared := make(chan chan []*Unit, 4)
		go func() {
			defer close(prepared)
			for range *benchWrites / writesPerRoot {
				entries := readStretch(r)
				result := make(chan []*Unit, 1)
				prepared <- result
				go func() { result <- must(m.PrepareEntries(entries, false)) }()
			}
		}()
		var ordered time.Duration
		var stretches []time.Duration
		for result := range prepared {
			units, began := <-result, time.Now()
			for _, u := range units {
				check(b, m.Apply(u, tree))
				for _, leaf := range u.Leaves {
					tree.Append(leaf)
				}
			}
			stretches = append(stretches, time.Since(began))
			ordered += time.Since(began)
			check(b, m.Advance())
		}
		writes, elapsed := float64(m.Size()-first), time.Since(start)
		runtime.ReadMemStats(&after)
		stats := m.StoreStats()
		slices.Sort(stretches)
		b.ReportMetric(writes/elapsed.Seconds(), "writes/s")
		b.ReportMetric(float64(cpuTime()-cpu)/writes, "cpu-ns/write")
		b.ReportMetric(float64(ordered)/writes, "ordered-ns/write")
		b.ReportMetric(float64(stretches[len(stretches)*99/100].Microseconds()), "p99-us/root")
		b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/writes, "allocated-B/write")
		b.ReportMetric(float64(stats.WrittenBytes)/writes, "disk-B/write")
		b.ReportMetric(float64(stats.Reads)/writes, "reads/write")
		b.ReportMetric(float64(m.txn.misses)/writes, "misses/write")
		runtime.KeepAlive(ballast)
		check(b, m.Close())
		check(b, f.Close())
	}
}

// BenchmarkSnapshot exports the cold bills and imports them, with all cores and no network.
func BenchmarkSnapshot(b *testing.B) {
	l := newBenchLedger(b)
	m := l.openCopy()
	defer m.Close()
	check(b, m.store.pin(m.Size()))
	s := must(m.OpenSnapshot(m.Size()))
	defer s.Close()
	for b.Loop() {
		ranges := s.Ranges()
		im := must(NewImport(l.config(b.TempDir()), m.Size(), &entry.Root{State: m.Digest()}, ranges))
		sizes, start := make([]int64, len(ranges)), time.Now()
		forEach(len(ranges), func(i int) {
			from, to := io.Pipe()
			go func() { to.CloseWithError(s.Export(to, ranges[i])) }()
			counted := &io.LimitedReader{R: from, N: 1 << 62}
			must(im.Receive(i, bufio.NewReaderSize(counted, 256<<10)))
			sizes[i] = 1<<62 - counted.N
		})
		received := time.Since(start)
		check(b, im.Finish())
		var total int64
		for _, size := range sizes {
			total += size
		}
		b.SetBytes(total)
		b.ReportMetric(float64(total)/1e6/received.Seconds(), "received-MB/s")
		b.ReportMetric(float64(len(ranges)), "ranges")
		b.ReportMetric(float64(total)/1e6, "MB")
	}
}
