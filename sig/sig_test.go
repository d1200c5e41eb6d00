package sig

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"flag"
	"maps"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"

	"filippo.io/edwards25519"

	"tidewater.example/tidewater/internal/lab/effort"
)

var rounds = flag.Int("rounds", 2000, "random cases in each comparison")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// twin is the rule, by the standard library.
func twin(c Check) bool {
	return c.Key.Check() == nil && ed25519.Verify(c.Key[:], c.Message, c.Signature[:])
}

// compare checks that every way to verify agrees with the twin, and returns how many checks are valid.
func compare(t *testing.T, checks []Check) (valid int) {
	t.Helper()
	want := make([]bool, len(checks))
	for i, c := range checks {
		if want[i] = twin(c); want[i] {
			valid++
		}
	}
	warm := warmed(checks, narrow)
	for name, way := range map[string]struct {
		cache *cache
		batch int
	}{"no tables": {&cache{building: true}, 5}, "tables": {warm, 1}, "tables in batches": {warm, 37}, "wide tables": {warmed(checks, wide), 37}} {
		for batch := range slices.Chunk(checks, way.batch) {
			way.cache.verifyAll(batch)
		}
		for i, c := range checks {
			if c.OK != want[i] {
				t.Fatalf("%s: got %v for key %x, message %x, signature %x", name, c.OK, c.Key, c.Message, c.Signature)
			}
			checks[i].OK = !c.OK
		}
	}
	return valid
}

func TestAgreesWithTheStandardLibrary(t *testing.T) {
	effort.Medium(t)
	checks, random := traffic(5, *rounds), rand.New(rand.NewPCG(1, 2))
	for i := 1; i < len(checks); i += 2 {
		c := &checks[i]
		part := [][]byte{c.Signature[:32], c.Signature[32:], c.Message}[random.IntN(3)]
		if i < 64 {
			part = c.Key[:] // few, since each makes a table
		}
		part[random.IntN(len(part))] ^= 1 << random.IntN(8)
	}
	if valid := compare(t, checks); valid != (len(checks)+1)/2 {
		t.Fatalf("%d of %d are valid", valid, len(checks))
	}
}

// torsion returns the eight points of small order.
func torsion() []*edwards25519.Point {
	generator := must(new(edwards25519.Point).SetBytes(must(hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))))
	points := []*edwards25519.Point{edwards25519.NewIdentityPoint()}
	for i := range 7 {
		points = append(points, new(edwards25519.Point).Add(points[i], generator))
	}
	return points
}

func scalar(seed ...byte) *edwards25519.Scalar {
	hash := sha512.Sum512(seed)
	return must(new(edwards25519.Scalar).SetUniformBytes(hash[:]))
}

// craft signs with the secrets a and r, whatever the encodings of A and R say.
func craft(a, r *edwards25519.Scalar, key, commitment, message []byte) Check {
	s := new(edwards25519.Scalar).MultiplyAdd(scalar(slices.Concat(commitment, key, message)...), a, r)
	return Check{Key: PublicKey(key), Message: message, Signature: Signature(slices.Concat(commitment, s.Bytes()))}
}

func plus(s *edwards25519.Scalar, p *edwards25519.Point) []byte {
	sum := new(edwards25519.Point).ScalarBaseMult(s)
	return sum.Add(sum, p).Bytes()
}

// Ed25519 libraries disagree on points with a part of small order: a batch equation accepts all of
// these signatures, and the standard library about one in eight.
func TestMixedOrder(t *testing.T) {
	var checks []Check
	a := scalar(1)
	for _, inKey := range torsion() {
		for _, inCommitment := range torsion() {
			for i := range byte(8) {
				for _, r := range []*edwards25519.Scalar{scalar(2, i), edwards25519.NewScalar()} {
					checks = append(checks, craft(a, r, plus(a, inKey), plus(r, inCommitment), []byte{i}))
				}
			}
		}
	}
	if valid := compare(t, checks); valid < len(checks)/12 || valid > len(checks)/6 {
		t.Fatalf("%d of %d are valid", valid, len(checks))
	}
}

func littleEndian(n *big.Int) []byte {
	b := n.FillBytes(make([]byte, 32))
	slices.Reverse(b)
	return b
}

