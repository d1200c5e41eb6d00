// Package regions joins network namespaces by long links, packet by packet, so that the kernel's real TCP
// meets distance, loss and a narrow pipe on one machine. It needs Linux and root. The namespaces have no
// names and no way out, so they change nothing on the machine, and end with the process.
package regions

import (
	"errors"
	"fmt"
	"time"
)

// MaxRegions is the most regions that a map may have.
const MaxRegions = 16

// Map says how the regions, numbered from 1, are joined. Inside a region packets arrive at once.
type Map struct {
	// RoundTrips has one for each pair of regions, in the order 1–2, 1–3, … 1–N, 2–3, …
	RoundTrips []time.Duration
	Jitter     time.Duration // the most that is added to a round trip at random
	Quality
	NoDatagrams bool   // no UDP passes between regions, but for the echoes
	TCP         string // the congestion control in every namespace
}

// Quality is what can change about the links between regions while they run.
type Quality struct {
	LossPercent float64 // of packets, each way
	Mbit        float64 // what one region may send to another in a second; 0 is no limit
	Policed     bool    // the pipe has no queue: it lets a short burst through at once, and drops the rest
}

// Regions returns how many regions there are, or 0 if no number of them has that many pairs.
func (m Map) Regions() int {
	for count := 2; count <= MaxRegions; count++ {
		if count*(count-1)/2 == len(m.RoundTrips) {
			return count
		}
	}
	return 0
}

// RoundTrip returns the round trip between two regions.
func (m Map) RoundTrip(a, b int) time.Duration {
	if a == b {
		return 0
	}
	a, b = min(a, b), max(a, b)
	return m.RoundTrips[(a-1)*(2*m.Regions()-a)/2+b-a-1]
}

// Check refuses a map that cannot be built.
func (m Map) Check() error {
	if m.Regions() == 0 {
		return fmt.Errorf("2 to %d regions need a round trip for each pair (1, 3, 6, 10, … of them), not %d", MaxRegions, len(m.RoundTrips))
	}
	for _, span := range append([]time.Duration{m.Jitter}, m.RoundTrips...) {
		if span < 0 || span > 10*time.Second {
			return fmt.Errorf("round trips and jitter are from 0 to 10s, not %v", span)
		}
	}
	if !(m.LossPercent >= 0 && m.LossPercent <= 100) {
		return errors.New("the loss is from 0 to 100 percent")
	}
	if !(m.Mbit == 0 || m.Mbit >= 1 && m.Mbit <= 1e6) {
		return errors.New("a pipe carries 1 to 1,000,000 Mbit/s, or 0 for no limit")
	}
	return nil
}
