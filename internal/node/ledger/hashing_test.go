package ledger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/merkle"
)

func TestATreeThatTrailsIsTheSameTree(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		l, err := Open(vfs.NewMem(), folder, Options{BundleHeight: 2 + int(seed%4)})
		must(t, err)
		var all [][]byte
		for step := range 80 {
			unit := make([][]byte, 1+random.IntN(1<<random.IntN(10)))
			for i := range unit {
				unit[i] = fmt.Append(nil, step, i)
			}
			switch choice := random.IntN(12); {
			case step == 0 || choice == 0:
				l.Append(unit, leafHashes(unit))
			case choice == 1:
				all, unit = all[:len(all)-random.IntN(min(len(all), 200))], nil
				l.Truncate(uint64(len(all)))
			default:
				l.AppendUnhashed(unit)
				if _, err := l.RootAt(l.Size()); !errors.Is(err, ErrBeyond) {
					t.Fatalf("the root of entries that are not hashed gave %v", err)
				}
			}
			all = append(all, unit...)
		}
		var twin merkle.Edge
		root := l.Root()
		for _, leaf := range leafHashes(all) {
			twin.AppendVisiting(leaf, func(level int, index uint64, want merkle.Hash) {
				if got, err := l.Node(level, index); err != nil || got != want {
					t.Fatalf("seed %d: node %d of level %d differs (%v)", seed, index, level, err)
				}
			})
		}
		if root != twin.Root() {
			t.Fatalf("seed %d: the root differs", seed)
		}
		must(t, l.Close())
	}
}
