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
		shares := NewShares(worth, func(i int) { done[i]++ })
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

func TestSharesThatNobodyTakesDoNotPileUp(t *testing.T) {
	const count = 3 * maxWaitingShares
	done := 0
	shares := NewShares(count, func(int) { done++ })
	for i := range count {
		shares.Hand(i)
	}
	if done != count-maxWaitingShares {
		t.Fatalf("%d shares wait", count-done)
	}
	if shares.Finish(); done != count {
		t.Fatalf("%d of %d shares are done", done, count)
	}
}
