package join_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/bench"
	"tidewater.example/tidewater/internal/lab/bench/load"
	"tidewater.example/tidewater/internal/lab/generate"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/join"
)

var (
	benchEntries = flag.Uint64("entries", 2_000_000, "the size of BenchmarkJoin's ledger; the disk needs 1.6 kB for each")
	benchDir     = flag.String("network", "", "a stopped network of 7 nodes and a large ledger, for BenchmarkJoin to use instead")
	benchLoad    = flag.Duration("load", 15*time.Second, "how long BenchmarkJoin measures the load without a join")
)

// BenchmarkJoin has an eighth node join seven on a large ledger, idle and then under 25,000 writes a second.
//
//	go test ./internal/node/join -run '^$' -bench Join -timeout 1h -entries 20000000
func BenchmarkJoin(b *testing.B) {
	m := newMeasurement(b)
	status, err := m.auditor.Status(b.Context())
	m.must(err)
	fmt.Printf("ledger: %d entries, %d MB of history and %d MB of state on each node\n",
		status.Commit, m.megabytes("n1", "ledger"), m.megabytes("n1", "state/store"))
	fmt.Println("idle join:", m.join(), "of", m.megabytes(joiner, ""), "MB")
	fmt.Println("old receipts, not in the page cache:", m.oldReceipts(status.Commit))

	m.must(m.Kill(joiner))
	fmt.Println("load alone:", summary(m.load(*benchLoad, func() {})))
	var joined string
	fmt.Println("load during a join:", summary(m.load(0, func() { joined = m.join() })))
	fmt.Println("loaded join:", joined)
	fmt.Println("load after it:", summary(m.load(*benchLoad, func() {})))
	fmt.Println("most memory of each node:", m.mostMemory(), "MiB")
	var restarted time.Duration
	m.load(0, func() { restarted = m.restart() })
	fmt.Println("restart after a kill under load, until confirmed:", restarted)
}

const joiner = "n8"

type measurement struct {
	*localnet.Network
	b       *testing.B
	auditor *client.Client
}

func (m *measurement) must(err error) {
	m.b.Helper()
	if err != nil {
		m.b.Fatal(err)
	}
}

func newMeasurement(b *testing.B) *measurement {
	m, ctx := &measurement{b: b}, b.Context()
	var err error
	if *benchDir != "" {
		m.Network, err = localnet.Open(*benchDir, localnet.Options{Binary: localnettest.Binary(b)})
		m.must(err)
		b.Cleanup(func() { m.must(m.Down()) })
	} else {
		m.Network = localnettest.Start(b, localnet.Options{})
		m.must(m.Down())
		bills := *benchEntries / 4
		_, err = generate.Run(ctx, m.Network, generate.Config{Bills: bills, Events: *benchEntries - bills, Batch: 64})
		m.must(err)
	}
	m.must(m.Up(ctx))
	if !slices.Contains(m.Nodes(), joiner) {
		admission, err := m.AddNode(joiner, "bank1", "")
		m.must(err)
		_, err = m.Pass(ctx, governance.Action{Nodes: governance.NodeChange{Observe: []governance.Admission{admission}}})
		m.must(err)
	}
	m.auditor = localnettest.Client(b, m.Network, "auditor1")
	return m
}

func (m *measurement) eachFile(name, folder string, visit func(path string, bytes int64)) {
	_ = filepath.WalkDir(filepath.Join(m.DataDir(name), folder), func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			if info, err := d.Info(); err == nil { // The node may have just removed it.
				visit(path, info.Size())
			}
		}
		return nil
	})
}

func (m *measurement) megabytes(name, folder string) (total int64) {
	m.eachFile(name, folder, func(_ string, bytes int64) { total += bytes })
	return total / 1e6
}

// await polls one node, and returns when it is done.
func (m *measurement) await(name string, done func(*client.NodeStatus) bool) {
	for ; m.Running(name); time.Sleep(20 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(m.b.Context(), time.Second)
		status, err := m.auditor.NodeStatus(ctx, name)
		if cancel(); err == nil && status.Up && done(status) {
			return
		}
	}
	m.b.Fatalf("%s has stopped:\n%s", name, m.LogTail(name, 10))
}

