package faults

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/trade"
)

// These scenarios try what no fault of the catalog does: an operator's request, one bad time server, and
// clients that give up.

// passLead asks each leader in turn to pass the lead. In every other round some voter dies just then, which may be the heir.
func passLead(l *local, round int) {
	leader, term := l.leader, l.status(l.leader).Term
	ask := func() {
		defer l.begin(record.Fault{Kind: "pass-lead", Nodes: []string{leader}})()
		l.must(syscall.Kill(l.PID(leader), syscall.SIGUSR1))
	}
	if round%2 == 1 {
		victim := l.lineUp(true)[l.draw.IntN(len(l.voters))]
		hit := l.aim(kindNamed("kill"), outlast, []string{victim})
		ask()
		after(between(l.draw, 0, 100*time.Millisecond), hit)()
		return
	}
	ask()
	if !await(20*time.Millisecond, func() bool { return l.status(leader).Term > term }) {
		l.Incident("%s was asked to pass the lead of a healthy network, and nobody took over", leader)
	}
}

// clockJump puts the clock of every running voter hours or years ahead. In every other round the leader is
// cut off meanwhile, so that another has to date the entries.
func clockJump(l *local, round int) {
	defer l.begin(record.Fault{Kind: "clock-jump", Nodes: l.voters})()
	jump := between(l.draw, time.Hour, 2*365*24*time.Hour)
	for _, name := range l.voters {
		l.set(name, hardware{Skew: jump})
		defer l.set(name, hardware{})
	}
	time.Sleep(outlast)
	if round%2 == 1 {
		l.strike("isolate", outlast, l.leader)
	}
}

// wrongStart cuts the power, and starts the voters with clocks that are hours or years off: all or half of them, ahead or
// behind. No node can tell that from an outage of that length. The leader is then killed, and at last the clocks are set.
func wrongStart(l *local, round int) {
	defer l.begin(record.Fault{Kind: record.WrongStart, Nodes: l.voters})()
	skew, wrong := between(l.draw, time.Hour, 2*365*24*time.Hour), l.lineUp(true)
	if round%2 == 1 {
		wrong = wrong[:(len(wrong)+1)/2]
	}
	if round%4 >= 2 {
		skew = -skew
	}
	startWith := func(skews map[string]time.Duration) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.skews = skews
	}
	skews := map[string]time.Duration{}
	for _, name := range wrong {
		skews[name] = skew
	}
	startWith(skews)
	l.aim(kindNamed("power-loss"), time.Second, l.voters)()
	time.Sleep(outlast)
	l.strike("kill", time.Second, l.lineUp(true)[0])
	time.Sleep(outlast)
	startWith(nil)
	for _, name := range wrong {
		l.set(name, hardware{})
	}
}

// impatient adds clients that give each write up after a while, and are told whether it may yet be saved. Every
// other round is one of mixed. In the rest the leader takes writes that it cannot answer, and no majority is up
// for longer than an entry node keeps them. The clients then reach only one follower, and half of those rounds are played again with all in reach.
func impatient(l *local, round int) {
	defer l.keepTrying(fmt.Sprint("impatient/", round), rand.New(rand.NewPCG(l.draw.Uint64(), 0)))()
	if round%2 == 1 {
		mixed(l, round)
		return
	}
	l.outlastEntryNodes(true)
	if round%4 == 2 {
		time.Sleep(2 * time.Second)
		l.outlastEntryNodes(false)
	}
}

func (l *local) outlastEntryNodes(stranded bool) {
	order := l.lineUp(true)
	muted := 2 * outlast
	if stranded {
		defer l.strandFrom(l.clientEnds(), order[:len(order)-1])() // or the SDK would move on, and wait for no answer
		time.Sleep(time.Second)
		muted -= time.Second / 2 // it is back in time to win, and saves what it took
	}
	together(
		l.aim(kindNamed("mute"), muted, order[:1]),
		l.aim(kindNamed("pause"), 2*outlast, order[1:len(order)-len(order)/2]),
	)
}

// keepTrying sends a write every 10 ms, each from any founder and with a patience of its own.
func (l *local) keepTrying(key string, random *rand.Rand) (stop func()) {
	var tries sync.WaitGroup
	done, founders := make(chan struct{}), l.Genesis.Charter.Members
	tries.Go(func() {
		for i := 0; ; i++ {
			c, patience := l.load.Client(founders[random.IntN(len(founders))].Name), between(random, time.Millisecond, 2*outlast)
			tries.Go(func() { l.TryOnce(c, trade.AppendRecord(key, fmt.Sprint(key, "/", i), nil, false), patience) })
			select {
			case <-done:
				return
			case <-time.After(10 * time.Millisecond):
			}
		}
	})
	return func() { close(done); tries.Wait() }
}
