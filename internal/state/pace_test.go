package state

import (
	"testing"
	"testing/synctest"
	"time"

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
