package braid

import (
	"runtime"
	"testing"
)

// A dishonest peer may send full packets of parity that rebuild to next to nothing, in a lane that it never opens.
func TestALaneThatNobodyReadsHoldsOnlyItsBytes(t *testing.T) {
	const blocks = 20_000
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	b, body := New(t.Context()), make([]byte, lengthSize+pieceBytes)
	before := heap()
	for block := range uint64(blocks) {
		body[1] = byte(block % 2)
		s := shard{lane: 1, block: block, index: 1, data: 1, parity: 1, body: parityOf([][]byte{body}, 1)[0]}
		if err := b.receive(s.append(nil), 0); err != nil {
			t.Fatal(err)
		}
	}
	if held, passed := heap()-before, b.in.inboxes[1].passed; passed != blocks/2 || held > blocks*pieceBytes/4 {
		t.Errorf("%d bytes of the lane hold %d bytes of memory", passed, held)
	}
	runtime.KeepAlive(b)
}
