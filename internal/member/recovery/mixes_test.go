package recovery_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

const (
	mixWrites     = 70
	forkWrite     = 45 // the first in which the two sides differ
	bundleEntries = 32
)

// survivor is a copy of one side of a history, as a disaster has left it.
type survivor struct {
	*history
	path, fate string
	size       uint64 // of the entries that it had before
	readable   []bool // by position: those that a plan must still get out of it
}

func (s *survivor) lose(first, end uint64) { clear(s.readable[first:min(end, s.size)]) }

func drawSurvivor(random *rand.Rand, h *history, dir string) *survivor {
	stopped := 20 + 14*random.IntN(3)
	last := []int{stopped + 3, stopped + 12, mixWrites - 2, mixWrites - 1}[random.IntN(4)]
	s := &survivor{history: h, path: dir, fate: "sound", size: h.sizeAfter(last)}
	packed := (h.sizeAfter(stopped) - 1) / bundleEntries * bundleEntries
	fates := map[string]func(){}
	flipInPack := func(archive string) {
		bundle := random.Uint64N(packed / bundleEntries)
		h.damageBundle(archive, bundle)
		s.lose(bundle*bundleEntries, (bundle+1)*bundleEntries)
	}
	ledger, archive := filepath.Join(dir, "ledger"), filepath.Join(dir, "ledger", "archive")
	switch random.IntN(4) {
	case 0:
		h.export(dir, last)
		flip := func(write int) { h.damage(dir, write, flipBit); s.lose(h.sizeAfter(write)-2, h.sizeAfter(write)) }
		fates["an export with a flipped bit"] = func() { flip(random.IntN(last)) }
		fates["an export with a flipped bit at its end"] = func() { flip(last) }
		fates["an export with a flipped bit and no hashes"] = func() {
			write := random.IntN(last)
			flip(write)
			h.remove(dir, "tile", "0")
		}
		fates["an export with no entries"] = func() { h.unmount(filepath.Join(dir, "tile")); s.lose(0, s.size) }
	case 1:
		h.disk(dir, stopped, last)
		s.path, s.size = archive, packed
		newest := slices.Max(must(filepath.Glob(filepath.Join(archive, "*.pack"))))
		fates["packs with a flipped bit"] = func() { flipInPack(archive) }
		fates["packs cut short"] = func() { check(h.t, os.Truncate(newest, 1000), ""); s.lose(0, s.size) }
		fates["packs behind a dead link"] = func() { h.unmount(newest); s.lose(0, s.size) }
	default:
		h.disk(dir, stopped, last)
		write := stopped + 1 + random.IntN(last-stopped)
		fates["a disk with a flipped bit in its log"] = func() { h.damage(ledger, write, flipBit); s.lose(h.sizeAfter(write-1), h.sizeAfter(write)) }
		fates["a disk with a flipped bit at its end"] = func() { h.damage(ledger, last, flipBit); s.lose(h.sizeAfter(last-1), s.size) }
		fates["a disk whose log is cut short"] = func() { h.damage(ledger, write, cutAtBlock); s.lose(h.sizeAfter(write-1), s.size) }
		fates["a disk with no log"] = func() { h.remove(ledger, "*.log"); s.lose(h.sizeAfter(stopped), s.size) }
		fates["a disk with no base"] = func() { h.remove(ledger, "*.base"); s.lose(packed, h.sizeAfter(stopped)) }
		fates["a disk with a flipped bit in a pack"] = func() { flipInPack(archive) }
		fates["a disk whose archive is away"] = func() { h.unmount(archive); s.lose(0, packed) }
		fates["a disk whose ledger is away"] = func() { h.unmount(ledger); s.lose(0, s.size) }
		if random.IntN(2) == 0 {
			h.remove(dir, "state")
		}
	}
	s.readable = slices.Repeat([]bool{true}, int(s.size))
	if names := slices.Sorted(maps.Keys(fates)); random.IntN(4) > 0 {
		s.fate = names[random.IntN(len(names))]
		fates[s.fate]()
	}
	return s
}

// isKeptBy tells whether a plan's base has all the entries that the survivor once had.
func (s *survivor) isKeptBy(plan *recovery.Plan, sides ...*history) bool {
	return s.size <= plan.Base.Size && slices.ContainsFunc(sides, func(side *history) bool {
		return slices.Equal(must(merkle.EdgeAt(side.ledger, plan.Base.Size)).Hashes(), plan.Base.Edge) &&
			must(side.ledger.RootAt(s.size)) == must(s.ledger.RootAt(s.size))
	})
}

// reach returns the last checkpoint up to which every entry can be read from some survivor, or 0.
func (h *history) reach(survivors []*survivor) (size uint64) {
	hole := uint64(1)
	for slices.ContainsFunc(survivors, func(s *survivor) bool { return hole < s.size && s.readable[hole] }) {
		hole++
	}
	for _, c := range h.certificates {
		if c.Size <= hole {
			size = c.Size
		}
	}
	return size
}

func TestAPlanKeepsEverySavedWriteOrSaysThatItMayNot(t *testing.T) {
	trunk := newHistory(t, mixWrites, cargo)
	fork := newHistory(t, mixWrites, func(write int) string { return map[bool]string{true: "cargo", false: "other"}[write < forkWrite] })
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			var survivors []*survivor
			for i := range 1 + random.IntN(4) {
				side := trunk
				if i > 0 && random.IntN(8) == 0 {
					side = fork
				}
				s := drawSurvivor(random, side, filepath.Join(t.TempDir(), "copy"))
				t.Logf("%s had %d entries, and is %s; forked: %v", s.path, s.size, s.fate, side == fork)
				survivors = append(survivors, s)
			}
			t.Parallel()
			judgeMix(t, trunk, fork, survivors)
		})
	}
}

func judgeMix(t *testing.T, trunk, fork *history, survivors []*survivor) {
	var paths []string
	forked, sound := false, true
	for _, s := range survivors {
		paths, sound = append(paths, s.path), sound && s.fate == "sound"
		forked = forked || s.history == fork && s.size > trunk.sizeAfter(forkWrite-1)
	}
	plan, base, err := trunk.planFrom(t, paths...)
	reach := trunk.reach(survivors)
	if errors.Is(err, receipt.ErrFork) && forked || err != nil && reach == 0 {
		return
	}
	check(t, err, "")
	trunk.checkInstalls(t, plan, base)
	if !forked && plan.Base.Size < reach {
		t.Errorf("the base has %d entries, though %d can be read", plan.Base.Size, reach)
	}
	for _, s := range survivors {
		named := doubts(plan, s.path) || slices.ContainsFunc(plan.Losses, func(l recovery.Loss) bool { return l.Source == s.path })
		if kept := s.isKeptBy(plan, trunk, fork); !kept && !named {
			t.Errorf("the base of %d entries lacks saved writes of %s, and the plan does not say so", plan.Base.Size, s.path)
		} else if kept && named && sound {
			t.Errorf("the plan has a doubt about %s, though all is sound and kept", s.path)
		}
	}
}
