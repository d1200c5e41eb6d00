package state

import "tidewater.example/tidewater/internal/node/state/rowcache"

// HeapBytes returns how much of a cache of this size can lie on Go's heap, where it counts against the
// collector's limit.
func HeapBytes(cacheBytes int64) (bytes int64) {
	config := Config{CacheBytes: cacheBytes}.withDefaults()
	if blocksOnHeap {
		bytes += config.blockCacheBytes() * 5 / 4 // Go rounds each block up to a size class
	}
	if rowcache.OnHeap {
		bytes += config.rowCacheBytes()
	}
	return bytes
}
