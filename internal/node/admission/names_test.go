package admission

import (
	"testing"
	"time"
	"unsafe"
)

// A line's name comes inside a peer's frame, and the line stays for good.
func TestALineKeepsNoFrameAlive(t *testing.T) {
	q, frame := NewQueue[int](func() time.Duration { return 0 }, nil), []byte("bank1 and a megabyte more")
	q.Offer(Line{Member: unsafe.String(&frame[0], len("bank1"))}, 1, 0)
	if clear(frame); q.lines[Line{Member: "bank1"}] == nil {
		t.Error("the line's name is part of the frame")
	}
}
