package braid

import (
	"bytes"
	"math/bits"
)

const (
	// A report covers the datagrams since so many reports ago, since those may be lost too.
	coveredReports = 8
	leastCovered   = 64
	mostCovered    = 4096
)

// arrivals is a report's word on the latest datagrams.
type arrivals struct {
	newest  uint64 // zero if none has ever come
	covered uint64 // how many, back from that one
	missing string // a bit for each of them, the newest first, without the zeros at the end
}

func (a *arrivals) has(number uint64) (came, known bool) {
	back := a.newest - number
	known = back < a.covered
	return known && (back/8 >= uint64(len(a.missing)) || a.missing[back/8]&(1<<(back%8)) == 0), known
}

// latelyMissing counts those of the last 32.
func (a *arrivals) latelyMissing() (count int) {
	for i := range min(len(a.missing), 4) {
		count += bits.OnesCount8(a.missing[i])
	}
	return count
}

// An arrivalLog remembers which of the latest datagrams have come.
type arrivalLog struct {
	newest   uint64
	came     [mostCovered]bool      // by number, in a ring
	reported [coveredReports]uint64 // the newest at each of the last reports, the oldest first
}

// add tells whether a datagram is new. One that is too old to tell is not.
func (l *arrivalLog) add(number uint64) (fresh bool) {
	if number > l.newest {
		for back := range min(number-l.newest, mostCovered) {
			l.came[(number-back)%mostCovered] = false
		}
		l.newest = number
	}
	if l.newest-number >= mostCovered || l.came[number%mostCovered] {
		return false
	}
	l.came[number%mostCovered] = true
	return true
}

func (l *arrivalLog) report() arrivals {
	covered := min(max(l.newest-l.reported[0], leastCovered), mostCovered, l.newest)
	copy(l.reported[:], l.reported[1:])
	l.reported[coveredReports-1] = l.newest
	var missing [mostCovered / 8]byte
	for back := range covered {
		if !l.came[(l.newest-back)%mostCovered] {
			missing[back/8] |= 1 << (back % 8)
		}
	}
	return arrivals{l.newest, covered, string(bytes.TrimRight(missing[:], "\x00"))}
}
