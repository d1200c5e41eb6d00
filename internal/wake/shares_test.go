package wake

import (
	"sync"
	"testing"
)

func TestEachShareIsDoneOnceWhenFinishReturns(t *testing.T) {
	var helpers sync.WaitGroup
	defer helpers.Wait()
	for worth := range 4 {
		done := make([]int, 3000)
		shares := Shares[int]{Do: func(i int) { done[i]++ }, Worth: worth}
		for handed, count := 0, 1; handed+count <= len(done); handed, count = handed+count, count%17+1 {
			for i := range count {
				if shares.Hand(handed + i); i%5 == 0 {
					helpers.Go(shares.Help)
				}
			}
			shares.Finish()
			for i, times := range done[:handed+count] {
				if times != 1 {
					t.Fatalf("share %d has been done %d times", i, times)
				}
			}
		}
	}
}
