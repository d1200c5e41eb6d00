package state

import (
	"bytes"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/trade"
)

// The warm-up shares the files among goroutines, and must leave no gap between them.
func TestWarmUpShowsEveryRow(t *testing.T) {
	const files, bills = 12, 100
	config := configOn(vfs.NewMem(), newConsortium())
	first := must(Open(config))
	s, rows := first.store.(*diskStore), map[string][]byte{"a": nil, "k00": nil, "z": nil}
	for file := range files { // Written past the progress row, with which every file would begin.
		for number := range bills {
			key := trade.RecordKey(issue(1000*file+number, "bank1").Document)
			rows[string(key)] = key
			check(t, s.db.Set(key, key, pebble.NoSync))
		}
		check(t, s.flush())
	}
	if starts, _, _ := tableStarts(s.db); len(starts) != files {
		t.Fatalf("the store has %d places to cut at", len(starts))
	}
	check(t, first.Close())

	m := must(Open(config))
	defer m.Close()
	s = m.store.(*diskStore)
	<-s.warmed
	for key, want := range rows {
		if got, known, _ := s.cache.Get([]byte(key)); !known || !bytes.Equal(got, want) {
			t.Fatalf("the cache has row %q as %q (known: %v), want %q", key, got, known, want)
		}
	}
}

func TestWarmUpOfALargeStoreGivesWayForALimitedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cores := int32(runtime.GOMAXPROCS(0))
		for _, test := range []struct {
			large   bool
			readers int32
			wait    time.Duration
		}{{true, cores, maxGiveWay}, {true, cores - 1, 0}, {false, cores, 0}} {
			w, began := &warmUp{store: new(diskStore), large: test.large}, time.Now()
			w.store.coldReaders.Store(test.readers)
			if w.giveWay(); time.Since(began) != test.wait {
				t.Errorf("%+v: the warm-up waited %v", test, time.Since(began))
			}
		}
	})
}

func TestWarmUpRestsUntilTheLastRespiteEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := must(Open(configOn(vfs.NewMem(), newConsortium())))
		defer m.Close()
		w, began := &warmUp{store: m.store.(*diskStore), respite: &m.respite}, time.Now()
		if check(t, w.pause()); time.Since(began) > 0 {
			t.Fatalf("unasked, it rested for %v", time.Since(began))
		}
		m.GiveWay()
		time.AfterFunc(respiteLength/2, m.GiveWay)
		if check(t, w.pause()); time.Since(began) != respiteLength*3/2 {
			t.Fatalf("it rested for %v", time.Since(began))
		}
	})
}
