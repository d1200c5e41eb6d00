package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"tidewater.example/tidewater/internal/lab/bench/load"
	"tidewater.example/tidewater/trade"
)

const (
	// A key and its value are as large as one of Tidewater's entries with its signature: 143 bytes on average.
	keySize, valueSize = 40, 100
	// In a batch, Tidewater's entries share a signature and average 71 bytes.
	batchedValueSize = 30
	// Half of the puts go to new keys, and half to these, by Zipf's law.
	knownKeys = 100_000
	// etcd slows down with more calls in flight than this. The others wait their turn, and that counts.
	inFlight        = 1024
	etcdConnections = 8
	timeout         = 10 * time.Second
)

// etcd is driven by its gRPC API directly, which costs less than its client library.
type etcd struct{ settings }

func (*etcd) name() string { return "etcd" }

func (e *etcd) measure(ctx context.Context, r row, seed uint64) (*measurement, error) {
	if r.flood > 0 {
		return nil, errSkipped
	}
	dir, poll := filepath.Join(e.dir, "etcd"), 200*time.Millisecond
	if r.fault != noFault {
		poll = 10 * time.Millisecond
	}
	defer os.RemoveAll(dir)
	cluster, err := startEtcd(ctx, dir, e.nodes, poll)
	if err != nil {
		return nil, err
	}
	defer cluster.close()
	d := &etcdDriver{etcdCluster: cluster, row: r, ctx: ctx, noise: make([]byte, 4<<20)}
	if err := d.prepare(); err != nil {
		return nil, err
	}
	if r.cold {
		time.Sleep(settle)
	}
	var m *measurement
	run := func(plan load.Plan) *load.Result {
		before := cluster.cpuSeconds()
		m = &measurement{Result: d.run(plan)}
		m.cpuPerMillion = (cluster.cpuSeconds() - before) * 1e6 / float64(max(m.AllSaved, 1))
		return m.Result
	}
	plan := r.plan(e.duration, seed)
	struck := r.scheduleFault(plan, func() error { return cluster.strike(r.fault) })
	if plan.Rate > 0 {
		run(plan)
	} else {
		plan.Rate = peak
		load.Search(ctx, plan, run)
	}
	return m, struck()
}

type etcdDriver struct {
	*etcdCluster
	row
	ctx   context.Context
	noise []byte
}

func (d *etcdDriver) prepare() error {
	for i := range d.noise {
		d.noise[i] = byte(rand.Uint32())
	}
	ctx, cancel := context.WithTimeout(d.ctx, 2*time.Minute)
	defer cancel()
	for _, m := range d.members {
		count := etcdConnections
		if m == d.reign.Load().member {
			count = cmp.Or(d.connections, count)
		}
		if err := m.connect(ctx, count); err != nil {
			return err
		}
	}
	const perTransaction = 100
	for first := uint64(0); first < knownKeys; first += perTransaction {
		var txn pb.TxnRequest
		for i := first; i < first+perTransaction; i++ {
			txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: d.put(i, valueSize, i)}})
		}
		if _, err := d.reign.Load().stores[0].Txn(ctx, &txn); err != nil {
			return err
		}
	}
	return nil
}

func key(number uint64) []byte {
	return fmt.Appendf(make([]byte, 0, keySize), "bills/%016x/%017d", number*0x9e3779b97f4a7c15, number%1e17)
}

func (d *etcdDriver) value(size int, choice uint64) []byte {
	start := choice * 41 % uint64(len(d.noise)-size)
	return d.noise[start : start+uint64(size)]
}

func (d *etcdDriver) put(number uint64, size int, choice uint64) *pb.PutRequest {
	return &pb.PutRequest{Key: key(number), Value: d.value(size, choice)}
}

func (d *etcdDriver) run(plan load.Plan) *load.Result {
	workers := sync.Pool{New: func() any {
		random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
		return &etcdWorker{d, random, rand.NewZipf(random, 1.01, 1, knownKeys-1)}
	}}
	target, stop := load.Blocking(inFlight, func(ticket load.Ticket) {
		w := workers.Get().(*etcdWorker)
		defer workers.Put(w)
		ticket.Done(w.work(plan.Group, ticket), plan.Group)
	})
	defer stop()
	return load.Run(d.ctx, plan, target)
}

type etcdWorker struct {
	*etcdDriver
	random *rand.Rand
	hot    *rand.Zipf
}

var errWrong = errors.New("wrong answer")

// work makes one call, and repeats it as Tidewater's client would: at once for a new leader, and
// otherwise after a short pause.
func (w *etcdWorker) work(group int, ticket load.Ticket) load.Outcome {
	call := w.write(group)
	if w.reads {
		call = w.read()
	}
	for ticket.Waited() < timeout && w.ctx.Err() == nil {
		reign := w.reign.Load()
		to := reign.member
		if w.reads {
			to = w.members[w.random.IntN(len(w.members))]
		}
		switch err := call(reign.ctx, to.stores[w.random.IntN(len(to.stores))]); {
		case err == nil:
			return load.Saved
		case errors.Is(err, errWrong):
			return load.Wrong
		}
		select {
		case <-reign.ctx.Done():
		case <-time.After(50 * time.Millisecond):
		}
	}
	return load.Unknown
}

type etcdCall func(context.Context, pb.KVClient) error

func (w *etcdWorker) write(group int) etcdCall {
	if w.reads {
		return nil
	}
	puts := make([]*pb.PutRequest, 0, group)
	for len(puts) < group {
		number, size := w.random.Uint64(), valueSize
		if group > 1 {
			size = batchedValueSize
		}
		if w.random.Float64() < w.largeShare {
			size = trade.MaxValueSize
		} else if number&1 == 0 {
			// A transaction may not name a key twice, so each of its places has hot keys of its own.
			number = (w.hot.Uint64()*uint64(group) + uint64(len(puts))) % (knownKeys / uint64(group) * uint64(group))
		}
		puts = append(puts, w.put(number, size, w.random.Uint64()))
	}
	if group == 1 {
		return func(ctx context.Context, store pb.KVClient) error {
			_, err := store.Put(ctx, puts[0])
			return err
		}
	}
	txn := new(pb.TxnRequest)
	for _, put := range puts {
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	return func(ctx context.Context, store pb.KVClient) error {
		_, err := store.Txn(ctx, txn)
		return err
	}
}

func (w *etcdWorker) read() etcdCall {
	number := w.random.Uint64N(knownKeys)
	if w.random.IntN(2) == 0 {
		number = w.hot.Uint64()
	}
	return func(ctx context.Context, store pb.KVClient) error {
		reply, err := store.Range(ctx, &pb.RangeRequest{Key: key(number)})
		if err == nil && (len(reply.Kvs) != 1 || !bytes.Equal(reply.Kvs[0].Value, w.value(valueSize, number))) {
			return errWrong
		}
		return err
	}
}
