package main

import (
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/tidewater/journal/store-prototype/direct"
)

// histogram counts writes by a duration, in steps of 2%.
type histogram struct {
	counts [1200]int
	total  int
}

const histogramStep = 1.02

func (h *histogram) add(d time.Duration, writes int) {
	h.counts[int(math.Log(float64(d.Microseconds()+1))/math.Log(histogramStep))] += writes
	h.total += writes
}

func (h *histogram) milliseconds(quantile float64) float64 {
	step, seen := 0, h.counts[0]
	for float64(seen) < quantile*float64(h.total) {
		step++
		seen += h.counts[step]
	}
	return math.Pow(histogramStep, float64(step+1)) / 1000
}

// usage is what the process has consumed so far.
type usage struct {
	user, system                           time.Duration
	reads, readBytes, bulkBytes, diskBytes int64
}

func used() usage {
	var r unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &r) // fails only for bad arguments
	return usage{
		user: time.Duration(r.Utime.Nano()), system: time.Duration(r.Stime.Nano()),
		reads: direct.PointReads.Load(), readBytes: direct.PointBytes.Load(), bulkBytes: direct.BulkBytes.Load(),
		diskBytes: r.Oublock * direct.Sector,
	}
}

// residentBytes returns a figure of /proc/self/status, or 0.
func residentBytes(name string) (bytes int) {
	text, _ := os.ReadFile("/proc/self/status")
	_, rest, _ := strings.Cut(string(text), name+":")
	_, _ = fmt.Sscan(rest, &bytes)
	return bytes << 10
}

// meter measures a span of a run. Its quantiles are over writes, so a large late batch counts for all of them.
type meter struct {
	driver      *driver
	start       time.Time
	before      usage
	fetch, wait histogram // wait runs from when a batch's first write fell due until it is applied
}

func newMeter(d *driver) *meter { return &meter{driver: d, start: time.Now(), before: used()} }

func (m *meter) add(writes int, fetch, wait time.Duration) {
	m.fetch.add(fetch, writes)
	m.wait.add(wait, writes)
}

func (m *meter) report(label string) {
	if m.wait.total == 0 {
		return
	}
	now, was, writes := used(), m.before, float64(m.wait.total)
	each := func(n int64) float64 { return float64(n) / writes }
	user, system := each((now.user - was.user).Microseconds()), each((now.system - was.system).Microseconds())
	own := m.driver.model.Bytes()
	fmt.Printf("%s: %.1fM writes, %.0f/s; each %.3f reads of %.0f B, %.0f B merged in, %.0f B written, %.1f µs (%.1f system); ",
		label, writes/1e6, writes/time.Since(m.start).Seconds(), each(now.reads-was.reads), each(now.readBytes-was.readBytes),
		each(now.bulkBytes-was.bulkBytes), each(now.diskBytes-was.diskBytes), user+system, system)
	fmt.Printf("fetch p50 %.2f p99 %.2f ms; wait p99 %.2f max %.0f ms; resident %d MB, peak %d; %s\n",
		m.fetch.milliseconds(0.5), m.fetch.milliseconds(0.99), m.wait.milliseconds(0.99), m.wait.milliseconds(1),
		(residentBytes("VmRSS")-own)/1e6, (residentBytes("VmHWM")-own)/1e6, m.driver.store.Describe())
}
