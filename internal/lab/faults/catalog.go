package faults

import (
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/proxy"
	"tidewater.example/tidewater/internal/lab/faults/record"
)

// blow is one use of a fault: whom it hits, and for how long.
type blow struct {
	*local
	kind    string
	victims []string
	hold    time.Duration
	random  *rand.Rand
}

// faultKind does harm, and returns once it has undone it.
type faultKind struct {
	name      string
	strike    func(b blow)
	losesDisk bool
}

// catalog must keep its length and order, which decide what each seed plays. A new kind gets a scenario of its own.
var catalog = []faultKind{
	{name: "kill", strike: func(b blow) { b.outage(b.kill) }},
	{name: "restart", strike: func(b blow) { b.outage(func(name string) error { return b.Stop(name) }) }},
	{name: "power-loss", strike: func(b blow) { b.outage(b.cutPower) }},
	{name: "pause", strike: blow.pause},
	{name: "wipe", strike: blow.wipe, losesDisk: true},
	{name: "restore", strike: blow.restore, losesDisk: true},
	{name: "slow-disk", strike: blow.slowDisk},
	{name: "full-disk", strike: blow.fullDisk},
	{name: "clock-skew", strike: blow.skew},
	{name: "isolate", strike: func(b blow) { b.impair(b.others(), cut, cut) }},
	{name: "mute", strike: func(b blow) { b.impair(b.others(), cut, clean) }},
	{name: "deafen", strike: func(b blow) { b.impair(b.others(), clean, cut) }},
	{name: "partial-partition", strike: blow.partial},
	{name: "delay", strike: func(b blow) {
		b.impairBoth(proxy.Condition{Delay: b.between(5*time.Millisecond, 600*time.Millisecond)})
	}},
	{name: "loss", strike: func(b blow) { b.impairBoth(proxy.Condition{Loss: 0.3 * b.random.Float64()}) }},
	{name: "reset", strike: blow.reset},
}

var creepKind = faultKind{name: "creep", strike: blow.creep}

var cut, clean = proxy.Condition{Cut: true}, proxy.Condition{}

// A link still counts as connected with so much delay and loss, each way.
const (
	tolerableDelay = 100 * time.Millisecond
	tolerableLoss  = 0.01
)

func kindNamed(name string) faultKind {
	return catalog[slices.IndexFunc(catalog, func(k faultKind) bool { return k.name == name })]
}

func (b blow) between(least, most time.Duration) time.Duration { return between(b.random, least, most) }

// between favours short times, so that every order of magnitude turns up.
func between(random *rand.Rand, least, most time.Duration) time.Duration {
	share := random.Float64()
	return least + time.Duration(share*share*float64(most-least))
}

func (b blow) others() []string {
	return slices.DeleteFunc(slices.Clone(b.names), func(name string) bool { return slices.Contains(b.victims, name) })
}

// each hits every victim at once. Each counts as down until its own call returns.
func (b blow) each(hit func(b blow, name string)) {
	var all sync.WaitGroup
	for _, name := range b.victims {
		own := b
		own.random = rand.New(rand.NewPCG(b.random.Uint64(), 0))
		all.Go(func() {
			defer b.begin(record.Fault{Kind: b.kind, Nodes: []string{name}, Down: []string{name}})()
			hit(own, name)
		})
	}
	all.Wait()
}

func (b blow) kill(name string) error { return b.Kill(name) }

// cutPower draws its seed from the clock: what is unsynced at this instant does not repeat anyway.
func (b blow) cutPower(name string) error {
	b.set(name, hardware{PowerLoss: uint64(record.Now())})
	await(time.Millisecond, func() bool { return !b.Running(name) })
	return b.Kill(name)
}

func (b blow) outage(end func(name string) error) {
	b.each(func(b blow, name string) {
		b.must(end(name))
		time.Sleep(b.hold)
		b.revive(name)
	})
}

func (b blow) pause() {
	b.each(func(b blow, name string) {
		b.must(b.Pause(name))
		time.Sleep(b.hold)
		b.must(b.Resume(name))
	})
}

func (b blow) wipe() {
	b.each(func(b blow, name string) {
		b.must(errors.Join(b.Kill(name), os.RemoveAll(b.DataDir(name))))
		time.Sleep(b.hold / 2)
		b.revive(name)
		b.awaitConfirmed(name)
	})
}

// restore takes a backup, lets the node go on, and brings the backup back after a power loss.
func (b blow) restore() {
	backup := func(name string) string { return b.DataDir(name) + ".backup" }
	copying := b
	copying.kind, copying.hold = "backup", 0
	copying.outage(func(name string) error {
		// A node that never got as far as making its folder has an empty one to back up.
		return errors.Join(b.Kill(name), os.MkdirAll(b.DataDir(name), 0o700), os.CopyFS(backup(name), os.DirFS(b.DataDir(name))))
	})
	time.Sleep(b.hold)
	b.each(func(b blow, name string) {
		b.must(errors.Join(b.cutPower(name), os.RemoveAll(b.DataDir(name)), os.Rename(backup(name), b.DataDir(name))))
		b.revive(name)
		b.awaitConfirmed(name)
	})
}

