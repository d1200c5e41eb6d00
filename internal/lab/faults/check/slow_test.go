package check

import (
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/record"
)

func TestTheReportShowsTheAttemptsAtASlowWrite(t *testing.T) {
	s := newStory()
	s.put(900 * time.Millisecond)
	s.put(1100 * time.Millisecond)
	w := s.put(1500 * time.Millisecond)
	at := func(ms int) record.Instant { return w.Call.Add(time.Duration(ms) * time.Millisecond) }
	w.Attempts = []record.Attempt{{Node: "n1", Sent: at(1)}, {Node: "n2", Sent: at(700), Ended: at(1500), Answer: "saved"}}
	report := s.judge(t)
	const want = "\n        +1ms to n1: no answer\n        +700ms to n2: saved at +1.5s\n"
	if len(report.Slow) != 2 || report.Slow[0].Call != w.Call || !strings.Contains(report.String(), want) || len(report.Broken()) > 0 {
		t.Errorf("the report is\n%v", report)
	}
}
