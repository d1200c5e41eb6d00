package join_test

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/bench"
	"tidewater.example/tidewater/internal/lab/bench/load"
	"tidewater.example/tidewater/internal/wake"
)

var (
	benchRate = flag.Float64("rate", 25_000, "writes a second beside BenchmarkJoin's join; with 0 it only makes the network")
	benchLoad = flag.Duration("load", 8*time.Second, "how long it measures the load before the join")
)

// BenchmarkJoin has a voter come back with an empty disk, under load. journal/decisions/join-at-link-speed.md has its results.
//
//	go test ./internal/node/join -run '^$' -bench Join -benchtime 1x -timeout 1h -entries 20000000
func BenchmarkJoin(b *testing.B) {
	m := newMeasurement(b)
	if *benchRate == 0 {
		return
	}
	var j joining
	seconds := m.load(func() {
		time.Sleep(*benchLoad)
		j = m.join()
	})
	rate := func(bytes uint64, from, to time.Time) string {
		took := to.Sub(from).Seconds()
		return fmt.Sprintf("%d MB in %.2f s, %.0f MB/s (%.0f on the link)", bytes/1e6, took, float64(bytes)/1e6/took, float64(j.receivedBy(to)-j.receivedBy(from))/1e6/took)
	}
	fmt.Printf("joiner: fetches at %.1f s, votes at %.1f, whole at %.1f; most memory %d MiB\n",
		j.fetching.Sub(j.began).Seconds(), j.confirmed.Sub(j.began).Seconds(), j.whole.Sub(j.began).Seconds(), m.mostMemory(joiner))
	fmt.Printf("snapshot: %s; history: %s\n", rate(j.snapshotBytes, j.fetching, j.installed), rate(j.historyBytes, j.installed, j.whole))
	fmt.Printf("p99 ms, median and worst second (longest wait): before %s; snapshot %s; after it %s\n",
		summary(seconds, j.began.Add(-*benchLoad), j.began), summary(seconds, j.began, j.installed), summary(seconds, j.installed, j.whole))
}

// joining is when the joiner reached each phase, and how much it has stored.
type joining struct {
	began, fetching, installed, confirmed, whole time.Time
	snapshotBytes, historyBytes                  uint64
	readings                                     []reading
}

// reading is how much the joiner's network namespace had received at some time. It is 0 on loopback.
type reading struct {
	at    time.Time
	bytes uint64
}

func (j *joining) receivedBy(at time.Time) (bytes uint64) {
	for _, r := range j.readings {
		if !r.at.After(at) {
			bytes = r.bytes
		}
	}
	return bytes
}

func readLink(pid int) reading {
	r := reading{at: time.Now()}
	devices, _ := os.ReadFile(fmt.Sprintf("/proc/%d/net/dev", pid))
	for line := range strings.Lines(string(devices)) {
		if name, counts, found := strings.Cut(line, ":"); found && strings.TrimSpace(name) != "lo" {
			bytes, _ := strconv.ParseUint(strings.Fields(counts)[0], 10, 64)
			r.bytes += bytes
		}
	}
	return r
}

func (m *measurement) join() (j joining) {
	j.began = time.Now()
	m.must(m.Start(joiner))
	ctx, stop := context.WithCancel(m.b.Context())
	var reading sync.WaitGroup
	reading.Go(func() {
		for pid := m.PID(joiner); wake.Sleep(ctx, 10*time.Millisecond); {
			j.readings = append(j.readings, readLink(pid))
		}
	})
	m.await(joiner, func(status *client.NodeStatus) bool {
		if status.Confirmed && j.confirmed.IsZero() {
			j.confirmed = time.Now()
		}
		return status.Confirmed && status.Whole
	})
	stop()
	reading.Wait()
	j.whole, j.historyBytes = time.Now(), bytesIn(m.DataDir(joiner)+"/ledger/archive")
	for line := range strings.Lines(m.LogTail(joiner, 1000)) { // The status is too coarse, and stops while the node opens its stores.
		at, _ := time.Parse(time.RFC3339Nano, strings.TrimPrefix(strings.Fields(line + " -")[0], "time="))
		if _, rest, found := strings.Cut(line, `"fetching a snapshot"`); found {
			_, _ = fmt.Sscanf(rest, " size=%d bytes=%d", new(uint64), &j.snapshotBytes)
			j.fetching = at
		} else if strings.Contains(line, "installing a verified snapshot") {
			j.installed = at
		}
	}
	return j
}

func bytesIn(folder string) (total uint64) {
	_ = fs.WalkDir(os.DirFS(folder), ".", func(_ string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			if info, err := d.Info(); err == nil { // The node may have just removed it.
				total += uint64(info.Size())
			}
		}
		return nil
	})
	return total
}

// load offers writes for as long as during runs, and returns each second.
func (m *measurement) load(during func()) []load.Second {
	const warmup = 2 * time.Second
	profiles, _ := bench.Folders(m.Dir)
	ctx, cancel := context.WithCancel(m.b.Context())
	defer cancel()
	started, finished := make(chan struct{}), make(chan struct{})
	var report *bench.Report
	var err error
	go func() {
		defer close(finished)
		report, err = bench.Run(ctx, bench.Config{
			Profiles: profiles, Rate: *benchRate, Warmup: warmup, Duration: 10 * time.Minute, Timeout: 10 * time.Second, Batch: 1, Shared: true,
			Connections: 64, Seed: rand.Uint64(), Live: 50_000, Progress: func(string, ...any) {}, Started: func() { close(started) }, Dial: m.dial,
		})
	}()
	select {
	case <-started:
	case <-finished:
		m.b.Fatal(err)
	}
	time.Sleep(warmup)
	during()
	time.Sleep(1500 * time.Millisecond)
	cancel()
	<-finished
	if report == nil || report.Wrong > 0 {
		m.b.Fatalf("%v %+v", err, report)
	}
	return report.Timeline
}

// summary describes the seconds that overlap a time.
func summary(seconds []load.Second, from, to time.Time) string {
	var p99s []float64
	longest := 0.0
	for _, s := range seconds {
		if s.Ended.After(from) && s.Ended.Add(-time.Second).Before(to) {
			p99s, longest = append(p99s, s.P99), max(longest, s.Max)
		}
	}
	if len(p99s) == 0 {
		return "no writes"
	} else if testing.Verbose() {
		fmt.Printf("p99 by second: %.1f\n", p99s)
	}
	slices.Sort(p99s)
	return fmt.Sprintf("%.1f, %.1f (%.0f)", p99s[len(p99s)/2], p99s[len(p99s)-1], longest)
}

// mostMemory returns the highest resident size that a node has had.
func (m *measurement) mostMemory(name string) (mebibytes int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", m.PID(name)))
	m.must(err)
	kibibytes, _ := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	return kibibytes >> 10
}
