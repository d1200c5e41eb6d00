package main

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"
)

func TestEachJobRunsOnceOnCoresOfItsOwn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var jobs []job
		for i := range 1 + random.IntN(20) {
			jobs = append(jobs, job{name: fmt.Sprint(i), cores: 1 + random.IntN(7)})
		}
		var taken [5]atomic.Bool
		outcomes := schedule(jobs, []int{0, 1, 2, 3, 4}, func(j job, lane []int) (o outcome) {
			for _, core := range lane {
				if taken[core].Swap(true) || len(lane) != min(j.cores, len(taken)) {
					t.Errorf("%v got the cores %v, of which %d may be taken", j, lane, core)
				}
				defer taken[core].Store(false)
			}
			if runtime.Gosched(); j.name == "0" {
				o.err = errors.New("planted")
			}
			return o
		})
		ran := map[string]bool{}
		for _, o := range outcomes {
			ran[o.name] = true
		}
		if len(ran) != len(jobs) || report(io.Discard, outcomes) {
			t.Fatalf("of %d jobs these ran, or the failure passed: %v", len(jobs), ran)
		}
	}
}
