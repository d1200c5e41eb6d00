package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/state/rowcache"
)

// What the young files leave out follows after the respite. Until then, no row may pass for absent.
func TestWarmUpShowsEveryRow(t *testing.T) {
	for name, c := range map[string]struct {
		frozen, young uint64
		dir           string
	}{
		"all are young": {maxFrozenBytes, youngBytes, "state"}, "few are young": {maxFrozenBytes, 1 << 20, "state"},
		"few are held": {1 << 20, youngBytes, "state"}, "none opens": {maxFrozenBytes, youngBytes, "elsewhere"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLayered(t, vfs.NewMem(), 1)
			l.cache, l.config.Dir = must(rowcache.New(64<<20, isSpent)), c.dir
			began := time.Now()
			if l.warm(t.Context(), c.frozen, c.young); name != "all are young" && time.Since(began) < startRespite {
				t.Errorf("the whole store was shown after only %v", time.Since(began))
			}
			if recalled := l.checkRows(); recalled < layeredKeys/2 || l.frozen.release != nil {
				t.Errorf("the cache knows of only %d keys, or the files are still held", recalled)
			}
			for _, key := range []string{"a", "z"} {
				if value, answer, _ := l.cache.Get([]byte(key)); value != nil || answer != rowcache.Known {
					t.Errorf("the cache does not rule out %q", key)
				}
			}
		})
	}
}

func TestAReopenedStoreKnowsEveryRowWithoutReading(t *testing.T) {
	config := configOn(vfs.NewMem(), newConsortium())
	first := must(Open(config))
	s, rows := first.store.(*diskStore), map[string][]byte{"a": nil, "k00": nil, "z": nil}
	for number := range 1200 {
		key := layeredKey(number)
		rows[string(key)] = key
		if check(t, s.db.Set(key, key, pebble.NoSync)); number%100 == 99 {
			check(t, s.flush())
		}
	}
	check(t, first.Close())

	m := must(Open(config))
	defer m.Close()
	s = m.store.(*diskStore)
	<-s.warmed
	for key, want := range rows {
		if got, answer, _ := s.cache.Get([]byte(key)); answer != rowcache.Known || !bytes.Equal(got, want) {
			t.Fatalf("the cache has row %q as %q (answer %d), want %q", key, got, answer, want)
		}
	}
}

func TestAWarmUpThatEndsEarlyRulesNoRowOut(t *testing.T) {
	for name, spoil := range map[string]func(*layered){
		"damage": func(l *layered) {
			tables := slices.Concat(must(l.db.SSTables())...)
			file := l.openTable(tables[len(tables)-1])
			must(file.WriteAt([]byte("damage"), 100))
			check(l.t, file.Close())
		},
		"too many rows": func(l *layered) {
			for number := range 2 * l.cache.Capacity() {
				check(l.t, l.db.Set(fmt.Appendf(nil, "g%020d", number), []byte("value"), pebble.NoSync))
			}
			check(l.t, l.flush())
			l.config.Dir = "elsewhere"
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLayered(t, vfs.NewMem(), 1)
			spoil(l)
			l.warm(t.Context(), maxFrozenBytes, youngBytes)
			for number := range 1000 {
				if _, answer, _ := l.cache.Get(fmt.Append(nil, "z", number)); answer == rowcache.Known {
					t.Fatal("the cache passes for complete")
				}
			}
		})
	}
}

func TestWarmUpRulesOutOnlyWhatItHasPassed(t *testing.T) {
	l := newLayered(t, vfs.NewMem(), 1)
	l.cache = must(rowcache.New(64<<20, isSpent))
	group, errPaused := rowGroup{cache: l.cache}, errors.New("paused")
	err := walk(l.diskStore, stateSpans[0], group.add, func() error { return errors.Join(group.pause(), errPaused) })
	if recalled := l.checkRows(); !errors.Is(err, errPaused) || recalled == 0 {
		t.Fatalf("after one piece the cache knows of %d keys, and the walk gives %v", recalled, err)
	}
}
