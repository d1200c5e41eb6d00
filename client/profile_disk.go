package client

import (
	"context"
	"time"

	"tidewater.example/tidewater/internal/door"
)

// A profile may lie on a share that is slow, or hangs. So no goroutine that a caller or Close must wait for touches its disk.
// The session has a door.Door, whose visits all answers share. What no call needs is left to tendProfile. A call that cannot do
// without the disk goes through onDisk, and waits no longer than it would for a node.

const (
	// maxDiskTasks bounds the threads that a hung disk can hold.
	maxDiskTasks = 64
	// leastDiskPatience applies where Options.Timeout, which is meant for nodes, is less.
	leastDiskPatience = 10 * time.Second
	// keyChangeSteps is about the most steps of a change of keys, each of which may take a whole timeout.
	keyChangeSteps = 20
)

// profileDisk is safe for concurrent use.
type profileDisk struct {
	dir      string
	patience time.Duration // of a call whose context has no deadline
	tasks    chan struct{}
	life     context.Context
}

func newProfileDisk(life context.Context, dir string, options Options) profileDisk {
	return profileDisk{life: life, dir: dir, patience: min(max(options.Timeout, leastDiskPatience), time.Hour), tasks: make(chan struct{}, maxDiskTasks)}
}

// start runs a task as soon as there is room, unless ctx ends first. The channel is closed once the task is done.
func (d profileDisk) start(ctx context.Context, task func()) <-chan struct{} {
	done := make(chan struct{})
	select {
	case d.tasks <- struct{}{}: // even if ctx has ended, so that a sound disk is not blamed
	default:
		select {
		case d.tasks <- struct{}{}:
		case <-ctx.Done():
			return done
		}
	}
	go func() {
		task()
		<-d.tasks
		close(done)
	}()
	return done
}

// bound returns a context that also ends with the client and, unless it has a deadline, after the time for some steps.
// It sets no deadline, which would replace each step's own timeout.
func (d profileDisk) bound(ctx context.Context, steps int) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	unwatch := context.AfterFunc(d.life, func() { cancel(errClosed()) })
	timer := time.AfterFunc(time.Duration(steps)*d.patience, func() { cancel(context.DeadlineExceeded) })
	if _, bounded := ctx.Deadline(); bounded {
		timer.Stop()
	}
	return ctx, func() {
		unwatch()
		timer.Stop()
		cancel(nil)
	}
}

// onDisk returns what a task returns, or else NotNow. The task may then still be done later.
func onDisk[T any](ctx context.Context, d profileDisk, task func() (T, error)) (T, error) {
	waiting, release := d.bound(ctx, 1)
	defer release()
	var result, none T
	var err error
	select {
	case <-d.start(waiting, func() { result, err = task() }):
		return result, err
	case <-waiting.Done():
		return none, gaveUp(ctx, errorf(NotNow, ruleProfile, "the disk of %s has not answered", d.dir))
	}
}

// changeOnDisk is onDisk for a change of keys, whose steps go to the disk and the ledger in turn. When its time is up
// it has a moment to say how far it has got. One that is left behind sends nothing more, and holds the profile's lock until it ends.
func changeOnDisk[T any](ctx context.Context, d profileDisk, steps func(context.Context) (T, error)) (T, error) {
	waiting, release := d.bound(ctx, keyChangeSteps)
	defer release()
	var result, none T
	var err error
	done := d.start(waiting, func() { result, err = steps(waiting) })
	select {
	case <-done:
	case <-waiting.Done():
	}
	if door.Wait(done) {
		return result, err
	}
	e := gaveUp(ctx, errorf(NotNow, ruleProfile, "a profile's disk or HSM has not answered; the same call finishes the change once it does"))
	e.Result, e.MayBeSaved = Unknown, true
	return none, e
}
