// Package hedge keeps a dead path from costing a timeout. When an attempt has been silent for a short pause, the next
// begins beside it, and the first to succeed is taken. The earlier ones go on meanwhile, so a path that is only slow
// loses nothing.
package hedge

import (
	"cmp"
	"context"
	"errors"
	"net"
	"time"
)

// An attempt is ended once so many later ones have begun, so a long outage piles up no sockets. But the first, and
// one in every patientEvery, runs to its own end, since the path may be slow rather than dead.
const (
	mostLater    = 5
	patientEvery = 8
)

// Race says how to reach something.
type Race[T any] struct {
	// Attempt makes the attempt with the given number, from 0. It must return soon once ctx ends, and what it
	// has returned must outlive ctx.
	Attempt func(ctx context.Context, number int) (T, error)
	// Pause is the silence after which another attempt begins.
	Pause time.Duration
	// Wanted, if set, is asked after each pause whether another attempt would help.
	Wanted func() bool
	// Discard, if set, disposes of a success that came second.
	Discard func(T)
}

type outcome[T any] struct {
	value T
	err   error
}

// Among tries each of so many different ways once, in order. A failure begins the next at once. If all fail it
// returns the first error.
func (r Race[T]) Among(ctx context.Context, ways int) (T, error) {
	return r.run(ctx, func(begun int) bool { return begun < ways }, func(error) bool { return false })
}

// Repeat tries one way over and over, until an attempt gets an answer or ctx ends. A refusal is an answer, and a timeout is none.
func (r Race[T]) Repeat(ctx context.Context) (T, error) {
	return r.run(ctx, func(int) bool { return true }, func(err error) bool { return !TimedOut(err) })
}

// TimedOut tells whether an error stands for silence.
func TimedOut(err error) bool {
	failure, ok := errors.AsType[net.Error](err)
	return ok && failure.Timeout()
}

// run returns only once all its attempts have ended.
func (r Race[T]) run(ctx context.Context, more func(begun int) bool, decides func(error) bool) (none T, failure error) {
	ctx, endAll := context.WithCancel(ctx)
	var latest [mostLater]context.CancelFunc
	ended, begun, open := make(chan outcome[T]), 0, 0
	defer func() {
		endAll()
		for range open {
			if late := <-ended; late.err == nil && r.Discard != nil {
				r.Discard(late.value)
			}
		}
	}()
	silence := time.NewTicker(r.Pause)
	defer silence.Stop()
	begin := func() {
		number := begun
		if number > 0 && (!more(number) || ctx.Err() != nil) {
			return
		}
		if old := number - mostLater; old > 0 && old%patientEvery != 0 {
			latest[old%mostLater]()
		}
		own, cancel := context.WithCancel(ctx)
		latest[number%mostLater], begun, open = cancel, begun+1, open+1
		silence.Reset(r.Pause)
		go func() {
			defer cancel()
			value, err := r.Attempt(own, number)
			if err != nil && own.Err() != nil && ctx.Err() == nil {
				err = context.DeadlineExceeded // it was ended for its age
			}
			ended <- outcome[T]{value, err}
		}()
	}
	for begin(); open > 0; {
		select {
		case <-silence.C:
			if r.Wanted == nil || r.Wanted() {
				begin()
			}
		case o := <-ended:
			if open--; o.err == nil || decides(o.err) {
				return o.value, o.err
			}
			if failure = cmp.Or(failure, o.err); open == 0 || !TimedOut(o.err) {
				begin()
			}
		}
	}
	return none, failure
}