func TestRefusesOtherEncodingsAndWeakKeys(t *testing.T) {
	a, zero, none := scalar(1), edwards25519.NewScalar(), edwards25519.NewIdentityPoint()
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	order, _ := new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
	// R is the identity, with y unreduced or with the sign of x = 0 set.
	checks := []Check{
		craft(a, zero, plus(a, none), littleEndian(new(big.Int).Add(prime, big.NewInt(1))), nil),
		craft(a, zero, plus(a, none), append(none.Bytes()[:31], 0x80), nil),
	}
	for _, c := range traffic(1, 4) {
		slices.Reverse(c.Signature[32:])
		s := new(big.Int).SetBytes(c.Signature[32:])
		copy(c.Signature[32:], littleEndian(s.Add(s, order)))
		checks = append(checks, c)
	}
	var weak [][]byte
	for _, p := range torsion() {
		weak = append(weak, p.Bytes())
	}
	for y := range int64(19) {
		weak = append(weak, littleEndian(new(big.Int).Add(prime, big.NewInt(y))))
	}
	for _, key := range weak {
		if PublicKey(key).Check() == nil {
			t.Errorf("key %x passes", key)
		}
		for i := range byte(16) {
			checks = append(checks, craft(zero, a, key, plus(a, none), []byte{i}))
		}
	}
	if valid := compare(t, checks); valid != 0 {
		t.Fatalf("%d are valid", valid)
	}
}

// Hashes never give the scalars at which signed digits carry all the way, so these are tried directly.
func TestTablesMultiply(t *testing.T) {
	one := must(new(edwards25519.Scalar).SetCanonicalBytes(littleEndian(big.NewInt(1))))
	scalars := []*edwards25519.Scalar{edwards25519.NewScalar()}
	for power, bit := one, 0; bit < 256; power, bit = new(edwards25519.Scalar).Add(power, power), bit+1 {
		scalars = append(scalars, power, new(edwards25519.Scalar).Negate(power),
			new(edwards25519.Scalar).Subtract(power, one), new(edwards25519.Scalar).Add(power, one))
	}
	for _, table := range []*table{narrow.base(), wide.base(), newTable(edwards25519.NewGeneratorPoint(), narrow.keyWidth)} {
		for _, s := range scalars {
			sum := []point{identity}
			sum[0].setSum(table.gather(make([]term, 0, maxTerms), s.Bytes()))
			normalize(sum)
			if sum[0].encoding() != [32]byte(new(edwards25519.Point).ScalarBaseMult(s).Bytes()) {
				t.Fatalf("width %d, scalar %x", table.width, s.Bytes())
			}
		}
	}
}

func TestCacheStaysBoundedAndRightUnderChurn(t *testing.T) {
	c, checks := &cache{limit: 3}, traffic(6, 800)
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			mine := slices.Clone(checks)
			c.verifyAll(mine)
			if slices.ContainsFunc(mine, func(c Check) bool { return !c.OK }) {
				t.Error("a valid signature failed")
			}
		})
	}
	group.Wait()
	for c.tables.Load() == nil || c.tables.Load().generation < 6 {
		c.verifyAll(checks[:100])
	}
	if held := len(c.tables.Load().keys); held != c.limit {
		t.Fatalf("the cache holds %d tables", held)
	}
}

func TestEvictsTheIdlestKey(t *testing.T) {
	c, busy := &cache{limit: 3}, NewPrivateKey([32]byte{}).Public()
	for i := range byte(8) {
		key := NewPrivateKey([32]byte{i}).Public()
		c.add(key, must(key.negated()))
		if c.lookup(busy) == nil {
			t.Fatalf("key %d pushed out the one in use", i)
		}
	}
}

