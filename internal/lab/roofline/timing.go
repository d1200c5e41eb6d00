//go:build linux

package roofline

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// sink takes results, so that the compiler keeps the work that made them.
var sink uint64

// fastest returns the seconds for one of n operations, in the least disturbed of many short trials.
func fastest(work func(n int)) float64 {
	const trial, total = 100 * time.Microsecond, 500 * time.Millisecond
	n, best := 1, math.Inf(1)
	for began := time.Now(); time.Since(began) < total || math.IsInf(best, 1); {
		start := time.Now()
		work(n)
		if took := time.Since(start); took < trial {
			n *= 2
		} else {
			best = min(best, took.Seconds()/float64(n))
		}
	}
	return best
}

// repeatFor runs step at least once, and then until it fails or the time is up.
func repeatFor(span time.Duration, step func() error) error {
	for began := time.Now(); ; {
		if err := step(); err != nil || time.Since(began) >= span {
			return err
		}
	}
}

// loneGap is how long everything has been idle when a lone write comes.
const loneGap = 10 * time.Millisecond

// sleepUntil is more exact than time.Sleep, which an idle process rounds up to a millisecond.
func sleepUntil(moment time.Time) {
	for left := time.Until(moment); left > 0; left = time.Until(moment) {
		span := unix.NsecToTimespec(int64(left))
		_ = unix.Nanosleep(&span, nil) // the loop makes up for a signal
	}
}

// together runs work on count goroutines at once.
func together(count int, work func(i int) error) error {
	errs := make([]error, count)
	var all sync.WaitGroup
	for i := range count {
		all.Go(func() { errs[i] = work(i) })
	}
	all.Wait()
	return errors.Join(errs...)
}

// spread sums up a set of waits.
type spread struct {
	p50, p99 float64
	samples  []float64
}

// draw returns one of the waits, at random.
func (s spread) draw() float64 { return s.samples[rand.IntN(len(s.samples))] }

// quicker returns the set with the lower median.
func quicker(a, b spread) spread {
	if b.p50 < a.p50 {
		return b
	}
	return a
}

func spreadOf(samples []float64) spread {
	if len(samples) == 0 {
		return spread{}
	}
	slices.Sort(samples)
	return spread{samples[len(samples)/2], samples[len(samples)*99/100], samples}
}

// threadCPU returns the seconds for which the calling thread has run. The goroutine must be locked to it.
func threadCPU() float64 { return readClock(unix.CLOCK_THREAD_CPUTIME_ID) }

func processCPU() float64 { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

func readClock(id int32) float64 {
	var t unix.Timespec
	_ = unix.ClockGettime(id, &t) // fails only on an unknown clock
	return float64(t.Nano()) / 1e9
}

// pages returns zeroed memory that is aligned as O_DIRECT needs. Free it with release.
func pages(bytes int) ([]byte, error) {
	return unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
}

func release(pages []byte) { _ = unix.Munmap(pages) } // fails only on memory that pages did not give
