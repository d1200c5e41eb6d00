//go:build unix

package state

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/workload"
	"tidewater.example/tidewater/merkle"
)

// drain is a stock of bills, and the rounds of signed traffic that follow it.
type drain struct {
	stock    [][]byte
	requests [][][]byte
	entries  [][][]byte // with the root entry that ends each round
	writes   int
	perRound int
}

func openOnDisk(b *testing.B) *chain {
	c := &chain{t: b, people: newConsortium(), tree: new(merkle.Edge), now: startTime}
	c.Machine = must(Open(Config{Dir: b.TempDir(), Genesis: c.people.Genesis}))
	return c
}

func newDrain(b *testing.B, writes, perRound, perSignature, ahead int) *drain {
	d, c := &drain{perRound: perRound}, openOnDisk(b)
	defer c.Close()
	check(b, c.follow(c.people.Genesis.Entry()))
	cast := must(workload.NewCast(c.Roster().Members))
	traffic := workload.New(workload.Config{Cast: cast, Seed: 1, Salt: 1})
	round := func(count, perSignature int, next func() workload.Step, done func(*workload.Step, Outcome)) (raw [][]byte) {
		var requests []*entry.Request
		steps := make([][]workload.Step, len(cast.Names))
		for range count {
			step := next()
			steps[step.Member] = append(steps[step.Member], step)
		}
		var signing sync.WaitGroup
		for member := range steps {
			for own := range slices.Chunk(steps[member], perSignature) {
				r := &entry.Request{Member: cast.Names[member], Key: 1, Expiry: never}
				for _, step := range own {
					r.Bodies = append(r.Bodies, step.Write.Body())
				}
				requests = append(requests, r)
				signing.Go(func() { r.Sign(c.id, c.people.Member(r.Member).Writer) })
			}
		}
		signing.Wait()
		all, now := slices.Concat(steps...), c.now
		for _, r := range c.PrepareRequests(requests) {
			c.now, raw = now, append(raw, r.Append(nil))
			for _, outcome := range c.build(r) {
				done(&all[0], outcome)
				all = all[1:]
			}
		}
		c.root(false)
		check(b, c.Advance())
		return raw
	}
	for issued := uint64(0); issued < *benchBills; {
		round(entry.MaxWrites, entry.MaxWrites, func() workload.Step { traffic.Adopt(issued); issued++; return cast.Stock(issued - 1) }, func(*workload.Step, Outcome) {})
	}
	// A client builds on a write only once it has the receipt, so never on one that still waits at the leader.
	var receipts []func()
	for d.stock, c.entries = c.entries, nil; d.writes < writes; d.writes += perRound {
		d.requests = append(d.requests, round(perRound, perSignature, traffic.Next, func(step *workload.Step, o Outcome) {
			result := workload.Saved
			if !o.IsNew() {
				result = workload.Conflict
			}
			receipts = append(receipts, func() { check(b, traffic.Done(step, result, o.Position)) })
		}))
		for ; len(receipts) > ahead*perRound; receipts = receipts[1:] {
			receipts[0]()
		}
		d.entries, c.entries = append(d.entries, c.entries), nil
	}
	return d
}

// run prepares up to ahead rounds at once, on other goroutines, and gives each in turn to the ordered one.
func (d *drain) run(b *testing.B, ahead int, prepare func(c *chain, round int) (ordered func() (root *Unit))) {
	c := openOnDisk(b)
	defer c.Close()
	for _, u := range must(c.PrepareEntries(d.stock, false)) {
		check(b, c.Apply(u, c.tree))
		if c.grow(u); u.Root != nil {
			check(b, c.Advance())
		}
	}
	c.waitForStore()
	runtime.GC()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	start, cpu, inOrder := time.Now(), cpuTime(), c.judgedInOrder
	results := make([]chan func() *Unit, len(d.requests))
	preparing, ordering, sealing := make([]time.Duration, len(results)), make([]time.Duration, len(results)), make([]time.Duration, len(results))
	for round := range len(results) + ahead {
		if round < len(results) {
			results[round] = make(chan func() *Unit, 1)
			go func() {
				began := time.Now()
				step := prepare(c, round)
				preparing[round] = time.Since(began)
				results[round] <- step
			}()
		}
		if round >= ahead {
			step, began := <-results[round-ahead], time.Now()
			root := step()
			ordering[round-ahead] = time.Since(began)
			for _, e := range c.entries { // a leader's ledger has other cores do this
				c.tree.Append(merkle.LeafHash(e))
			}
			c.entries, began = c.entries[:0], time.Now()
			must(0, c.Apply(root, c.tree)) // so the tree and the digest are those of the recorded run
			c.grow(root)
			sealing[round-ahead] = time.Since(began)
			must(0, c.Advance())
		}
	}
	writes, elapsed := float64(d.writes), time.Since(start)
	c.waitForStore()
	runtime.ReadMemStats(&after)
	b.ReportMetric(writes/elapsed.Seconds(), "writes/s")
	b.ReportMetric(float64(cpuTime()-cpu)/writes, "cpu-ns/write")
	for name, rounds := range map[string][]time.Duration{"ahead": preparing, "ordered": ordering, "root": sealing} {
		slices.Sort(rounds)
		b.ReportMetric(float64(rounds[len(rounds)/2])/float64(d.perRound), name+"-ns/write")
	}
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/writes, "B/write")
	b.ReportMetric(float64(c.judgedInOrder-inOrder)/writes, "in-order/write")
	b.ReportMetric(float64(after.Mallocs-before.Mallocs)/writes, "allocs/write")
}

