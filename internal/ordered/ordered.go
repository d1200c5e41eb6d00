// Package ordered runs work in parallel, and keeps its results in order.
package ordered

import (
	"iter"
	"sync"
)

// Map yields work's result for each input, in order, while it works on about depth later inputs
// at once. No goroutine outlives the loop.
func Map[In, Out any](inputs iter.Seq[In], depth int, work func(In) Out) iter.Seq[Out] {
	type job struct {
		input  In
		result chan Out
	}
	return func(yield func(Out) bool) {
		pending, stop := make(chan chan Out, depth), make(chan struct{})
		var workers sync.WaitGroup
		jobs := make(chan job)
		runJobs := func() { // Growing the stack of a new goroutine can cost as much as a job.
			for j := range jobs {
				j.result <- work(j.input)
			}
		}
		workers.Go(func() {
			defer close(pending)
			defer close(jobs)
			for input := range inputs {
				next := job{input, make(chan Out, 1)}
				pending <- next.result
				select {
				case jobs <- next:
				default:
					workers.Go(runJobs)
					jobs <- next
				}
				select {
				case <-stop:
					return
				default:
				}
			}
		})
		defer func() {
			close(stop)
			for range pending { // which makes room for a last job
			}
			workers.Wait()
		}()
		for result := range pending {
			if !yield(<-result) {
				return
			}
		}
	}
}

// Each calls work for every input, from so many goroutines.
func Each[In any](inputs []In, workers int, work func(In)) {
	var all sync.WaitGroup
	for first := range min(workers, len(inputs)) {
		all.Go(func() {
			for i := first; i < len(inputs); i += workers {
				work(inputs[i])
			}
		})
	}
	all.Wait()
}

// Chunks is slices.Chunk for a sequence.
func Chunks[In any](inputs iter.Seq[In], size int) iter.Seq[[]In] {
	return func(yield func([]In) bool) {
		var chunk []In
		for input := range inputs {
			if chunk = append(chunk, input); len(chunk) == size {
				if !yield(chunk) {
					return
				}
				chunk = nil
			}
		}
		if len(chunk) > 0 {
			yield(chunk)
		}
	}
}
