package faults

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/disk"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/disk/disktest"
	"tidewater.example/tidewater/internal/version"
)

// hardware is the state of a node's machine, as the driver sends it down the node's standard input.
type hardware struct {
	Slowness  time.Duration
	Full      bool
	Skew      time.Duration
	PowerLoss uint64 // if not 0, the seed that picks what is lost
	BadFile   string // if set, the page of this file at BadOffset fails to read until it is written again
	BadOffset int64
	Plot      *plot // if set, the node's operator turns dishonest until the process ends
}

// agedVariable, if set in a node's environment, lets a short run meet what comes with age: a node that lacks
// a few hundred entries takes a snapshot, and pages of its disk can go bad.
const agedVariable = "TIDEWATER_FAULTS_AGED"

// smallPacksVariable, if set in a node's environment, gives its segments the height smallPackHeight.
const smallPacksVariable = "TIDEWATER_FAULTS_SMALL_PACKS"

// codeVariable, if set in a node's environment, is the code version that it reports, as another release would.
const codeVariable = "TIDEWATER_FAULTS_CODE"

// clearStop is the exit status of a node that stops with a reason. A panic gives 2.
const clearStop = 1

// skewVariable, if set in a node's environment, is how far its clock is off when it starts.
const skewVariable = "TIDEWATER_FAULTS_SKEW"

// RunNode runs the production node in dir on a disk and a clock that can be made to fail. It returns
// the process's exit status.
func RunNode(dir string) int {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	version.Code = cmp.Or(os.Getenv(codeVariable), version.Code)
	log := slog.New(slog.NewTextHandler(os.Stderr, nil))
	drive, skew := disk.New(), new(atomic.Int64)
	if atStart, err := time.ParseDuration(os.Getenv(skewVariable)); err == nil {
		skew.Store(int64(atStart))
	}
	if err := drive.KeepRefusalsIn(refusalsIn(dir)); err != nil {
		panic(fmt.Sprint("the test hardware failed: ", err))
	}
	pages := &disktest.BadPages{FS: drive}
	operator := &liar{dir: dir}
	go func() {
		if err := obey(os.Stdin, drive, pages, skew, operator); err != nil {
			panic(fmt.Sprint("the test hardware failed: ", err))
		}
	}()
	clock := func() time.Time { return time.Now().Add(time.Duration(skew.Load())) }
	options := node.Options{FS: drive, Clock: clock, Log: log, Links: operator.wrap, Listener: operator.listen}
	if os.Getenv(agedVariable) != "" {
		options.FS, options.Limits.SnapshotLag = pages, 100
	}
	if os.Getenv(smallPacksVariable) != "" {
		options.Ledger.SegmentHeight, options.Ledger.RecentBytes = smallPackHeight, 8<<10
	}
	if err := node.Run(ctx, dir, options); err != nil {
		log.Error("stopping", "reason", err)
		return clearStop
	}
	return 0
}

func obey(input io.Reader, drive *disk.Disk, pages *disktest.BadPages, skew *atomic.Int64, operator *liar) error {
	for decoder := json.NewDecoder(input); ; {
		var state hardware
		if err := decoder.Decode(&state); err != nil {
			return err
		}
		if state.PowerLoss != 0 {
			if err := drive.PowerLoss(state.PowerLoss); err != nil {
				return err
			}
			return syscall.Kill(os.Getpid(), syscall.SIGKILL)
		}
		if state.Plot != nil {
			if err := operator.begin(state.Plot); err != nil {
				return err
			}
		}
		if state.BadFile != "" {
			pages.Lose(state.BadFile, state.BadOffset, state.BadOffset+1)
		}
		drive.SetSlowness(state.Slowness)
		drive.SetFull(state.Full)
		skew.Store(int64(state.Skew))
	}
}
