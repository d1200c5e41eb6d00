package sig

import (
	"encoding/binary"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	fp "github.com/cloudflare/circl/math/fp25519"
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func element(words ...uint64) fp.Elt {
	return fp.Elt(must(binary.Append(nil, binary.LittleEndian, words)))
}

func number(e fp.Elt) *big.Int {
	slices.Reverse(e[:])
	return new(big.Int).SetBytes(e[:])
}

// checkField holds the library's operations on a and b to math/big's answers. Nodes on different processors
// run different code of it, and must agree on every signature.
func checkField(t *testing.T, a, b fp.Elt) {
	t.Helper()
	x, y := number(a), number(b)
	expect := func(what string, got fp.Elt, want *big.Int) {
		if fp.Modp(&got); number(got).Cmp(want.Mod(want, prime)) != 0 {
			t.Fatalf("the %s of %x and %x is %x, not %x", what, x, y, number(got), want)
		}
	}
	product, square := a, a
	fp.Mul(&product, &product, &b)
	expect("product", product, new(big.Int).Mul(x, y))
	fp.Sqr(&square, &square)
	expect("first's square", square, new(big.Int).Mul(x, x))
	fp.AddSub(&a, &b)
	expect("sum", a, new(big.Int).Add(x, y))
	expect("difference", b, new(big.Int).Sub(x, y))
}

// Random words almost never carry far, so most of these are at an edge.
func TestFieldCarries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	edges := []uint64{0, 0, 1, 18, 19, 37, 38, 1<<11 - 1, 1<<63 - 1, 1 << 63, math.MaxUint64 / 38, math.MaxUint64 - 37, math.MaxUint64 - 18, math.MaxUint64, math.MaxUint64}
	word := func() uint64 {
		if i := random.IntN(len(edges) + 2); i < len(edges) {
			return edges[i]
		}
		return random.Uint64()
	}
	value := func() fp.Elt {
		switch random.IntN(8) {
		case 0:
			return element(word()%(1<<11), 0, 0, 1<<63) // just above 2^255
		case 1:
			return element(word(), math.MaxUint64, math.MaxUint64, math.MaxUint64>>random.IntN(2)) // near p and 2p
		}
		return element(word(), word(), word(), word())
	}
	for range 200_000 {
		checkField(t, value(), value())
	}
}

func FuzzField(f *testing.F) {
	const all = uint64(math.MaxUint64)
	f.Add(all, all, all, all, all-18, all, all, all>>1)
	f.Fuzz(func(t *testing.T, a0, a1, a2, a3, b0, b1, b2, b3 uint64) {
		checkField(t, element(a0, a1, a2, a3), element(b0, b1, b2, b3))
	})
}
