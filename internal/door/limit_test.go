package door

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/bubble"
)

func TestALongTaskGoesOnOnlyWhileItsDiskAnswers(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		for probeTime, want := range map[time.Duration]error{time.Second: nil, time.Minute: ErrGivenUp} {
			probe := func() error { time.Sleep(probeTime); return nil }
			err := Limit{"profile", 10 * time.Second}.While(t.Context(), probe, func(context.Context) error { time.Sleep(time.Hour); return nil })
			if !errors.Is(err, want) {
				t.Errorf("beside probes of %v it gives %v", probeTime, err)
			}
		}
		time.Sleep(time.Hour)
	})
}
