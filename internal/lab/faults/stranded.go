package faults

import (
	"fmt"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/trade"
)

// stranded cuts the clients off from the leader or from all but the leader, in one direction or both,
// while the nodes stay connected. They must still write and read, and be told the truth. One such
// leader in three then dies.
func stranded(l *local, round int) {
	order := l.lineUp(true)
	victims, directions := order[:1], 1+l.draw.IntN(3)
	if round%4 == 3 {
		victims = order[1:]
	}
	end := l.begin(record.Fault{Kind: "strand", Nodes: victims})
	var lifts []func()
	for _, name := range victims {
		for region := range l.regions {
			if directions&1 != 0 {
				lifts = append(lifts, l.links.Impose(clientsIn(region+1), name, cut))
			}
			if directions&2 != 0 {
				lifts = append(lifts, l.links.Impose(name, clientsIn(region+1), cut))
			}
		}
	}
	l.tryStranded(round)
	if round%4 == 2 {
		end() // the links stay cut, but to a node that no longer leads
		end = func() {}
		l.strike("kill", outlast, victims...)
	}
	for _, lift := range lifts {
		lift()
	}
	end()
}

// tryStranded takes longer than the bound. It writes and reads before and after the SDK has noticed the cut.
func (l *local) tryStranded(round int) {
	c := l.load.Client(l.Genesis.Charter.Members[0].Name)
	var steps []func()
	for i, delay := range []time.Duration{0, time.Second, outlast - time.Second/2} {
		key := fmt.Sprint("stranded/", round, "/", i)
		steps = append(steps, after(delay, func() { l.TryOnce(c, trade.AppendRecord(key, key, nil, false), time.Second/2) }), after(delay, func() { l.tryRead(c, key) }))
	}
	together(append(steps, func() { time.Sleep(outlast) })...)
}
