package generate

import (
	"fmt"
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater/internal/lab/workload"
	"tidewater.example/tidewater/trade"
)

// model runs the traffic's generator on a goroutine of its own. It does what it is asked in order, so a seed still fixes the ledger.
type model struct {
	traffic *workload.Generator
	tasks   chan func()
	running sync.WaitGroup
	failure atomic.Pointer[error]
}

// result is what became of a step that no rule denied.
type result struct {
	step     *workload.Step
	earlier  bool // another write had used its version
	position uint64
}

func startModel(traffic *workload.Generator) *model {
	m := &model{traffic: traffic, tasks: make(chan func(), 2*roundsAhead)}
	m.running.Go(func() {
		for task := range m.tasks {
			task()
		}
	})
	return m
}

// next asks for so many steps, and returns what waits for them.
func (m *model) next(count uint64) func() []workload.Step {
	made := make(chan []workload.Step, 1)
	m.tasks <- func() {
		steps := make([]workload.Step, count)
		for i := range steps {
			steps[i] = m.traffic.Next()
		}
		made <- steps
	}
	return sync.OnceValue(func() []workload.Step { return <-made })
}

// done passes results on. A wrong one shows later, in err.
func (m *model) done(results []result) {
	m.tasks <- func() {
		for _, r := range results {
			outcome := workload.Saved
			if r.earlier {
				outcome = workload.Conflict
			}
			if err := m.traffic.Done(r.step, outcome, r.position); err != nil {
				m.failure.CompareAndSwap(nil, new(fmt.Errorf("%s: %w", trade.Describe(r.step.Write), err)))
			}
		}
	}
}

func (m *model) err() error {
	if failure := m.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// finish waits for all that has been asked.
func (m *model) finish() error {
	close(m.tasks)
	m.running.Wait()
	return m.err()
}
