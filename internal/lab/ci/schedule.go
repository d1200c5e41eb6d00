package main

import (
	"slices"
	"time"
)

// job is a shell command that gets cores of its own. A starved node looks like a stalled one, so no two jobs share a core.
type job struct {
	name    string
	cores   int
	command string
}

var start = time.Now()

type outcome struct {
	job
	lane        []int // its cores
	began, took time.Duration
	usage       usage // of its cores
	output      string
	err         error
}

// schedule runs each job once, whatever becomes of the others. It starts the first jobs that fit the free cores, so long
// jobs belong at the front. A job that asks for more cores than there are gets them all.
func schedule(jobs []job, cores []int, run func(job, []int) outcome) (outcomes []outcome) {
	waiting, free, ended := slices.Clone(jobs), slices.Clone(cores), make(chan outcome)
	for range jobs {
		waiting = slices.DeleteFunc(waiting, func(j job) bool {
			need := min(j.cores, len(cores))
			if need > len(free) {
				return false
			}
			lane := slices.Clone(free[:need])
			free = free[need:]
			go func() {
				began := time.Since(start)
				o := run(j, lane)
				o.job, o.lane, o.began, o.took = j, lane, began, time.Since(start)-began
				ended <- o
			}()
			return true
		})
		o := <-ended
		outcomes, free = append(outcomes, o), slices.Sorted(slices.Values(append(free, o.lane...)))
	}
	return outcomes
}
