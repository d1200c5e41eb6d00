//go:build cgo

package state

// With cgo, Pebble takes its blocks from the C allocator.
const blocksOnHeap = false
