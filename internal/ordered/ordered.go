// Package ordered runs work in parallel, and keeps its results in order.
package ordered

import "iter"

// Map yields work's result for each input, in order, while it works on about depth later inputs
// at once. No goroutine outlives the loop.
func Map[In, Out any](inputs iter.Seq[In], depth int, work func(In) Out) iter.Seq[Out] {
	return func(yield func(Out) bool) {
		pending, stop := make(chan chan Out, depth), make(chan struct{})
		go func() {
			defer close(pending)
			for input := range inputs {
				result := make(chan Out, 1)
				pending <- result
				go func() { result <- work(input) }()
				select {
				case <-stop:
					return
				default:
				}
			}
		}()
		defer func() {
			close(stop)
			for result := range pending {
				<-result
			}
		}()
		for result := range pending {
			if !yield(<-result) {
				return
			}
		}
	}
}
