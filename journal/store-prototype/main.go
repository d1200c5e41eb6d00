// Command store measures designs for a node's state store when the state is far larger than memory.
//
// The first run in a folder builds the state. Every run ends as a crash would, and the next one recovers.
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"tidewater.example/tidewater/journal/store-prototype/direct"
	"tidewater.example/tidewater/journal/store-prototype/kv"
	"tidewater.example/tidewater/journal/store-prototype/pebblestore"
	"tidewater.example/tidewater/journal/store-prototype/rowlog"
	"tidewater.example/tidewater/journal/store-prototype/runs"
	"tidewater.example/tidewater/journal/store-prototype/traffic"
)

var (
	dir    = flag.String("dir", "data", "the store's folder")
	design = flag.String("design", "runs", "node, runs, log, pebble, or floor for the disk alone")
	rows   = flag.Int("rows", 150e6, "rows of a new store, besides index rows")
	live   = flag.Int("live", 30e6, "live bills among them")

	writes       = flag.Int("writes", 0, "how many to make")
	limit        = flag.Duration("for", time.Hour, "stop after this long")
	warmUp       = flag.Duration("warm", 0, "leave this much of the run out of the figures")
	rate         = flag.Int("rate", 0, "writes a second, or 0 for as many as possible")
	period       = flag.Duration("period", time.Millisecond, "between batches, at a given rate")
	largestBatch = flag.Int("batch", 1024, "writes that a node takes at once when it is behind")
	skewed       = flag.Bool("skewed", false, "favour recent and hot bills")
	blind        = flag.Bool("blind", false, "skip the reads, to age a store quickly or to price its writing alone")
	every        = flag.Duration("every", time.Hour, "between reports")
	audit        = flag.Bool("audit", false, "at the end, time scans and compare every row with the model")
	profile      = flag.String("profile", "", "a file for a CPU profile")

	flushWrites = flag.Int("flush", 1<<16, "writes between durable positions")
	readers     = flag.Int("readers", 0, "goroutines that read; 0 is asynchronous I/O, or 32 for Pebble")
	gcPercent   = flag.Int("gc", 15, "as GOGC")

	lanes      = flag.Int("lanes", 2, "runs, log: goroutines that share a large batch")
	youngFanIn = flag.Int("fan-in", 8, "runs, log: young runs that are merged at once")
	baseFanIn  = flag.Int("base-fan-in", 4, "runs, log: runs of the third tier that start a merge into the base")
	mergeRate  = flag.Float64("pace", 0, "runs, log: MB/s that one merge may write, or 0 for any")
	copies     = flag.Int("copies", 0, "runs, log: open the loaded archive this many times more; 5 gives the filters of 750 million rows")
	unfiltered = flag.Int("unfiltered", 0, "runs, log: oldest runs whose filters stay on the disk")

	filterMB = flag.Int64("filters", 0, "node: MiB for filters")

	split       = flag.Bool("split", false, "pebble: keep final rows in a key range of their own")
	ingest      = flag.Bool("ingest", false, "pebble: write changes as sorted files")
	lastFilters = flag.Bool("last-filters", true, "pebble: use the last level's filters for new keys")
	blockBytes  = flag.Int("block", 4096, "pebble: bytes in a block")
	topDepth    = flag.Int("top", 4, "pebble: layers of the top level that start a compaction")
	cacheMiB    = flag.Int64("cache", 352, "pebble: MiB of block cache, memtables included")
)

// loadable is a store that can be filled while it is empty.
type loadable interface {
	kv.Store
	Load(kv.Source) error
}

func open(size traffic.Size, fresh bool) (loadable, error) {
	path := filepath.Join(*dir, "rows")
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	if *design == "node" {
		return openNode(path, fresh)
	}
	if *design == "pebble" {
		return pebblestore.Open(path, pebblestore.Config{
			Split: *split, Ingest: *ingest, LastFilters: *lastFilters, BlockBytes: *blockBytes, TopDepth: *topDepth,
			CacheBytes: *cacheMiB << 20, Readers: cmp.Or(*readers, 32), FlushWrites: *flushWrites,
		})
	}
	config := runs.Config{
		FlushWrites: *flushWrites, YoungFanIn: *youngFanIn, BaseFanIn: *baseFanIn, MergeRate: *mergeRate * 1e6,
		LoadRuns: 2, Copies: *copies, Unfiltered: *unfiltered,
	}
	for range *lanes {
		reader, err := direct.NewReader(*readers)
		if err != nil {
			return nil, err
		}
		config.Lanes = append(config.Lanes, reader)
	}
	switch *design {
	case "runs":
		return runs.Open(path, config)
	case "log":
		return rowlog.Open(path, size.Live, config)
	case "floor":
		return openFloor(path, config.Lanes)
	}
	return nil, fmt.Errorf("there is no design %q", *design)
}

// ledger stands for the node's ledger: it is enough to make every write again.
type ledger struct {
	Size      traffic.Size
	Stretches []stretch
}

// stretch is the writes of one run.
type stretch struct {
	End    uint64
	Skewed bool
}

func ledgerPath() string { return filepath.Join(*dir, "ledger.json") }

func (l *ledger) save() error {
	text, err := json.Marshal(l)
	return errors.Join(err, os.WriteFile(ledgerPath(), text, 0o600))
}

func run() error {
	history := ledger{Size: traffic.Size{Rows: *rows, Live: *live}}
	text, err := os.ReadFile(ledgerPath())
	fresh := errors.Is(err, fs.ErrNotExist)
	if !fresh {
		if err := errors.Join(err, json.Unmarshal(text, &history)); err != nil {
			return err
		}
	}
	model, err := traffic.New(history.Size)
	if err != nil {
		return err
	}
	start := time.Now()
	store, err := open(history.Size, fresh)
	if err != nil {
		return err
	}
	opened, d := time.Since(start), &driver{store: store, model: model}
	if fresh {
		err := errors.Join(store.Load(model), history.save())
		fmt.Printf("loaded in %.1f s: %s\n", time.Since(start).Seconds(), store.Describe())
		return err
	}
	replayed, took, err := d.recover(history.Stretches)
	if err != nil {
		return err
	}
	fmt.Printf("opened in %.2f s, and replayed %d writes in %.2f s\n", opened.Seconds(), replayed, took.Seconds())

	// If the process is killed, the next one goes as far as this one meant to.
	history.Stretches = append(history.Stretches, stretch{model.Position + uint64(*writes), *skewed})
	if err := history.save(); err != nil {
		return err
	}
	if err := profiled(d.drive); err != nil {
		return err
	}
	if err := d.timeFirstRows(); err != nil {
		return err
	}
	history.Stretches[len(history.Stretches)-1].End = model.Position
	if err := history.save(); err != nil || !*audit {
		return err
	}
	return d.audit()
}

func profiled(work func() error) error {
	if *profile == "" {
		return work()
	}
	file, err := os.Create(*profile)
	if err != nil {
		return err
	}
	defer file.Close()
	defer pprof.StopCPUProfile()
	return errors.Join(pprof.StartCPUProfile(file), work())
}

func main() {
	flag.Parse()
	debug.SetGCPercent(*gcPercent)
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
