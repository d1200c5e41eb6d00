package join

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/internal/wake"
)

const (
	// Each source paces itself, so a join under load is as fast as its sources are many.
	maxSources = state.MaxPartsAtOnce
	// After this many passes in a row that brought nothing, the leader is asked too.
	leaderAfterPasses = 3
	// A source that refuses this many jobs in a row loses its place.
	maxRefusals = 16
	// hireEvery is how often a pass that is short of sources looks for more.
	hireEvery = time.Second
)

// sources returns what picks whom to ask, given how many passes in a row have brought nothing.
func (n *Node) sources(stalled int, banned func(name string) bool) (pick func() []string) {
	return func() []string {
		followers, leader := n.Peers.Sources()
		names := shuffled(slices.DeleteFunc(slices.Clone(followers), banned))
		if stalled == 0 {
			names = n.distances.nearFirst(names)
		}
		names = firstFew(names)
		if leader != "" && !banned(leader) && (len(names) == 0 || stalled >= leaderAfterPasses) {
			names = append(names, leader)
		}
		return names
	}
}

// streamsEach returns how many connections each of so many sources gets, so that this node's cores have work.
// Hashing what arrives is what limits a join, and a stream also waits for its source and for the disk.
func streamsEach(sources int) int {
	sources = max(1, sources)
	wanted := max(streamsPerSource, (2*runtime.GOMAXPROCS(0)+sources-1)/sources)
	return max(1, min(wanted, state.MaxPartsAtOnce/sources))
}

func shuffled(names []string) []string {
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

// firstFew returns as many sources as are asked at once.
func firstFew(names []string) []string { return names[:min(len(names), maxSources)] }

// pass is what came of one pass over some jobs.
type pass struct {
	done    int
	refused bool
	err     error // one of the failures, for the log
}

// share makes one pass over some jobs, with so many connections to each source that pick names. Each
// takes the next job that no other has, so a quick source does more. A job that fails is free again; unless
// it was refused, its connection is given up. A far source stands by for as long as a near one is at work.
func (n *Node) share(ctx context.Context, pick func() []string, streams, jobs int, do func(l *link, job int) error) pass {
	return n.shareAmong(ctx, pick, streams, jobs, func(_ *link, job int) (int, error) { return job, nil }, do)
}

// shareAmong is share for jobs that not every source can do. A source takes only those that suit it, so
// it keeps none from a source that could do it. suited returns the first such job from a given one on, or jobs.
func (n *Node) shareAmong(
	ctx context.Context, pick func() []string, streams, jobs int, suited func(l *link, job int) (int, error), do func(l *link, job int) error,
) pass {
	taken := make([]atomic.Bool, jobs)
	var mutex sync.Mutex
	var result pass
	note := func(name string, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			result.done++
		} else {
			result.err, result.refused = fmt.Errorf("node %s: %w", name, err), result.refused || errors.Is(err, errRefused)
		}
	}
	// A dial that hangs must not hold up the end of a pass whose jobs others have done.
	dialling, finished := context.WithCancel(ctx)
	defer finished()
	var left atomic.Int64
	left.Store(int64(jobs))
	sources := &crew{distances: &n.distances}
	work := func(name string) (spared bool) {
		if n.distances.overrunsOf(name) > 0 { // The others have the first pick.
			wake.Sleep(dialling, hireEvery)
		}
		l, err := n.dial(ctx, dialling, name)
		if err != nil {
			note(name, err)
			return false
		}
		defer l.close()
		defer sources.enter(name)()
		for job, refusals := 0, 0; job < jobs && refusals < maxRefusals; job++ {
			if sources.spares(name) {
				return true
			}
			stop := n.distances.limit(l)
			job, err = suited(l, job)
			if stop(); err != nil {
				note(name, err)
				return false
			}
			if job == jobs || taken[job].Swap(true) {
				continue
			}
			stop = n.distances.limit(l)
			err = do(l, job)
			stop()
			if note(name, err); err == nil {
				if refusals = 0; left.Add(-1) == 0 {
					finished()
				}
				continue
			}
			if taken[job].Store(false); !errors.Is(err, errRefused) {
				return false
			}
			refusals++
		}
		return false
	}
	employ(pick, streams, left.Load, func(name string) {
		for dialling.Err() == nil && work(name) {
			for sources.spares(name) && dialling.Err() == nil {
				wake.Sleep(dialling, retryPause)
			}
		}
	})
	return result
}

// employ runs work so many times at once for each source that pick names, until all have returned.
//
// A pass may last hours, and each source paces itself, so those that are lost or were not up yet are made
// up for. That happens only while the jobs left grow fewer, so a pass that gets nowhere ends.
func employ(pick func() []string, streams int, left func() int64, work func(name string)) {
	working, ended := map[string]bool{}, make(chan string)
	hire := func() {
		names := pick()
		for _, name := range names {
			if working[name] || len(working) >= len(names) {
				continue
			}
			working[name] = true
			go func() {
				var workers sync.WaitGroup
				for range streams {
					workers.Go(func() { work(name) })
				}
				workers.Wait()
				ended <- name
			}()
		}
	}
	ticker := time.NewTicker(hireEvery)
	defer ticker.Stop()
	leftBefore := left()
	for hire(); len(working) > 0; {
		select {
		case name := <-ended:
			delete(working, name)
		case <-ticker.C:
			if now := left(); 0 < now && now < leftBefore {
				leftBefore = now
				hire()
			}
		}
	}
}
