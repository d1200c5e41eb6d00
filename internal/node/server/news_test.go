package server

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/node/replica"
)

func TestOwnVerdictsDoNotWaitForTheDeskAndKeepTheirPlace(t *testing.T) {
	withClearanceAsker(t, func(c *clearanceAsker) {
		for clearance := range uint64(3) {
			c.offer(clearance+1, intake.MaxBatchWrites)
		}
		c.expect("while the leader has enough of this member's", 1, 2)
		verdicts := []intake.Verdict{{ID: c.sent[0].ID}}
		c.Name = "n1" // whose verdicts the desk takes
		c.desk.Lock()
		c.sendVerdicts("n1", &intake.Message{Verdicts: verdicts, At: intake.Point{Term: 1, Size: 9}})
		c.desk.news.add(func(time.Duration) { c.desk.status = replica.Status{} }) // with no leader, nothing more would leave
		c.desk.Unlock()
		c.Name = "n2"
		clear(verdicts) // as the judge does
		c.expect("before anyone has come to the desk")
		c.wait(0)
		c.expect("once somebody has", 3)
	})
}
