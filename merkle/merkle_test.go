package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"tidewater.example/tidewater/internal/lab/effort"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// twins builds the same tree here and in transparency-dev/merkle.
func twins(size uint64) (*Tree, *testonly.Tree) {
	ours, theirs := new(Tree), testonly.New(rfc6962.DefaultHasher)
	for i := range size {
		data := binary.AppendUvarint(nil, i)
		ours.Append(LeafHash(data))
		theirs.AppendData(data)
	}
	return ours, theirs
}

func raw(hashes []Hash) (b [][]byte) {
	for _, h := range hashes {
		b = append(b, h[:])
	}
	return b
}

func same(ours []Hash, theirs [][]byte) bool {
	return slices.EqualFunc(raw(ours), theirs, slices.Equal)
}

// damaged returns every list that differs from hashes by one flipped, dropped or added hash.
func damaged(hashes []Hash) (all [][]Hash) {
	for i := range hashes {
		flipped := slices.Clone(hashes)
		flipped[i][i%32] ^= 1
		all = append(all, flipped, slices.Delete(slices.Clone(hashes), i, i+1))
	}
	return append(all, append(slices.Clone(hashes), Hash{}))
}

func TestEverySmallTreeAgreesWithTransparencyDev(t *testing.T) {
	const largest = 70
	ours, theirs := twins(largest)
	for size := range uint64(largest + 1) {
		root := must(Root(ours, size))
		edge := must(EdgeAt(ours, size))
		if root != Hash(theirs.HashAt(size)) || root != RootOf(ours.levels[0][:size]) || root != edge.Root() {
			t.Fatalf("roots of size %d differ", size)
		}
		grown := must(NewEdge(size, edge.Hashes())).Clone()
		for _, leaf := range ours.levels[0][size:] {
			grown.Append(leaf)
		}
		if grown.Root() != ours.Root() {
			t.Fatalf("the edge of size %d grows into another tree", size)
		}
		for i := range size {
			leaf, path := ours.levels[0][i], must(ProveInclusion(ours, i, size))
			if !same(path, must(theirs.InclusionProof(i, size))) || CheckInclusion(leaf, i, size, path, root) != nil {
				t.Fatalf("path of %d in %d is wrong", i, size)
			}
			if RootThrough(leaf, i, size, path) != Hash(theirs.HashAt(i+1)) {
				t.Fatalf("the path of %d in %d gives a wrong root for the tree that ends there", i, size)
			}
			for _, bad := range damaged(path) {
				if !errors.Is(CheckInclusion(leaf, i, size, bad, root), ErrProof) {
					t.Fatalf("a damaged path of %d in %d passes", i, size)
				}
			}
			for other := range size + 2 {
				if other != i && CheckInclusion(leaf, other, size, path, root) == nil {
					t.Fatalf("the path of %d in %d passes at %d", i, size, other)
				}
			}
		}
		for old := range size + 1 {
			oldRoot, path := must(Root(ours, old)), must(ProveConsistency(ours, old, size))
			if !same(path, must(theirs.ConsistencyProof(old, size))) || CheckConsistency(old, oldRoot, size, root, path) != nil {
				t.Fatalf("consistency of %d and %d is wrong", old, size)
			}
			for _, bad := range damaged(path) {
				if !errors.Is(CheckConsistency(old, oldRoot, size, root, bad), ErrProof) {
					t.Fatalf("a damaged proof from %d to %d passes", old, size)
				}
			}
			if CheckConsistency(old, Hash{}, size, root, path) == nil || old > 0 && CheckConsistency(old, oldRoot, size, Hash{}, path) == nil {
				t.Fatalf("the proof from %d to %d passes with a wrong root", old, size)
			}
		}
	}
}

func checkRange(t *testing.T, tree *Tree, first, end, size uint64) {
	t.Helper()
	root, leaves, hashes := must(Root(tree, size)), tree.levels[0][first:end], must(ProveRange(tree, first, end, size))
	checked, err := CheckRange(first, leaves, size, hashes, root)
	if err != nil {
		t.Fatalf("range %d to %d of %d: %v", first, end, size, err)
	}
	for i := first; i < end; i++ {
		if !slices.Equal(checked.Path(i), must(ProveInclusion(tree, i, size))) {
			t.Fatalf("range %d to %d of %d gives a wrong path for %d", first, end, size, i)
		}
	}
	for _, bad := range damaged(hashes) {
		if _, err := CheckRange(first, leaves, size, bad, root); err == nil {
			t.Fatalf("range %d to %d of %d passes with a damaged proof", first, end, size)
		}
	}
	for _, bad := range damaged(leaves) {
		if _, err := CheckRange(first, bad, size, hashes, root); err == nil {
			t.Fatalf("range %d to %d of %d passes with damaged leaves", first, end, size)
		}
	}
}

