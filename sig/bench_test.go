package sig

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// traffic returns valid checks of request-sized messages, spread evenly over the keys.
func traffic(keys, count int) []Check {
	random, checks := rand.NewChaCha8([32]byte{}), make([]Check, count)
	private := make([]*PrivateKey, keys)
	for i := range private {
		private[i] = NewPrivateKey([32]byte{byte(i), 1})
	}
	for i := range checks {
		key, message := private[random.Uint64()%uint64(keys)], make([]byte, 100)
		_, _ = random.Read(message)
		checks[i] = Check{Key: key.Public(), Message: message, Signature: key.Sign(message)}
	}
	return checks
}

// warmed returns a cache with a table of one grade for each allowed key of the checks.
func warmed(checks []Check, g *grade) *cache {
	c := &cache{limit: len(checks), wideLimit: len(checks), building: true}
	for _, check := range checks {
		for table := c.lookup(check.Key); (table == nil || table.grade != g) && check.Key.Check() == nil; table = c.lookup(check.Key) {
			c.add(check.Key, must(check.Key.negated()))
		}
	}
	return c
}

// BenchmarkVerify times one signature. There are enough of them that tables are read all over.
func BenchmarkVerify(b *testing.B) {
	checks := traffic(20, 1<<15)
	run := func(name string, batch int, verify func([]Check) bool) {
		b.Run(fmt.Sprintf("%s/%d", name, batch), func(b *testing.B) {
			for i := 0; i < b.N; i += batch {
				if !verify(checks[i%len(checks):][:batch]) {
					b.Fatal("a valid signature failed")
				}
			}
		})
	}
	ours := func(c *cache) func([]Check) bool {
		return func(batch []Check) bool {
			c.verifyAll(batch)
			return !slices.ContainsFunc(batch, func(c Check) bool { return !c.OK })
		}
	}
	for _, batch := range []int{1, 4, 64} {
		run("tables", batch, ours(warmed(checks, narrow)))
		run("wide-tables", batch, ours(warmed(checks, wide)))
	}
	run("no-tables", 1, ours(&cache{building: true}))
	run("standard", 1, func(c []Check) bool { return ed25519.Verify(c[0].Key[:], c[0].Message, c[0].Signature[:]) })
	run("voi", 1, func(c []Check) bool { return voi.Verify(c[0].Key[:], c[0].Message, c[0].Signature[:]) })
	expanded := map[PublicKey]*voi.ExpandedPublicKey{}
	for _, c := range checks {
		if expanded[c.Key] == nil {
			expanded[c.Key], _ = voi.NewExpandedPublicKey(c.Key[:])
		}
	}
	run("voi-expanded", 1, func(c []Check) bool { return voi.VerifyExpanded(expanded[c[0].Key], c[0].Message, c[0].Signature[:]) })
	for _, size := range []int{4, 64} {
		run("voi-expanded", size, func(batch []Check) bool {
			verifier := voi.NewBatchVerifierWithCapacity(len(batch))
			for i := range batch {
				verifier.AddExpanded(expanded[batch[i].Key], batch[i].Message, batch[i].Signature[:])
			}
			return verifier.VerifyBatchOnly(nil)
		})
	}
}

func BenchmarkSign(b *testing.B) {
	key, message := GenerateKey(), make([]byte, 100)
	b.Run("ours", func(b *testing.B) {
		for b.Loop() {
			key.Sign(message)
		}
	})
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			ed25519.Sign(key.Std(), message)
		}
	})
}

func BenchmarkNewTable(b *testing.B) {
	negated, _ := GenerateKey().Public().negated()
	for b.Loop() {
		newTable(negated, narrow.keyWidth)
	}
}
