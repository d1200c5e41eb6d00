package node

import (
	"math"
	"testing"

	"tidewater.example/tidewater/internal/node/hub"
	"tidewater.example/tidewater/internal/node/state"
)

func TestTheCacheAndTheHeapFitTheProcess(t *testing.T) {
	for _, wanted := range []int64{1 << 20, state.DefaultCacheBytes, 6 << 30} {
		for _, usable := range []int64{256 << 20, 1 << 30, 4 << 30, math.MaxInt64} {
			cache, limit := shareMemory(wanted, usable)
			work := limit - state.HeapBytes(cache)
			if cache <= 0 || work <= 0 || cache+work > usable || wanted+workBytes <= usable && (cache != wanted || work != workBytes) {
				t.Errorf("of %d bytes, a wanted cache of %d gets %d, and the rest of the heap %d", usable, wanted, cache, work)
			}
		}
	}
}

func TestConnectionsLeaveRoomForFilesAndPeers(t *testing.T) {
	for _, files := range []int{256, 1024, 4096, 16384, 65536, math.MaxInt32} {
		all, clients := connectionLimits(files)
		if clients <= 0 || clients >= all || clients > hub.MaxConnections || files-all < min(ownFiles, files/2) {
			t.Errorf("%d files allow %d connections, %d of them clients'", files, all, clients)
		}
	}
	if _, clients := connectionLimits(65536); clients != hub.MaxConnections {
		t.Errorf("the shipped unit allows only %d clients", clients)
	}
}