func TestRanges(t *testing.T) {
	effort.Medium(t)
	tree, _ := twins(5000)
	for size := range uint64(35) {
		for end := range size + 1 {
			for first := range end {
				checkRange(t, tree, first, end, size)
			}
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for count := uint64(55); count < 200; count++ {
		first := random.Uint64N(4000)
		checkRange(t, tree, first, first+count, first+count+random.Uint64N(800))
	}
}

// uniform is a tree of any size whose leaves are all the same.
type uniform [64]Hash

func newUniform() *uniform {
	u := &uniform{sha256.Sum256(nil)}
	for level := 1; level < len(u); level++ {
		u[level] = NodeHash(u[level-1], u[level-1])
	}
	return u
}

func (u *uniform) Node(level int, _ uint64) (Hash, error) { return u[level], nil }

func FuzzHugeTrees(f *testing.F) {
	f.Add(uint64(1<<32+5), uint64(1<<33+77), uint8(9))
	f.Add(uint64(1<<63), uint64(math.MaxUint64), uint8(200))
	f.Add(uint64(math.MaxUint64-1), uint64(math.MaxUint64), uint8(1))
	f.Add(uint64(math.MaxUint64), uint64(7), uint8(2))
	u := newUniform()
	f.Fuzz(func(t *testing.T, first, size uint64, count uint8) {
		root, leaves := must(Root(u, size)), slices.Repeat(u[:1], int(count))
		hashes, err := ProveRange(u, first, first+uint64(count), size)
		checked, checkErr := CheckRange(first, leaves, size, hashes, root)
		if fits := count > 0 && first < size && uint64(count) <= size-first; fits != (err == nil) || fits != (checkErr == nil) {
			t.Fatalf("proving: %v; checking: %v", err, checkErr)
		} else if !fits {
			return
		}
		oldRoot, extension := must(Root(u, first)), must(ProveConsistency(u, first, size))
		if err := errors.Join(
			proof.VerifyInclusion(rfc6962.DefaultHasher, first, size, u[0][:], raw(checked.Path(first)), root[:]),
			proof.VerifyConsistency(rfc6962.DefaultHasher, first, size, raw(extension), oldRoot[:], root[:]),
			CheckConsistency(first, oldRoot, size, root, extension),
		); err != nil {
			t.Fatal(err)
		}
	})
}

func BenchmarkRange(b *testing.B) {
	const first, size = 20_000_123, 20_000_300
	u := newUniform()
	for name, count := range map[string]int{"1": 1, "64": 64} {
		root, leaves := must(Root(u, size)), slices.Repeat(u[:1], count)
		hashes := must(ProveRange(u, first, first+uint64(count), size))
		b.Run("prove/"+name, func(b *testing.B) {
			for b.Loop() {
				must(ProveRange(u, first, first+uint64(count), size))
			}
		})
		b.Run("check/"+name, func(b *testing.B) {
			for b.Loop() {
				must(CheckRange(first, leaves, size, hashes, root))
			}
		})
	}
}

func BenchmarkLeafHash(b *testing.B) {
	data := make([]byte, 200)
	for b.Loop() {
		LeafHash(data)
	}
}

// countedTree counts the nodes that are asked of it.
type countedTree struct {
	*Tree
	asked int
}

func (c *countedTree) Node(level int, index uint64) (Hash, error) {
	c.asked++
	return c.Tree.Node(level, index)
}

func TestAProverGivesTheSameProofsWithFewerReads(t *testing.T) {
	const largest = 1000
	tree, _ := twins(largest)
	random := rand.New(rand.NewPCG(1, 2))
	for size := uint64(1); size <= largest; size += 1 + size/16 {
		prover := Prover{Nodes: tree, Size: size}
		for range 300 {
			first := random.Uint64N(size + 1)
			end := first + 1 + random.Uint64N(1<<random.UintN(8))
			got, err := prover.Range(first, end)
			if want, wantErr := ProveRange(tree, first, end, size); !slices.Equal(got, want) || (err == nil) != (wantErr == nil) {
				t.Fatalf("the proofs of %d to %d in %d differ: %v, %v", first, end, size, err, wantErr)
			}
		}
	}
	counted := &countedTree{Tree: tree}
	prover := Prover{Nodes: counted, Size: largest}
	for position := range uint64(largest) {
		must(prover.Range(position, position+1))
	}
	if counted.asked > 3*largest {
		t.Errorf("%d proofs in a row read %d nodes", largest, counted.asked)
	}
}

// Whatever a Checker has seen, good or bad, it must answer as if it had seen nothing.
func TestACheckerAnswersAsTheFunctionDoes(t *testing.T) {
	const largest = 200
	tree, _ := twins(largest)
	random, checker := rand.New(rand.NewPCG(1, 0)), new(Checker)
	size, position := uint64(largest), uint64(0)
	for range 30_000 {
		if random.IntN(50) == 0 {
			size = 1 + random.Uint64N(largest)
		}
		position = (position + random.Uint64N(5)) % size
		leaf, path, root := must(tree.Node(0, position)), must(ProveInclusion(tree, position, size)), must(Root(tree, size))
		claimed, good := position, false
		switch random.IntN(12) {
		case 0:
			leaf[0] ^= 1
		case 1:
			root[0] ^= 1
		case 2, 3:
			all := damaged(path)
			path = all[random.IntN(len(all))]
		case 4:
			claimed ^= 1 << random.IntN(8)
		default:
			good = true
		}
		if err := checker.Inclusion(leaf, claimed, size, path, root); (err == nil) != good {
			t.Fatalf("position %d of %d, claimed as %d: good is %v, but it gives %v", position, size, claimed, good, err)
		}
	}
}
