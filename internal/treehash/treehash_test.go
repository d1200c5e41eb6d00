package treehash

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/tidewater/merkle"
)

func TestAgreesWithPackageMerkle(t *testing.T) {
	h, random := New(), rand.NewChaCha8([32]byte{})
	defer h.Release()
	var leaves []merkle.Hash
	for _, length := range rand.New(random).Perm(2 * longestPadded) {
		if h.Root(leaves) != merkle.RootOf(leaves) {
			t.Fatalf("the roots of %d leaves differ", len(leaves))
		}
		data := make([]byte, length)
		_, _ = random.Read(data)
		if leaves = append(leaves, merkle.LeafHash(data)); h.Leaf(data) != leaves[len(leaves)-1] {
			t.Fatalf("the hashes of %d bytes differ", length)
		}
	}
}

func TestQueuedLeavesOfAnyLengthsAgreeToo(t *testing.T) {
	h, random := New(), rand.NewChaCha8([32]byte{1})
	lengths := rand.New(random).Perm(2*longestPadded + 1)
	got, want := make([]merkle.Hash, len(lengths)), make([]merkle.Hash, len(lengths))
	for i, length := range lengths {
		data := make([]byte, length)
		_, _ = random.Read(data)
		want[i] = merkle.LeafHash(data)
		h.QueueLeaf(&got[i], data)
		clear(data)
	}
	if h.Release(); !slices.Equal(got, want) {
		t.Fatal("the hashes differ")
	}
}

// BenchmarkTree hashes 64 entries and their tree.
func BenchmarkTree(b *testing.B) {
	h, data, leaves := New(), make([]byte, 70), make([]merkle.Hash, 64)
	run := func(leaf func(*merkle.Hash, []byte), root func([]merkle.Hash) merkle.Hash) func(*testing.B) {
		return func(b *testing.B) {
			for b.Loop() {
				for i := range leaves {
					leaf(&leaves[i], data)
				}
				root(leaves)
			}
		}
	}
	b.Run("merkle", run(func(into *merkle.Hash, data []byte) { *into = merkle.LeafHash(data) }, merkle.RootOf))
	b.Run("treehash", run(h.QueueLeaf, h.Root))
}
