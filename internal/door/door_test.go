package door_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/door"
	"tidewater.example/tidewater/internal/lab/bubble"
)

func TestCallersShareAVisitAndNeverWaitLongForOneThatHangs(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var visits []int
		disk, one := make(chan error), func(work *int) { *work++ }
		d := door.New(func(work int) error {
			visits = append(visits, work)
			return <-disk
		})
		began := time.Now()
		for range 3 {
			if err := d.Await(one); !errors.Is(err, door.ErrHangs) || !d.Hangs() || time.Since(began) != door.Patience {
				t.Fatalf("after %v the result is %v", time.Since(began), err)
			}
		}
		disk <- nil
		synctest.Wait()
		results, full := make(chan error), errors.New("full")
		for range 5 {
			go func() { results <- d.Await(one) }()
		}
		synctest.Wait()
		disk <- nil
		disk <- full
		for range 5 {
			if err := <-results; !errors.Is(err, full) {
				t.Errorf("a caller is told %v, and not the result of its own visit", err)
			}
		}
		if !slices.Equal(visits, []int{1, 2, 5}) || d.Hangs() {
			t.Errorf("the visits did the work %v; it hangs: %t", visits, d.Hangs())
		}
	})
}
