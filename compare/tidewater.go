package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/lab/bench"
	"tidewater.example/tidewater/internal/lab/localnet"
)

// tidewater runs with its default settings, and is driven as by 'tidewater bench'.
type tidewater struct{ settings }

func (*tidewater) name() string { return "Tidewater" }

func (t *tidewater) build(ctx context.Context) error {
	if t.binary != "" {
		return nil
	}
	t.binary = filepath.Join(t.dir, "tidewater")
	build := exec.CommandContext(ctx, "go", "-C", "..", "build", "-o", t.binary, "./cmd/tidewater")
	build.Env = append(os.Environ(), "CGO_ENABLED=0") // as releases are built
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("building tidewater (run this in compare/, or give --tidewater): %w: %s", err, output)
	}
	return nil
}

func (t *tidewater) measure(ctx context.Context, r row, seed uint64) (*measurement, error) {
	if err := t.build(ctx); err != nil {
		return nil, err
	}
	dir, open := filepath.Join(t.dir, "net"), localnet.Create
	if localnet.Exists(dir) {
		open = localnet.Open
	}
	network, err := open(dir, localnet.Options{Nodes: t.nodes, Members: max(localnet.DefaultMembers, t.nodes/2), Binary: t.binary})
	if err != nil {
		return nil, err
	}
	if t.bills == 0 {
		defer os.RemoveAll(dir)
	}
	defer network.Close()
	starting, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := network.Up(starting); err != nil {
		return nil, err
	}
	plan := r.plan(t.duration, seed)
	config := bench.Config{
		Rate: plan.Rate, Warmup: plan.Warmup, Duration: plan.Duration, Seed: seed, Batch: plan.Group, Timeout: timeout,
		Connections: r.connections, Reads: r.reads, Bills: t.bills, LargeShare: r.largeShare, Flood: r.flood,
		Progress: func(string, ...any) {},
	}
	config.Profiles, config.DataDir = bench.Folders(dir)
	struck := func() error { return nil }
	config.Started = func() {
		if r.cold {
			time.Sleep(settle)
		}
		struck = r.scheduleFault(plan, func() error { return strike(ctx, network, r.fault) })
	}
	report, err := bench.Run(ctx, config)
	if err := errors.Join(err, struck()); err != nil {
		return nil, err
	}
	for _, complaint := range report.Complaints {
		fmt.Fprintln(os.Stderr, complaint)
	}
	return &measurement{report.Result, report.NodeCPU}, nil
}

func strike(ctx context.Context, network *localnet.Network, f fault) error {
	leader, err := network.Leader(ctx)
	if err != nil {
		return err
	}
	switch f {
	case pauseLeader:
		return network.Pause(leader)
	case stopLeader:
		return network.Stop(leader)
	case killFollower:
		return network.Kill(slices.DeleteFunc(network.Nodes(), func(name string) bool { return name == leader })[0])
	}
	return network.Kill(leader)
}
