// Package disktest crashes in-memory file systems.
package disktest

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/tidewater/internal/node/disk"
)

// BeforeChanges calls visit before every operation that changes or syncs something. An error fails it.
func BeforeChanges(fs vfs.FS, visit func() error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() != errorfs.OpIsWrite || op.Kind == errorfs.OpFileClose {
			return nil
		}
		return visit()
	}))
}

// PowerLoss returns what a loss of power might leave of a file system that nothing is changing. It is
// harsher than CrashClone, which keeps or drops whole pages: unsynced writes are torn at any byte.
func PowerLoss(t testing.TB, memory *vfs.MemFS, random *rand.Rand) *vfs.MemFS {
	t.Helper()
	percent := []int{0, 50, 90, 100}[random.IntN(4)]
	left := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(random.Uint64(), 0))})
	if percent == 100 {
		return left
	}
	for _, path := range Files(t, left, "") {
		now, err := disk.ReadFile(memory, path)
		kept, _ := disk.ReadFile(left, path)
		if err != nil || slices.Equal(now, kept) || len(now) < len(kept) {
			continue
		}
		for at := 0; at < len(now); {
			end := min(len(now), at+1+random.IntN(400))
			if random.IntN(100) < percent {
				kept = append(kept, make([]byte, max(0, end-len(kept)))...)
				copy(kept[at:end], now[at:end])
			}
			at = end
		}
		if err := disk.ReplaceFile(left, path, kept); err != nil {
			t.Fatal(err)
		}
	}
	return left
}

// Files returns the paths of all files under a folder, in order.
func Files(t testing.TB, fs vfs.FS, dir string) (paths []string) {
	t.Helper()
	names, err := fs.List(dir)
	if err != nil {
		t.Fatal(err)
	}
	slices.Sort(names)
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		if info, err := fs.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, Files(t, fs, path)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}
