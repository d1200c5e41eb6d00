package faults

import (
	"errors"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/record"
)

// cutOff parts the region of all the clients from the others. The majority goes on, but no client reaches it.
func cutOff(l *local, _ int) {
	const length = 8 * time.Second
	if l.config.ClientsIn == 0 {
		l.must(errors.New("the scenario cut-off needs --clients-in"))
		return
	}
	isInside := func(name string) bool { return l.regionOf(name) == l.config.ClientsIn }
	outside := slices.DeleteFunc(slices.Clone(l.voters), isInside)
	inside := slices.DeleteFunc(slices.Clone(l.voters), func(name string) bool { return !isInside(name) })
	end := l.begin(record.Fault{Kind: "cut-off", Nodes: inside, Down: outside})
	lift := l.strandFrom(append(inside, clientsIn(l.config.ClientsIn)), outside)
	time.Sleep(length)
	lift()
	end()
	time.Sleep(length) // new writes must meet the backlog
}