// join starts the joiner with an empty folder, and says how long it took to reach each phase.
func (m *measurement) join() string {
	m.must(m.Kill(joiner))
	m.must(os.RemoveAll(m.DataDir(joiner)))
	began := time.Now()
	m.must(m.Start(joiner))
	var phases []string
	reached := func(phase string) {
		if !slices.ContainsFunc(phases, func(p string) bool { return strings.HasPrefix(p, phase) }) {
			phases = append(phases, fmt.Sprintf("%s at %.1f s", phase, time.Since(began).Seconds()))
		}
	}
	m.await(joiner, func(status *client.NodeStatus) bool {
		if status.Join != nil && status.Join.Phase != join.PhaseWaiting {
			reached(strings.Fields(status.Join.Phase)[0])
		}
		if status.Confirmed {
			reached("confirmed")
		}
		return status.Confirmed && status.Whole
	})
	reached("whole")
	return strings.Join(phases, ", ")
}

func (m *measurement) oldReceipts(size uint64) string {
	m.eachFile(joiner, "ledger/archive", func(path string, _ int64) {
		file, err := os.Open(path)
		m.must(err)
		defer file.Close()
		m.must(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	})
	reader, err := client.Open(m.Profile("auditor1"), client.Options{Node: joiner, Ephemeral: true})
	m.must(err)
	defer reader.Close()
	_, err = reader.Receipt(m.b.Context(), 0) // connects
	m.must(err)
	waits := make([]time.Duration, 1000)
	for i := range waits {
		began := time.Now()
		_, err := reader.Receipt(m.b.Context(), rand.Uint64N(size))
		m.must(err)
		waits[i] = time.Since(began)
	}
	slices.Sort(waits)
	return fmt.Sprintf("p50 %v, p99 %v", waits[len(waits)/2], waits[len(waits)*99/100])
}

// load offers writes for a given time, or else for as long as during runs. It returns each second.
func (m *measurement) load(duration time.Duration, during func()) []load.Second {
	profiles, _ := bench.Folders(m.Dir)
	ctx, cancel := context.WithCancel(m.b.Context())
	defer cancel()
	started, finished := make(chan struct{}), make(chan struct{})
	var report *bench.Report
	var err error
	go func() {
		defer close(finished)
		report, err = bench.Run(ctx, bench.Config{
			Profiles: profiles, Rate: 25_000, Warmup: 2 * time.Second, Duration: cmp.Or(duration, 10*time.Minute), Timeout: 10 * time.Second,
			Batch: 1, Connections: 64, Seed: rand.Uint64(), Live: 100_000, Progress: func(string, ...any) {}, Started: func() { close(started) },
		})
	}()
	select {
	case <-started:
	case <-finished:
		m.b.Fatal(err)
	}
	time.Sleep(2 * time.Second)
	began := time.Now()
	if during(); duration == 0 {
		duration = time.Since(began).Truncate(time.Second) + time.Second
		time.Sleep(time.Until(began.Add(duration + time.Second)))
		cancel()
	}
	<-finished
	if report == nil || report.Wrong > 0 {
		m.b.Fatalf("%v %+v", err, report)
	}
	return report.Timeline[:min(len(report.Timeline), int(duration/time.Second))]
}

func summary(seconds []load.Second) string {
	var p99s []float64
	longest, unknown := 0.0, 0
	for _, s := range seconds {
		p99s, longest, unknown = append(p99s, s.P99), max(longest, s.Max), unknown+s.Unknown
	}
	if testing.Verbose() {
		fmt.Printf("p99 by second: %.1f\n", p99s)
	}
	slices.Sort(p99s)
	return fmt.Sprintf("%d s, p99 of the median second %.1f ms and of the worst %.1f ms, longest wait %.0f ms, %d unanswered",
		len(p99s), p99s[len(p99s)/2], p99s[len(p99s)-1], longest, unknown)
}

// mostMemory returns the highest resident size that each node has had.
func (m *measurement) mostMemory() (mebibytes []int) {
	for _, name := range m.Nodes() {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", m.PID(name)))
		m.must(err)
		kibibytes, _ := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
		mebibytes = append(mebibytes, kibibytes>>10)
	}
	return mebibytes
}

func (m *measurement) restart() time.Duration {
	leader, err := m.Leader(m.b.Context())
	m.must(err)
	name := slices.DeleteFunc(m.Nodes(), func(name string) bool { return name == leader })[0]
	time.Sleep(rand.N(4 * time.Second)) // The state is flushed about that often.
	m.must(m.Kill(name))
	began := time.Now()
	m.must(m.Start(name))
	m.await(name, func(status *client.NodeStatus) bool { return status.Confirmed })
	return time.Since(began).Round(time.Millisecond)
}
