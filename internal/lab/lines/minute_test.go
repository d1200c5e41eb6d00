package lines

import (
	"testing"

	"tidewater.example/tidewater/internal/lab/effort"
)

// A steadyPath is a path of 160 ms, with a load that lasts a minute.
type steadyPath struct {
	Quality
	offered     float64
	yields      bool
	disturb     func(*rig) // after 5 s
	least, most float64    // of the width or the load, whichever is less; a most of 0 is no bound
}

func TestALinkKeepsItsShareAndAShortQueueForAMinute(t *testing.T) {
	effort.Long(t)
	t.Parallel()
	short := func(width, loss float64) Quality { return Quality{Width: width, Queue: 50 * ms, Loss: loss} }
	deep := func(width float64) Quality { return Quality{Width: width, Queue: 2 * second} }
	for name, path := range map[string]steadyPath{
		"narrow":               {Quality: short(20*Mbit, 0), offered: 50 * Mbit, least: 0.8},
		"with a deep queue":    {Quality: deep(20 * Mbit), offered: 50 * Mbit, least: 0.8},
		"narrow and lossy":     {Quality: short(100*Mbit, 0.01), offered: 200 * Mbit, least: 0.8},
		"wide":                 {Quality: short(1000*Mbit, 0.001), offered: 300 * Mbit, least: 0.8},
		"a bad line":           {Quality: short(150*Mbit, 0.3), offered: 2 * Mbit, least: 0.95},
		"beside a transfer":    {Quality: short(100*Mbit, 0), offered: 50 * Mbit, least: 0.8, disturb: func(r *rig) { r.there.Delay += 45 * ms }},
		"giving way to nobody": {Quality: deep(50 * Mbit), offered: 200 * Mbit, yields: true, least: 0.7},
		"giving way to others": {Quality: deep(50 * Mbit), offered: 200 * Mbit, yields: true, most: 0.1, disturb: func(r *rig) { r.others(46 * Mbit) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path.Delay = 80 * ms
			r := newRig(1, path.Quality)
			f := r.flow(path.offered, true)
			f.near.Yield(path.yields)
			if r.run(5 * second); path.disturb != nil {
				path.disturb(r)
			}
			r.run(25 * second)
			f.restart()
			r.run(30 * second)
			share := f.rate() / min(path.Width, path.offered)
			expect(t, share >= path.least && (path.most == 0 || share <= path.most) && r.there.LongestQueue <= 80*ms, f)
		})
	}
}