func TestBusyKeysGetWideTablesWhileThereIsRoom(t *testing.T) {
	checks := traffic(3, 4000) // so that some checks of each key count as samples
	c := warmed(checks, narrow)
	c.wideLimit = 2
	c.wideAllowed.Store(true)
	earnWide := func(checks []Check) (leftNarrow []Check) {
		for _, table := range c.tables.Load().keys {
			table.samples.Store(usesToWiden/256 - 1)
		}
		c.verifyAll(checks)
		c.build()
		c.building = true
		keys := c.tables.Load().keys
		return slices.DeleteFunc(slices.Clone(checks), func(c Check) bool { return keys[c.Key] == nil || keys[c.Key].grade == wide })
	}
	third := earnWide(checks)
	if len(third) == 0 || len(third) > len(checks)/2 {
		t.Fatalf("with three busy keys, the cache holds %v", c.tables.Load().keys)
	}
	if left := earnWide(third); len(left) > 0 || len(c.tables.Load().keys) != 2 {
		t.Fatalf("once two have been idle, the cache holds %v", c.tables.Load().keys)
	}
	runtime.GC() // which frees the tables that were replaced
	if c.verifyAll(checks); slices.ContainsFunc(checks, func(c Check) bool { return !c.OK }) {
		t.Error("a valid signature failed")
	}
}

func TestKeysThatAreExpectedToBeBusyNeedNotEarnWideTables(t *testing.T) {
	checks := traffic(3, 100)
	c := warmed(checks, narrow)
	keys := slices.Collect(maps.Keys(c.tables.Load().keys))
	for _, allowed := range []bool{false, true} {
		c.wideLimit, c.building = 2, true
		c.wideAllowed.Store(allowed)
		c.expectBusy(keys)
		c.build()
		for i, key := range keys {
			if isWide := c.lookup(key).grade == wide; isWide != (allowed && i < 2) {
				t.Errorf("wide tables are allowed: %v, and key %d has one: %v", allowed, i, isWide)
			}
		}
	}
}

func FuzzVerify(f *testing.F) {
	checks := traffic(2, 4)
	warm := warmed(checks, narrow)
	for _, c := range checks {
		f.Add(c.Key[:], c.Signature[:], c.Message)
	}
	f.Fuzz(func(t *testing.T, key, signature, message []byte) {
		c := []Check{{Message: message}}
		copy(c[0].Key[:], key)
		copy(c[0].Signature[:], signature)
		warm.verifyAll(c)
		if want := twin(c[0]); c[0].OK != want || Verify(c[0].Key, message, c[0].Signature) != want {
			t.Fatalf("want %v", want)
		}
	})
}

func TestSignsAsTheStandardLibraryDoes(t *testing.T) {
	for length := range 600 {
		key, message := NewPrivateKey([32]byte{byte(length)}), bytes.Repeat([]byte{byte(length)}, length)
		signature := key.Sign(message)
		if signature != Signature(ed25519.Sign(key.Std(), message)) || !Verify(key.Public(), message, signature) {
			t.Fatalf("a message of %d bytes", length)
		}
	}
}

func TestKeyFiles(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "key.pem"), GenerateKey()
	if err := WriteKeyFile(path, key); err != nil {
		t.Fatal(err)
	}
	if WriteKeyFile(path, GenerateKey()) == nil {
		t.Error("a key was overwritten")
	}
	if must(ReadKeyFile(path)).Public() != key.Public() || must(os.Stat(path)).Mode().Perm() != 0o600 {
		t.Error("the file holds another key, or others can read it")
	}
}

func TestExpectedKeysGetTablesWhileThereIsRoom(t *testing.T) {
	c, keys := &cache{limit: 3, building: true}, []PublicKey{{}} // the first is not a valid key
	for seed := range byte(4) {
		keys = append(keys, NewPrivateKey([32]byte{seed}).Public())
	}
	for range 3 {
		c.expect(keys)
		c.build()
		c.building, keys[0] = true, keys[1]
	}
	for i, key := range keys {
		if table := c.lookup(key); (table != nil) != (i < 4) {
			t.Errorf("key %d has a table: %v", i, table != nil)
		}
	}
}

func TestAnExpectedKeyThatIsInUseSoonEarnsItsTableAndGoesFirst(t *testing.T) {
	c := &cache{limit: 3, building: true}
	idle, busy, stranger := PublicKey{1}, PublicKey{2}, PublicKey{3}
	c.expect([]PublicKey{idle, busy})
	for range usesIfExpected {
		c.count(busy)
		c.count(stranger)
	}
	if !c.earned(busy) || c.earned(idle) || c.earned(stranger) || c.next() != busy {
		t.Fatalf("after the uses %v the next table is that of %v", c.uses, c.next())
	}
}
