// Command compare measures Tidewater and etcd in turn on this machine, with the same driver, the same
// number of nodes and the same size of write. From the root of the repository:
//
//	go -C compare run . --rows steady,most --repeats 3
//
// It is a module of its own, so that the product does not depend on etcd.
//
// A search runs all its trials on one cluster and can understate etcd, so check its answer on fresh clusters with
// --rate. The two systems are set up as follows:
//
//   - Tidewater has its defaults: TLS, synced disks, and every signature and receipt checked. Its client is the SDK,
//     with one connection for each member. A write is one of the traffic of 'tidewater bench', and takes 143 bytes an
//     entry, or 71 in a batch. Failover is the SDK's.
//   - etcd 3.7 has synced disks, no TLS, GOGC=400, GOMAXPROCS=6 and its default election timeouts. Its client uses
//     gRPC to the leader, on 8 connections with at most 1,024 calls in flight. A write has 140 bytes of key and
//     value, or 70 in a batch. Half of the writes go to new keys, and half to Zipf-distributed ones. For failover,
//     every member is polled each 10 ms, and calls are sent again as soon as one leads.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/etcdmain"

	"tidewater.example/tidewater/internal/lab/bench/load"
)

// settings are the flags.
type settings struct {
	nodes    int
	repeats  int
	duration time.Duration
	bills    uint64
	dir      string
	binary   string
}

// system is one side of the comparison.
type system interface {
	name() string
	// measure starts a cluster, runs one row on it, and stops it. It returns errSkipped for a row that
	// means nothing for this system.
	measure(ctx context.Context, r row, seed uint64) (*measurement, error)
}

var errSkipped = errors.New("skipped")

func main() {
	if len(os.Args) > 1 && os.Args[1] == etcdArgument {
		etcdmain.Main(os.Args[1:])
		return
	}
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "compare:", err)
		os.Exit(1)
	}
}

func run() error {
	var s settings
	names := flag.String("rows", "steady,half,idle,most,batch,reads,kill", "the rows to run, or all:\n"+describeRows())
	only := flag.String("only", "", "run one system alone: tidewater or etcd")
	rate := flag.Float64("rate", 0, "offer this many a second in every row, to check a search on a fresh cluster")
	flag.IntVar(&s.nodes, "nodes", 7, "voters in each cluster")
	flag.IntVar(&s.repeats, "repeats", 1, "runs of each row")
	flag.DurationVar(&s.duration, "duration", 10*time.Second, "the measured part of a run")
	flag.Uint64Var(&s.bills, "bills", 0, "run Tidewater over this many earlier bills, on one ledger; etcd always starts empty")
	flag.StringVar(&s.dir, "dir", os.TempDir(), "a folder on the disk to measure")
	flag.StringVar(&s.binary, "tidewater", "", "the binary that runs the nodes (default: build the one in ..)")
	flag.Parse()
	chosen, err := chooseRows(*names)
	if err != nil {
		return err
	}
	if s.nodes < 3 || s.repeats < 1 || s.duration < time.Second || *rate < 0 || flag.NArg() > 0 {
		return errors.New("it takes only flags, with at least 3 nodes, 1 repeat and 1 s, and no negative rate")
	}
	for i := range chosen {
		chosen[i].rate = cmp.Or(*rate, chosen[i].rate)
	}
	if s.dir, err = os.MkdirTemp(s.dir, "compare-"); err != nil {
		return err
	}
	defer os.RemoveAll(s.dir)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	load.TuneRuntime()

	var systems []system
	for _, candidate := range []system{&tidewater{settings: s}, &etcd{settings: s}} {
		if *only == "" || strings.EqualFold(*only, candidate.name()) {
			systems = append(systems, candidate)
		}
	}
	if len(systems) == 0 {
		return fmt.Errorf("there is no system %q", *only)
	}
	results := table{}
	err = results.fill(ctx, chosen, systems, s.repeats)
	results.print(os.Stdout, chosen, s)
	return err
}
