package state

import (
	"runtime"
	"unsafe"
)

// One core prepares a workspace and another uses it, so nearly each of its cache lines is a miss there. In loops as
// short as these the processor waits for many misses together, where the code that follows would meet them one by one.
// The sums only keep the compiler from leaving the reads out.

const cacheLine = 64

// touch brings all that the ordered goroutine reads of a workspace into this core's cache.
//
//go:noinline
func (w *workspace) touch() (sum uint64) {
	sum = touchArray(w.rows.rows) + touchArray(w.bodies) + touchArray(w.requests) + touchArray(w.signed) + touchArray(w.writes)
	changes, room := w.sketcher.Memory()
	sum += touchArray(changes) + touchArray(room) + touchArray(w.rows.bytes)
	for _, body := range w.bodies {
		sum += touchArray(body[:min(len(body), 2*cacheLine)])
	}
	for i := range w.requests {
		if member := w.requests[i].Member; member != "" {
			sum += uint64(member[0])
		}
	}
	return sum
}

// claimBuckets takes the rows' buckets from the core that has fetched the rows. Reading would only share them, and each
// atomic store would then wait for that core in turn. Plain stores wait together.
func (f *fetchedRows) claimBuckets() {
	for i := range f.rows {
		f.log.lineOf(f.rows[i].hash).claim = 0
	}
}

// touchRoom fetches the lines that a workspace's versions will go into. Otherwise the store that publishes each
// version would wait for them.
//
//go:noinline
func (l *versionLog) touchRoom(w *workspace) uint64 {
	changes, room := w.sketcher.Memory()
	return touchArray(l.last[:min(len(l.last), versionHead*len(changes)+len(room)+len(w.rows.bytes))])
}

//go:noinline
func (f *fetchedRows) touchBuckets() (sum uint64) {
	for i := range f.rows {
		sum += f.log.head(f.rows[i].hash).Load()
	}
	return sum
}

// touch fetches the next few versions from a place on, short of end, and returns how far it has come.
//
//go:noinline
func (l *versionLog) touch(from, end address) address {
	const ahead = 4 << 10
	versions := l.at(from)
	versions = versions[:min(address(len(versions)), ahead, end-from)]
	runtime.KeepAlive(touchArray(versions))
	return from + address(len(versions))
}

func touchArray[T any](array []T) (sum uint64) {
	if len(array) == 0 {
		return 0
	}
	b := unsafe.Slice((*byte)(unsafe.Pointer(&array[0])), uintptr(len(array))*unsafe.Sizeof(array[0]))
	for i := 0; i < len(b); i += cacheLine {
		sum += uint64(b[i])
	}
	return sum + uint64(b[len(b)-1])
}
