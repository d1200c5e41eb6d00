package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/record"
)

// warmUp is how long the step from idle to the full rate is reported apart.
const warmUp = 3 * time.Second

// Spread sums up some waits.
type Spread struct {
	Count int           `json:"count"`
	P50   time.Duration `json:"p50_ns"`
	P99   time.Duration `json:"p99_ns"`
	P999  time.Duration `json:"p999_ns"`
	Worst time.Duration `json:"worst_ns"`
}

func spreadOf(waits []time.Duration) Spread {
	n := len(waits)
	if n == 0 {
		return Spread{}
	}
	waits = slices.Sorted(slices.Values(waits))
	return Spread{n, waits[n/2], waits[n*99/100], waits[n*999/1000], waits[n-1]}
}

func (s Spread) String() string {
	return fmt.Sprintf("%8.1f %8.1f %8.1f %8.1f", ms(s.P50), ms(s.P99), ms(s.P999), ms(s.Worst))
}

func ms(d time.Duration) float64 { return d.Seconds() * 1e3 }

// Region is what the clients of one region met. It judges nothing.
type Region struct {
	Number uint8 `json:"number"`
	// Writes has every valid write after the warm-up, however it ended.
	Writes      Spread        `json:"writes"`
	WorstAtOnce time.Duration `json:"worst_in_warm_up_ns"`
	Echo        Spread        `json:"echo"`
	Mbit        float64       `json:"mbit"` // the most that it sent to one other region, in a second on average
}

// listRegions reports on a run that has surveys.
func (c *run) listRegions() {
	if len(c.record.Surveys) == 0 || len(c.record.Writes) == 0 {
		return
	}
	warm := slices.MinFunc(c.record.Writes, func(a, b record.Write) int { return cmp.Compare(a.Call, b.Call) }).Call.Add(warmUp)
	waits, atOnce := map[uint8][]time.Duration{}, map[uint8]time.Duration{}
	for i := range c.record.Writes {
		if w := &c.record.Writes[i]; w.Contested || w.Flood {
			continue
		} else if w.Call < warm {
			atOnce[w.Region] = max(atOnce[w.Region], w.Return.Sub(w.Call))
		} else {
			waits[w.Region] = append(waits[w.Region], w.Return.Sub(w.Call))
		}
	}
	regions := map[uint8]Region{}
	for _, s := range c.record.Surveys {
		regions[s.Region] = Region{s.Region, spreadOf(waits[s.Region]), atOnce[s.Region], spreadOf(s.Echoes), s.Mbit}
	}
	for _, number := range slices.Sorted(maps.Keys(regions)) {
		c.Regions = append(c.Regions, regions[number])
	}
}

func (r *Report) describeRegions(b *strings.Builder) {
	if len(r.Regions) > 0 {
		fmt.Fprintf(b, "region    writes   p50 ms      p99    p99.9    worst | first %v | echo p50      p99    p99.9    worst | Mbit/s out\n", warmUp)
	}
	for _, region := range r.Regions {
		fmt.Fprintf(b, "%-7d %8d %v | %8.1f | %v | %10.1f\n", region.Number, region.Writes.Count, region.Writes, ms(region.WorstAtOnce), region.Echo, region.Mbit)
	}
	if len(r.Regions) > 0 {
		fmt.Fprintf(b, "leaders %s\n", strings.Join(r.Leaders, " "))
	}
}
