//go:build linux

package roofline

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	blockBytes = 4096
	logBytes   = 2 << 20
	syncTurns  = 10
	syncSpan   = 90 * time.Millisecond
	quorumSpan = 150 * time.Millisecond
)

// syncWay is one way to make a block durable.
type syncWay struct {
	name   string
	zeroed bool // the file is written once beforehand, so a sync changes no metadata
	direct bool // O_DIRECT|O_DSYNC, in place of the page cache and fdatasync
}

var syncWays = [...]syncWay{
	{"growing, fdatasync", false, false},
	{"growing, O_DIRECT|O_DSYNC", false, true},
	{"zeroed, fdatasync", true, false},
	{"zeroed, O_DIRECT|O_DSYNC", true, true},
}

// syncs holds the costs of each way.
type syncs [len(syncWays)]syncCost

type syncCost struct {
	alone, crowded spread  // one writer, and one for each voter
	cpu            float64 // of the caller, without the kernel's own threads
	// The rest is measured only for zeroed files.
	rested spread // one writer, after a rest
	// The wait until a majority has synced its log and then its counter, when all voters begin together on one disk:
	// round after round, at the scenario's rounds a second, and after a rest. In bareQuorum only a majority syncs.
	quorum, pacedQuorum, restedQuorum, bareQuorum spread
}

// cheapest returns the best of each figure over the ways that a log would use.
func (s syncs) cheapest() syncCost {
	a, b := s[len(s)-2], s[len(s)-1] // the zeroed ones
	return syncCost{
		alone: quicker(a.alone, b.alone), crowded: quicker(a.crowded, b.crowded), cpu: min(a.cpu, b.cpu),
		rested: quicker(a.rested, b.rested), quorum: quicker(a.quorum, b.quorum), pacedQuorum: quicker(a.pacedQuorum, b.pacedQuorum),
		restedQuorum: quicker(a.restedQuorum, b.restedQuorum), bareQuorum: quicker(a.bareQuorum, b.bareQuorum),
	}
}

// measureSyncs lets the ways take turns, so that all meet the same disturbances.
func measureSyncs(dir string, s Scenario) (costs syncs, err error) {
	var trials [len(syncWays)]syncSamples
	for i, way := range syncWays {
		for j := range 2 * s.Voters {
			log, err := openLog(filepath.Join(dir, fmt.Sprintf("log-%d-%d", i, j)), way)
			if err != nil {
				return costs, err
			}
			defer log.close()
			trials[i].logs = append(trials[i].logs, log)
		}
	}
	for turn := range syncTurns * len(trials) {
		if err := trials[turn%len(trials)].run(s); err != nil {
			return costs, err
		}
	}
	for i, t := range trials {
		costs[i] = syncCost{
			alone: spreadOf(t.alone), crowded: spreadOf(t.crowded), cpu: spreadOf(t.cpu).p50, rested: spreadOf(t.rested),
			quorum: spreadOf(t.quorum), pacedQuorum: spreadOf(t.pacedQuorum), restedQuorum: spreadOf(t.restedQuorum), bareQuorum: spreadOf(t.bareQuorum),
		}
	}
	return costs, nil
}

// syncSamples gathers the samples of one way. It has a log and a counter for each voter.
type syncSamples struct {
	logs                                          []*logFile
	alone, crowded, rested, cpu                   []float64
	quorum, pacedQuorum, restedQuorum, bareQuorum []float64
}

func (t *syncSamples) run(s Scenario) error {
	logs, counters, majority := t.logs[:s.Voters], t.logs[s.Voters:], s.majority()
	if err := errors.Join(t.runAlone(logs[0]), t.runCrowded(logs)); err != nil || !logs[0].way.zeroed {
		return err
	}
	return errors.Join(
		runRounds(&t.rested, loneGap, 1, logs[:1]),
		runRounds(&t.bareQuorum, 0, majority, logs[:majority], counters),
		runRounds(&t.quorum, 0, majority, logs, counters),
		runRounds(&t.pacedQuorum, time.Duration(float64(time.Second)/s.Rounds), majority, logs, counters),
		runRounds(&t.restedQuorum, loneGap, majority, logs, counters),
	)
}

func (t *syncSamples) runAlone(log *logFile) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return repeatFor(syncSpan, func() error {
		cpu := threadCPU()
		took, err := timeAppend(log)
		t.alone, t.cpu = append(t.alone, took), append(t.cpu, threadCPU()-cpu)
		return err
	})
}

func (t *syncSamples) runCrowded(logs []*logFile) error {
	waits := make([][]float64, len(logs))
	err := together(len(logs), func(i int) error {
		return repeatFor(syncSpan, func() error {
			took, err := timeAppend(logs[i])
			waits[i] = append(waits[i], took)
			return err
		})
	})
	t.crowded = append(t.crowded, slices.Concat(waits...)...)
	return err
}

// runRounds has each voter sync its file of each stage in turn, at most once a period. A wait runs from when the
// needed number have begun until as many are done. Each one's own duration would hide that the late meet an idler disk.
func runRounds(waits *[]float64, period time.Duration, needed int, stages ...[]*logFile) error {
	voters, last := len(stages[0]), time.Now()
	begins, ends := make([]float64, voters), make([]float64, voters)
	return repeatFor(quorumSpan, func() error {
		sleepUntil(last.Add(period))
		last = time.Now()
		err := together(voters, func(i int) (err error) {
			begins[i] = time.Since(last).Seconds()
			for _, stage := range stages {
				err = errors.Join(err, stage[i].append())
			}
			ends[i] = time.Since(last).Seconds()
			return err
		})
		slices.Sort(begins)
		slices.Sort(ends)
		*waits = append(*waits, ends[needed-1]-begins[needed-1])
		return err
	})
}

func timeAppend(log *logFile) (seconds float64, err error) {
	began := time.Now()
	err = log.append()
	return time.Since(began).Seconds(), err
}

type logFile struct {
	way    syncWay
	file   *os.File
	buffer []byte
	offset int64
}

func openLog(path string, way syncWay) (l *logFile, err error) {
	l = &logFile{way: way}
	flags := os.O_CREATE | os.O_WRONLY
	if way.direct {
		flags |= unix.O_DIRECT | unix.O_DSYNC
	}
	if l.buffer, err = pages(logBytes); err != nil {
		return nil, err
	}
	if l.file, err = os.OpenFile(path, flags, 0o600); err != nil || !way.zeroed {
		return l, err
	}
	// Dropping the zeros from the page cache keeps a small write from dirtying one of its large folios.
	_, err = l.file.Write(l.buffer)
	return l, errors.Join(err, l.file.Sync(), unix.Fadvise(int(l.file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// append adds a block, which is durable when it returns.
func (l *logFile) append() error {
	l.buffer[0]++
	_, err := l.file.WriteAt(l.buffer[:blockBytes], l.offset)
	if l.offset += blockBytes; l.way.zeroed {
		l.offset %= logBytes
	}
	if err != nil || l.way.direct {
		return err
	}
	return unix.Fdatasync(int(l.file.Fd()))
}

func (l *logFile) close() { _, _ = l.file.Close(), unix.Munmap(l.buffer) }
