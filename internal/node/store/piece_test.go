package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/disk/disktest"
)

func onFourCores(t *testing.T, fs vfs.FS) Config {
	if runtime.GOMAXPROCS(0) < 2 {
		effort.Lack(t, "two cores")
	}
	config := testConfig(fs)
	config.tuning.mergeCores, config.tuning.tablePages, config.tuning.tableKeys = 4, 1, 12
	return config
}

// fallBehind leaves a closed store with a base, and with so many runs in tier 2 that their merge gets all its cores.
func fallBehind(t *testing.T, fs vfs.FS) *story {
	h, s := newStory(4), open(t, testConfig(fs))
	must(t, h.play(s, 20))
	settle(t, s)
	s.tuning.youngFanIn = 100
	must(t, h.play(s, 38))
	must(t, s.Flush())
	e := edit{replaced: map[*run]*run{}}
	for _, r := range s.current.runs {
		e.replaced[r] = newRun(runState{tier: max(r.tier, baseTier-1)}, r.tables)
	}
	must(t, s.commit(e))
	must(t, s.Close())
	h.durable = 38
	return h
}

// mergeIntoBase returns how many steps that took.
func mergeIntoBase(s *Store) (steps int, err error) {
	for did := true; did && err == nil; steps++ {
		did, err = s.mergeStep(baseTier - 1)
	}
	return steps - 1, err
}

func TestAMergeThatHasFallenBehindDoesSeveralTablesInAStep(t *testing.T) {
	var steps [2]int
	for i := range steps {
		config := onFourCores(t, vfs.NewMem())
		config.tuning.mergeCores, config.tuning.tablePages = 1+3*i, 4
		h, s := fallBehind(t, config.FS), open(t, config)
		var err error
		steps[i], err = mergeIntoBase(s)
		must(t, err)
		checkTidy(t, s, h.states[h.durable])
		must(t, s.Close())
	}
	if steps[1] < 2 || 2*steps[1] > steps[0] {
		t.Errorf("the merge took %d steps on one core, and %d on several", steps[0], steps[1])
	}
}

// What is left is opened by a store that merges on one core, as earlier releases do.
func TestPowerMayFailAtEveryOperationOfAMergeOnSeveralCores(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	memory, losses, crashes := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2)), 0
	h := fallBehind(t, memory)
	s := open(t, onFourCores(t, disktest.BeforeChanges(memory, func() error {
		s := h.check(t, powerLoss(t, memory, losses))
		if crashes++; crashes%16 == 0 {
			checkTidy(t, s, h.states[h.durable])
		}
		return s.Close()
	})))
	_, err := mergeIntoBase(s)
	must(t, errors.Join(err, s.Close()))
}

func TestAFullDiskInAMergeOnSeveralCoresLosesNothing(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	behind := vfs.NewCrashableMem()
	h := fallBehind(t, behind)
	for failAt, left := 1, 0; left <= 0; failAt++ { // until the merge ends first
		memory := behind.CrashClone(vfs.CrashCloneCfg{})
		s := open(t, onFourCores(t, disktest.BeforeChanges(memory, func() error {
			if left--; left == 0 {
				return syscall.ENOSPC
			}
			return nil
		})))
		left = failAt
		if _, err := mergeIntoBase(s); errors.Is(err, syscall.ENOSPC) != (left <= 0) || errors.Is(err, ErrDamaged) {
			t.Fatalf("operation %d: %v", failAt, err)
		}
		h.states[h.durable].compare(t, s)
		_ = s.Close()
		s = h.check(t, memory)
		checkTidy(t, s, h.states[h.durable])
		must(t, s.Close())
	}
}

// A piece then begins and ends at a separator, which is no row's key.
func TestPiecesMayCutLargeTables(t *testing.T) {
	config := onFourCores(t, vfs.NewMem())
	config.tuning.tableKeys, config.tuning.tablePages = 1<<20, 4*separatorGroup
	s, rows, random := open(t, config), model{}, rand.New(rand.NewPCG(1, 0))
	for size := range uint64(12) {
		var b Batch
		for _, i := range random.Perm(1000)[:200] {
			key, value := scatteredKey(i), fmt.Appendf(nil, "%1000d", size)
			b.Set(key, value)
			rows[string(key)] = string(value)
		}
		must(t, errors.Join(s.Write(&b, progressAt(size+1)), s.Flush()))
	}
	for did := true; did; {
		var err error
		did, err = s.mergeStep(0)
		must(t, err)
		v, err := s.View()
		must(t, errors.Join(err, rows.compareScan(t, v, "", "")))
		v.Close()
	}
	must(t, s.Close())
}

func TestAStoreThatMergesOnSeveralCoresAgreesWithAMap(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			config := onFourCores(t, vfs.NewMem())
			config.OpenTables, config.tuning.byHand = 0, seed > 0
			history(t, config, seed, 200)
		})
	}
}
