package node

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/bubble"
)

func TestAVolumeThatHangsIsOverdueWithinSixSeconds(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var tried toucher
		answers := make(chan struct{})
		defer close(answers)
		go tried.run(t.Context(), func() { <-answers })
		answers <- struct{}{} // It hangs just after a try, which is the worst moment.
		time.Sleep(6 * time.Second)
		if wait := tried.wait(); wait <= stallLimit {
			t.Errorf("the read has waited %v", wait)
		}
	})
}
