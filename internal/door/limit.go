package door

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// ErrGivenUp means that a Limit has given up on a task, which may still be done later.
var ErrGivenUp = errors.New("has not answered")

// Limit bounds how long a command waits for a folder's disk. Without a Dir it bounds nothing.
type Limit struct {
	Dir      string
	Patience time.Duration
}

// Do runs a short task. After ErrGivenUp the caller must not touch what the task writes.
func (l Limit) Do(task func() error) error {
	if l.Dir == "" {
		return task()
	}
	select {
	case err := <-begin(task):
		return err
	case <-time.After(l.Patience):
		return fmt.Errorf("the disk of %s %w", l.Dir, ErrGivenUp)
	}
}

// While runs a long task that reads the disk now and then. It gives up once a probe of the disk hangs.
func (l Limit) While(ctx context.Context, probe func() error, task func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for done := begin(func() error { return task(ctx) }); ; {
		select {
		case err := <-done:
			return err
		case <-time.After(time.Second):
			if err := l.Do(probe); errors.Is(err, ErrGivenUp) && len(done) == 0 {
				return err
			}
		}
	}
}

// Read is Do for a task that has a result.
func Read[T any](l Limit, task func() (T, error)) (none T, _ error) {
	var result T
	if err := l.Do(func() (err error) { result, err = task(); return err }); err != nil {
		return none, err
	}
	return result, nil
}

func begin(task func() error) <-chan error {
	done := make(chan error, 1)
	go func() { done <- task() }()
	return done
}
