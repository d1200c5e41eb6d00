package sig

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

var (
	prime        = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	productLimit = new(big.Int).Add(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(1<<11))
)

func (v *words) number() *big.Int {
	n := new(big.Int)
	for _, w := range []uint64{v.w3, v.w2, v.w1, v.w0} {
		n.Lsh(n, 64).Add(n, new(big.Int).SetUint64(w))
	}
	return n
}

// checkWords holds every operation that is allowed on a and b to math/big's answer.
func checkWords(t *testing.T, a, b words) {
	t.Helper()
	x, y := a.number(), b.number()
	expect := func(what string, got words, want *big.Int) {
		if e := got.element(); new(wordsOf(&e)).number().Cmp(want.Mod(want, prime)) != 0 {
			t.Fatalf("the %s of %x and %x is %x, not %x", what, x, y, got.number(), want)
		}
	}
	product := a
	product.multiply(&product, &b)
	expect("product", product, new(big.Int).Mul(x, y))
	if product.number().Cmp(productLimit) >= 0 {
		t.Fatalf("the product of %x and %x is too large to be added", x, y)
	}
	if x.Cmp(productLimit) < 0 && y.Cmp(productLimit) < 0 {
		sumAndDifference(&a, &b, &a, &b)
		expect("sum", a, new(big.Int).Add(x, y))
		expect("difference", b, new(big.Int).Sub(x, y))
	}
}

// Random words almost never carry far, so most of these are at an edge.
func TestWordsCarry(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	edges := []uint64{0, 0, 1, 18, 19, 37, 38, 1<<11 - 1, 1<<63 - 1, 1 << 63, math.MaxUint64 / 38, math.MaxUint64 - 37, math.MaxUint64 - 18, math.MaxUint64, math.MaxUint64}
	word := func() uint64 {
		if i := random.IntN(len(edges) + 2); i < len(edges) {
			return edges[i]
		}
		return random.Uint64()
	}
	value := func() words {
		switch random.IntN(8) {
		case 0:
			return words{word() % (1 << 11), 0, 0, 1 << 63} // the largest products
		case 1:
			return words{word(), math.MaxUint64, math.MaxUint64, math.MaxUint64 >> random.IntN(2)} // near p and 2p
		}
		return words{word(), word(), word(), word()}
	}
	for range 200_000 {
		checkWords(t, value(), value())
	}
}

func FuzzWords(f *testing.F) {
	const all = uint64(math.MaxUint64)
	f.Add(all, all, all, all, all-18, all, all, all>>1)
	f.Fuzz(func(t *testing.T, a0, a1, a2, a3, b0, b1, b2, b3 uint64) {
		checkWords(t, words{a0, a1, a2, a3}, words{b0, b1, b2, b3})
	})
}
