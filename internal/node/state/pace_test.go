package state

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCompactionsRestLessAsTheyFallBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for depth, want := range map[int32]time.Duration{0: 4 * time.Millisecond, 16: 4 * time.Millisecond, 24: 2 * time.Millisecond, 32: 0, 900: 0} {
			f := pacedFile{must(vfs.NewMem().Create("table", compactionWrites)), new(pace), time.Now().Add(-time.Millisecond)}
			f.pace.setDepth(depth)
			began := time.Now()
			must(f.Write(nil))
			if rested := time.Since(began); rested != want {
				t.Errorf("at depth %d a millisecond's work is followed by a rest of %v", depth, rested)
			}
		}
	})
}

func TestACompactionThatIsDueWaitsUntilAfterTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := configOn(vfs.NewMem(), newConsortium())
		depth := func(m *Machine) int32 {
			synctest.Wait()
			return m.store.(*diskStore).db.Metrics().Levels[0].Sublevels
		}
		first := must(Open(config))
		for range hurriedDepth {
			s := first.store.(*diskStore)
			check(t, s.db.Set([]byte("key"), []byte("value"), pebble.NoSync))
			check(t, s.flush())
		}
		check(t, first.Close())

		m := must(Open(config))
		defer m.Close()
		if got := depth(m); got != hurriedDepth {
			t.Fatalf("after a start the top level has %d layers, want all %d", got, hurriedDepth)
		}
		time.Sleep(2 * startRespite)
		if got := depth(m); got >= hurriedDepth/2 {
			t.Fatalf("well after the start the top level still has %d layers", got)
		}
	})
}
