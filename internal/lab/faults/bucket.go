package faults

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/faults/badbucket"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/wake"
)

// smallPackHeight gives the nodes of a run with buckets a full pack every second or two.
const smallPackHeight = 7

// bucketOf returns the settings of a node's own bucket, or nil if the run has none. No node is a keeper, so all old history
// comes from the buckets. It needs the mutex.
func (m *machines) bucketOf(name string) *nodedir.Bucket {
	if m.buckets == nil {
		return nil
	} else if m.buckets[name] == nil {
		m.buckets[name] = badbucket.New(uint64(len(m.buckets)))
	}
	return &nodedir.Bucket{Settings: m.buckets[name].Settings(), KeepBytes: 1, SharedForTests: true}
}

var bucketConditions = []badbucket.Condition{
	{Drop: 1}, {Delay: time.Minute}, {Corrupt: 0.5}, {Drop: 0.3, Delay: 300 * time.Millisecond}, {Forget: 1},
}

// badBuckets has every voter's bucket misbehave at once, while clients read old history. A minority of the buckets lose all
// their packs, each of the others has a bit flipped in its first pack, and the leader is killed. No node counts as down
// for its bucket, so writes must go on in time. Then each bucket must become whole again.
func badBuckets(l *local, round int) {
	l.grow()
	if round == 0 {
		l.restartEach()
	}
	if !l.awaitDropped(2) || !l.settle() {
		return
	}
	order := l.lineUp(round%2 == 0)
	end := l.begin(record.Fault{Kind: "bad-bucket", Nodes: order})
	for i, name := range order {
		b := l.buckets[name]
		if b.Impose(bucketConditions[(i+round)%len(bucketConditions)]); i < l.minority() {
			b.Lose(b.Packs()...)
		} else { // Each is hit in a stretch of its own, so that some copy of every entry is sound.
			b.Flip(b.Packs()[0], (float64(i-l.minority())+l.draw.Float64()/4)/float64(len(order)-l.minority()))
		}
	}
	stop := l.readOldHistory(order)
	l.strike("kill", time.Second, l.leader)
	time.Sleep(3 * time.Second)
	for _, name := range order {
		l.buckets[name].Impose(badbucket.Condition{})
	}
	stop()
	end()
	l.awaitFirstPacks(order)
	l.awaitDropped(2)
}

// restartEach hastens the first drops. A node drops nothing that its saved state lacks, and a stop saves that sooner.
func (l *local) restartEach() {
	for _, name := range l.lineUp(false) {
		l.strike("restart", 0, name)
		l.awaitConfirmed(name)
	}
}

func (l *local) awaitFirstPacks(names []string) {
	for _, name := range names {
		if !await(100*time.Millisecond, func() bool { return l.readFrom(context.Background(), name, 0, 2<<smallPackHeight) == nil }) {
			l.Incident("%s does not get its first packs back", name)
		}
	}
}

// storedPacks counts the packs that a node's bucket really has.
func (l *local) storedPacks(name string) int {
	if l.real == nil {
		return len(l.buckets[name].Packs())
	}
	keys, err := l.real[name].Packs()
	l.must(err)
	return len(keys)
}

// awaitDropped waits until every voter is whole, and has at least some packs only in its bucket. A keeper has them there too.
func (l *local) awaitDropped(packs int) bool {
	var last client.Account
	dropped := await(100*time.Millisecond, func() bool {
		return !slices.ContainsFunc(l.voters, func(name string) bool {
			if last = l.status(name); !last.Whole || last.Bucket == nil || !last.Bucket.Up {
				return true
			} else if l.keepers[name] {
				return last.Bucket.Remote > 0 || l.storedPacks(name) < packs
			}
			return last.Bucket.Remote < packs || l.storedPacks(name) < last.Bucket.Remote
		})
	})
	if !dropped {
		l.Incident("%s does not move its packs to its bucket: %+v, %+v", last.Name, last.Bucket, last.Causes)
	}
	return dropped
}

// readOldHistory keeps asking nodes for their first entries, until stop is called.
func (l *local) readOldHistory(names []string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var readers sync.WaitGroup
	for _, name := range names {
		readers.Go(func() {
			for from := uint64(0); wake.Sleep(ctx, 20*time.Millisecond); from = (from + 37) % (2 << smallPackHeight) {
				_ = l.readFrom(ctx, name, from, from+1) // It may well be "not now".
			}
		})
	}
	return func() { cancel(); readers.Wait() }
}

// readFrom reads some entries from one node. The client checks them against a certificate.
func (l *local) readFrom(ctx context.Context, name string, from, end uint64) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for from < end {
		span, err := l.observer.Entries(ctx, client.Query{From: from, Limit: 64, Node: name})
		if e, ok := errors.AsType[*client.Error](err); ok && e.Rule == client.RuleBadAnswer {
			l.Incident("%s answers wrongly from its bucket: %v", name, err)
		}
		if err != nil {
			return err
		}
		from += uint64(len(span.Entries))
	}
	return nil
}
