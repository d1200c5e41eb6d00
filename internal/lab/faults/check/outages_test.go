package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/record"
)

func TestEachOutageIsReportedWithItsBacklogAndWorstWait(t *testing.T) {
	s := newStory()
	at := func(milliseconds int) record.Instant {
		return s.now.Add(time.Duration(milliseconds) * time.Millisecond)
	}
	down := func(from, to int, nodes ...string) {
		s.Faults = append(s.Faults, record.Fault{Kind: "test", From: at(from), To: at(to), Down: nodes})
	}
	write := func(call, answer int) {
		s.Writes = append(s.Writes, record.Write{ID: 1, Contested: true, Result: record.Refused, Call: at(call), Return: at(answer)})
	}
	write(0, 10)
	down(100, 500, "n1", "n2", "n3") // one majority gives way to another, with no outage
	down(500, 900, "n4", "n5", "n6")

	down(1000, 5000, "n1", "n2", "n3", "n4")
	down(1000, 5500, "n5", "n6", "n7")
	write(2000, 5300)
	write(3000, 5700)
	write(5100, 6000) // behind the backlog
	write(7000, 8500) // long after it

	down(9000, 10_000, "n1", "n2", "n3", "n4")
	write(9500, 12_000)
	down(10_400, 20_000, "n4", "n5", "n6", "n7")

	report := s.judge(t)
	const ms = time.Millisecond
	want := []Outage{
		{From: at(1000), Back: at(5000), Waiting: 2, WorstWait: 900 * ms, Drained: 700 * ms, WorstNew: 900 * ms},
		{From: at(9000), Back: at(10_000), Waiting: 1, WorstWait: 400 * ms, Drained: 2000 * ms},
		{From: at(10_400)},
	}
	if !slices.Equal(report.Outages, want) || strings.Count(report.String(), "\noutage ") != len(want) {
		t.Errorf("want %v, got\n%v", want, report)
	}
}
