package audit

import (
	"iter"
	"runtime"
	"slices"

	"tidewater.example/tidewater/internal/ordered"
)

// batch is consecutive entries. With an error, the stream ends after them.
type batch struct {
	first   uint64
	entries [][]byte
	err     error
}

// steps counts from first up to end.
func steps(first, end, step uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for n := first; n < end && yield(n); {
			n += step
		}
	}
}

// InParallel yields work's result for each input, in order, and keeps all cores busy.
func InParallel[In, Out any](inputs []In, work func(In) Out) iter.Seq[Out] {
	return ordered.Map(slices.Values(inputs), 2*runtime.GOMAXPROCS(0), work)
}
