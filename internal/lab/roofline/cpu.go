//go:build linux

package roofline

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"math/bits"
	"runtime"
	"sync/atomic"
	"time"

	"filippo.io/edwards25519/field"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"lukechampine.com/blake3"
)

// cpu holds the costs of computing, on one undisturbed core.
type cpu struct {
	cycle, multiply            float64
	fieldMultiply, pointAdd    float64
	sign                       float64
	sha256Block, sha256Call    float64 // a call costs this on top of its blocks
	sha512Block                float64
	gcmByte, blakeByte, ltHash float64
	// How much longer than in a tight loop work takes a thread that has just woken: for a lone write, and for a round.
	loneSlowdown, roundSlowdown float64
	coreYield                   float64 // what a core does when all are busy, as a share of what it does alone
}

func measureCPU() cpu {
	const long = 16 << 10
	buffer := make([]byte, long, long+aes.BlockSize)
	block, _ := aes.NewCipher(buffer[:16]) // these fail only on other sizes
	gcm, _ := cipher.NewGCM(block)
	output, nonce := blake3.New(ltHashBytes, nil).XOF(), make([]byte, gcm.NonceSize())
	key := ed25519.NewKeyFromSeed(buffer[:ed25519.SeedSize])

	c := cpu{
		cycle:         fastest(dependentAdds) / 16,
		multiply:      fastest(independentMultiplies) / 8,
		fieldMultiply: fastest(fieldMultiplies) / 4,
		pointAdd:      fastest(func(n int) { sink += pointAdds(n) }),
		sign:          each(func() { ed25519.Sign(key, buffer[:signedBytes]) }),
		sha256Block:   each(func() { sha256.Sum256(buffer) }) / (long / 64),
		sha512Block:   each(func() { sha512.Sum512(buffer) }) / (long / 128),
		gcmByte:       each(func() { gcm.Seal(buffer[:0], nonce, buffer, nil) }) / long,
		blakeByte:     each(func() { _, _ = output.Read(buffer[:ltHashBytes]) }) / ltHashBytes,
		ltHash:        fastest(expandRows),
		coreYield:     coreYield(),
	}
	c.sha256Call = max(0, each(func() { sha256.Sum256(buffer[:nodeBytes]) })-2*c.sha256Block)
	sign := func() { ed25519.Sign(key, buffer[:signedBytes]) }
	c.loneSlowdown = max(1, afterSleep(loneGap, 2, sign)/c.sign)
	c.roundSlowdown = max(1, afterSleep(time.Millisecond, 16, sign)/c.sign)
	return c
}

// afterSleep returns the median time for each of count operations that follow a sleep.
func afterSleep(gap time.Duration, count int, operation func()) float64 {
	var times []float64
	for began := time.Now(); time.Since(began) < time.Second; {
		sleepUntil(time.Now().Add(gap))
		start := time.Now()
		for range count {
			operation()
		}
		times = append(times, time.Since(start).Seconds()/float64(count))
	}
	return spreadOf(times).p50
}

func each(operation func()) float64 {
	return fastest(func(n int) {
		for range n {
			operation()
		}
	})
}

// dependentAdds takes 16 cycles a turn, since each operation waits for the last.
func dependentAdds(n int) {
	a, b := sink, uint64(n)
	for range n {
		a, b = twoAdds(twoAdds(twoAdds(twoAdds(a, b))))
		a, b = twoAdds(twoAdds(twoAdds(twoAdds(a, b))))
	}
	sink = b
}

// twoAdds makes its second addition without carries, or the compiler would merge the two.
func twoAdds(a, b uint64) (uint64, uint64) {
	a += b
	return a, a ^ b
}

// independentMultiplies keeps eight 64 × 64 → 128-bit products under way.
func independentMultiplies(n int) {
	k := sink | 1
	a, b, c, d, e, f, g, h := k+1, k+2, k+3, k+4, k+5, k+6, k+7, k+8
	for range n {
		a, b, c, d, e, f, g, h = fold(a, k), fold(b, k), fold(c, k), fold(d, k), fold(e, k), fold(f, k), fold(g, k), fold(h, k)
	}
	sink = a + b + c + d + e + f + g + h
}

func fold(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

func fieldMultiplies(n int) {
	var v [4]field.Element
	for range n {
		for i := range v {
			v[i].Multiply(&v[i], &v[i])
		}
	}
}

// pointAdds does the arithmetic of adding a table's point to a sum. Its time does not depend on the values.
func pointAdds(n int) uint64 {
	var x, y, z, t, plus, minus, dxy, a, b, c, e, f, g, h field.Element
	for range n {
		a.Multiply(a.Subtract(&y, &x), &minus)
		b.Multiply(b.Add(&y, &x), &plus)
		c.Multiply(&t, &dxy)
		e.Subtract(&b, &a)
		h.Add(&b, &a)
		f.Subtract(&z, &c)
		g.Add(&z, &c)
		x.Multiply(&e, &f)
		y.Multiply(&g, &h)
		z.Multiply(&f, &g)
		t.Multiply(&e, &h)
	}
	return uint64(x.IsNegative())
}

// expandRows does the digest's work for a row of one block: BLAKE3's output, and adding the 64-bit lanes.
func expandRows(n int) {
	var lanes [ltHashBytes]byte
	var sum [ltHashBytes / 8]uint64
	hash := blake3.New(ltHashBytes, nil)
	for range n {
		hash.Sum(lanes[:0])
		for i := range sum {
			sum[i] += binary.LittleEndian.Uint64(lanes[8*i:])
		}
	}
	sink += sum[0]
}

// coreYield compares all cores at once with one alone. It is near 0.5 if the cores are hyperthreads in pairs.
func coreYield() float64 {
	const trials, span, step = 12, 60 * time.Millisecond, 256
	rate := func(cores int) float64 {
		var done atomic.Int64
		began := time.Now()
		_ = together(cores, func(int) error {
			for time.Since(began) < span {
				pointAdds(step)
				done.Add(step)
			}
			return nil
		})
		return float64(done.Load()) / time.Since(began).Seconds() / float64(cores)
	}
	var alone, crowded float64
	for range trials {
		alone, crowded = max(alone, rate(1)), max(crowded, rate(runtime.NumCPU()))
	}
	return min(1, crowded/alone)
}
