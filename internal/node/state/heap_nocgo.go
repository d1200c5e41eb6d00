//go:build !cgo

package state

// Without cgo, as releases are built, Pebble takes its blocks from Go.
const blocksOnHeap = true
