//go:build linux

package roofline

import (
	"encoding/binary"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// memory holds the costs of reaching memory that is in no cache.
type memory struct {
	copyRate, copyRateAll float64 // on one core, and on all
	miss, overlappedMiss  float64
	tableMiss             float64 // overlapped, within as much as the signature tables take
}

const (
	lineBytes    = 64
	arenaBytes   = 1 << 30
	tablesBytes  = 32 << 20
	missesAtOnce = 32
)

func measureMemory() (m memory, err error) {
	arena, err := pages(arenaBytes)
	if err != nil {
		return m, err
	}
	defer release(arena)
	_ = unix.Madvise(arena, unix.MADV_HUGEPAGE) // if refused, misses cost a page walk more

	m.tableMiss = chase(linked(arena[:tablesBytes]), missesAtOnce)
	m.miss, m.overlappedMiss = chase(linked(arena), 1), chase(arena, missesAtOnce)
	m.copyRate, m.copyRateAll = copyRate(arena, 1), copyRate(arena, runtime.NumCPU())
	return m, nil
}

// linked makes each line name the next in one long cycle, in an order that no prefetcher follows.
// The arena's size must be a power of two.
func linked(arena []byte) []byte {
	lines := uint64(len(arena) / lineBytes)
	for i := range lines {
		next := (i*6364136223846793005 + 1442695040888963407) & (lines - 1)
		binary.LittleEndian.PutUint64(arena[i*lineBytes:], next*lineBytes)
	}
	return arena
}

// chase returns the time for each step, with that many walks under way.
func chase(arena []byte, walks int) float64 {
	at := make([]uint64, walks)
	for i := range at {
		at[i] = uint64(i) * 7919 * lineBytes
	}
	return fastest(func(n int) {
		for range n {
			for i, offset := range at {
				at[i] = binary.LittleEndian.Uint64(arena[offset:])
			}
		}
	}) / float64(walks)
}

// copyRate counts each byte once, though it is both read and written.
func copyRate(arena []byte, cores int) (best float64) {
	share := len(arena) / 2 / cores
	for range 5 {
		began := time.Now()
		_ = together(cores, func(i int) error {
			copy(arena[i*share:][:share], arena[len(arena)/2+i*share:])
			return nil
		})
		best = max(best, float64(share*cores)/time.Since(began).Seconds())
	}
	return best
}
