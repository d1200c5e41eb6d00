package sim

import (
	"bytes"
	"io"
	"testing"
	"time"
)

func TestWithRottingLogs(t *testing.T) {
	playSeeds(t, func(seed uint64, trace io.Writer) Result {
		return run(seed, trace, func(w *world) { w.weather.rot = oneOf(w.random, 0.2, 0.6) })
	}, "logs patched", "gaps given up", "progress demanded")
}

func TestTwoLogsRotWhileAllAreDown(t *testing.T) {
	story(t, 3, func(s *stage) {
		s.free = true
		old, last := s.save(1), s.save(1)
		s.settle()
		s.runFor(time.Second)
		first, err := s.node(1).ledger.Entry(s.node(1).ledger.Committed() - 4)
		must(err)
		s.kill(1, 2, 3)
		for n := 1; n <= 2; n++ {
			s.machine(n).rotten = true
			s.flip(s.machine(n), func(data []byte) int { return bytes.Index(data, first[:16]) })
		}
		s.restart(1, 2)
		s.runFor(5 * time.Second)
		s.expect(s.machine(1).mending && s.machine(2).mending, "the two wait for the entries")
		s.restart(3)
		s.recover(old, last)
		s.expect(s.counts["logs patched"] > 0, "they took them from the third")
	})
}
