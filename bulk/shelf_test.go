package bulk

import (
	"iter"
	"testing"

	"tidewater.example/tidewater/client"
)

func TestASourceCanBeIssuedTwice(t *testing.T) {
	faulty := &shelf{whole: map[int]*Item{0: {Skipped: true, settled: make(chan struct{})}}, packed: make([][]byte, 2)}
	faulty.whole[1] = &Item{Skipped: true, repeats: faulty.whole[0]}
	for range 2 {
		next, stop := iter.Pull(Issue(t.Context(), new(client.Client), faulty.all, nil))
		first, _ := next()
		second, _ := next()
		if stop(); second.repeats.settled != first.settled {
			t.Error("the repeat does not wait for the first item of its own pass")
		}
	}
}