func (c *chain) grow(u *Unit) {
	for _, leaf := range u.Leaves {
		c.tree.Append(leaf)
	}
}

func (d *drain) lead(c *chain, round int) func() *Unit {
	batch := NewBatch()
	batch.Parse(d.requests[round], d.perRound)
	requests, entries := c.PrepareBatch(batch), d.entries[round]
	for _, r := range requests {
		r.Fences = true
	}
	root := must(c.PrepareEntries(entries[len(entries)-1:], false))[0]
	return func() *Unit {
		began, leader := time.Now(), Leader(alone(root.Time))
		turn := BeginTurn(func() time.Duration { return min(time.Since(began), time.Millisecond) }) // as dear as a node's, but it never ends
		for _, r := range requests {
			if u, _ := c.BuildFor(leader, &turn, r, root.Time); u != nil {
				c.entries = append(c.entries, u.Entries...)
			}
		}
		batch.Release()
		return root
	}
}

func (d *drain) follow(c *chain, round int) func() *Unit {
	units := must(c.PrepareEntries(d.entries[round], true))
	return func() *Unit {
		for _, u := range units[:len(units)-1] {
			must(0, c.Apply(u, c.tree))
			c.grow(u)
		}
		return units[len(units)-1]
	}
}

// BenchmarkDrain takes the registry's traffic through a leader's state and a follower's, with their
// signatures and their store. It gives the median round's time for the work ahead, for the writes in order (with a
// follower's tree, but not a leader's), and for the root entry. Use -benchtime 1x.
func BenchmarkDrain(b *testing.B) {
	nodeShape = benchShape
	for _, load := range []struct {
		name                                  string
		writes, perRound, perSignature, ahead int
	}{
		{"lone", *benchWrites / 50, 1, 1, 0},
		{"steady", *benchWrites / 4, 30, 1, 0},
		{"singles", *benchWrites, 256, 1, 8},
		{"batches", *benchWrites, 512, 64, 3},
	} {
		b.Run(load.name, func(b *testing.B) {
			d := newDrain(b, load.writes, load.perRound, load.perSignature, load.ahead)
			b.Run("leader", func(b *testing.B) { d.run(b, load.ahead, d.lead) })
			b.Run("follower", func(b *testing.B) { d.run(b, load.ahead, d.follow) })
		})
	}
}

// BenchmarkAhead is the work ahead on one core, but for signatures and the store: parsing, the leaf and the rules.
func BenchmarkAhead(b *testing.B) {
	nodeShape = benchShape
	d, c := newDrain(b, *benchWrites/4, 64, 64, 0), newChain(b, nil)
	check(b, c.follow(d.stock[1:]...))
	check(b, c.Advance())
	var rounds []time.Duration
	for _, entries := range d.entries {
		for _, u := range must(c.PrepareEntries(entries, false)) { // so that the rows are in the cache
			u.signed.release()
		}
		began := time.Now()
		units := must(c.PrepareEntries(entries, false))
		rounds = append(rounds, time.Since(began))
		for _, u := range units {
			check(b, c.Apply(u, c.tree))
			c.grow(u)
		}
		check(b, c.Advance())
	}
	slices.Sort(rounds)
	b.ReportMetric(float64(rounds[len(rounds)/4])/float64(d.perRound), "ns/write")
}

// BenchmarkHotKey is the worst case for sketches: all writes go to one bill, so the rules run in order.
func BenchmarkHotKey(b *testing.B) {
	nodeShape = benchShape
	c, version := openOnDisk(b), uint64(1)
	defer c.Close()
	check(b, c.follow(c.people.Genesis.Entry()))
	c.save("shipper1", issue(1, "bank1"))
	writes, rounds := make([]entry.Write, 60), make([]time.Duration, 2000)
	for round := range rounds {
		for i := range writes {
			writes[i], version = transfer(1, version, "bank1"), version+1
		}
		r, began := c.PrepareRequest(c.people.Request("bank1", never, writes...)), time.Now()
		r.Fences = true
		u, _ := c.Build(r, c.now)
		rounds[round] = time.Since(began)
		c.grow(u)
		c.root(false)
		check(b, c.Advance())
	}
	slices.Sort(rounds)
	b.ReportMetric(float64(rounds[len(rounds)/4])/float64(len(writes)), "ordered-ns/write")
}