func (b blow) slowDisk() { b.slowBy(b.between(20*time.Millisecond, 3*time.Second)) }

// slowDiskBy is the fault slow-disk, with a slowness that is not drawn.
func slowDiskBy(slowness time.Duration) faultKind {
	return faultKind{name: "slow-disk", strike: func(b blow) { b.slowBy(slowness) }}
}

func (b blow) slowBy(slowness time.Duration) {
	b.each(func(b blow, name string) {
		b.set(name, hardware{Slowness: slowness})
		time.Sleep(b.hold)
		b.set(name, hardware{})
		time.Sleep(slowness) // a sync that has begun is still slow
	})
}

// fullDisk lets a node stop, and then starts it again. One that is still running when the space is
// back may be on its way out, so it is watched for a while, and counts as down only if it does stop.
func (b blow) fullDisk() {
	var watches []func()
	for _, name := range b.victims {
		watches = append(watches, func() {
			end := b.begin(record.Fault{Kind: b.kind, Nodes: []string{name}, Down: []string{name}})
			b.set(name, hardware{Full: true})
			time.Sleep(b.hold)
			b.set(name, hardware{})
			freed := record.Now()
			end()
			await(5*time.Millisecond, func() bool { return !b.Running(name) || record.Now().Sub(freed) > 2*time.Second })
			if !b.Running(name) {
				defer b.begin(record.Fault{Kind: "stop-on-full-disk", From: freed, Nodes: []string{name}, Down: []string{name}})()
				b.must(b.Kill(name)) // waits for the exit status
				crash := b.Crashed(name)
				if exit, failed := errors.AsType[*exec.ExitError](crash); !failed || exit.ExitCode() != clearStop {
					b.Incident("a full disk ended %s without a clear reason: %v", name, crash)
				}
				b.must(b.launch(name))
				b.revive(name)
			}
		})
	}
	together(watches...)
}

// skew excuses nothing: a node with a wrong clock is up.
func (b blow) skew() {
	defer b.begin(record.Fault{Kind: b.kind, Nodes: b.victims})()
	for _, name := range b.victims {
		b.set(name, hardware{Skew: b.between(time.Second, 48*time.Hour) * time.Duration(2*b.random.IntN(2)-1)})
	}
	time.Sleep(b.hold)
	for _, name := range b.victims {
		b.set(name, hardware{})
	}
}

// partial cuts the victims off from about half of the others, which leaves nodes that see both sides.
func (b blow) partial() {
	b.impair(slices.DeleteFunc(b.others(), func(string) bool { return b.random.IntN(2) == 0 }), cut, cut)
}

func (b blow) impairBoth(condition proxy.Condition) { b.impair(b.others(), condition, condition) }

func (b blow) impair(peers []string, out, in proxy.Condition) {
	defer b.impose(b.kind, b.victims, peers, out, in)()
	time.Sleep(b.hold)
}

// creep adds delay little by little, to some or all of the victims' links, on the way out, on the way in, or both.
func (b blow) creep() {
	const step = 50 * time.Millisecond
	peers, ways := b.others(), b.random.IntN(3)
	if b.random.IntN(3) == 0 {
		peers = slices.DeleteFunc(peers, func(string) bool { return b.random.IntN(4) == 0 })
	}
	var links [][2]string
	for _, name := range b.victims {
		for _, peer := range peers {
			links = append(links, [][2]string{{name, peer}, {peer, name}}[ways/2:min(ways+1, 2)]...)
		}
	}
	top, climb, bend := b.between(3*tolerableDelay, 3*time.Second), b.between(b.hold/4, b.hold), 0.5+2*b.random.Float64()
	var end func()
	for began := time.Now(); time.Since(began) < b.hold; {
		delay := time.Duration(float64(top) * math.Pow(min(1, float64(time.Since(began))/float64(climb)), bend))
		if delay > tolerableDelay && end == nil {
			end = b.begin(record.Fault{Kind: b.kind, Nodes: b.victims, Cut: links})
			defer end()
		}
		var lifts []func()
		for _, link := range links {
			lifts = append(lifts, b.links.Impose(link[0], link[1], proxy.Condition{Delay: delay}))
		}
		time.Sleep(step)
		for _, lift := range lifts {
			lift()
		}
	}
}

// reset drops the victims' connections again and again.
func (b blow) reset() {
	b.each(func(b blow, name string) {
		for end := time.Now().Add(b.hold); time.Now().Before(end); time.Sleep(b.between(20*time.Millisecond, time.Second)) {
			b.links.Reset(name)
		}
	})
}
