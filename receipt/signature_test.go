package receipt

import (
	"crypto/ed25519"
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"tidewater.example/tidewater/sig"
)

func scalarOf(parts ...[]byte) *edwards25519.Scalar {
	hash := sha512.Sum512(slices.Concat(parts...))
	s, _ := new(edwards25519.Scalar).SetUniformBytes(hash[:])
	return s
}

// smallPoints derives the eight points of small order: L times any point is one of them.
func smallPoints() (points []*edwards25519.Point) {
	one, _ := new(edwards25519.Scalar).SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	for seed := byte(0); len(points) < 8; seed++ {
		if p, err := new(edwards25519.Point).SetBytes(scalarOf([]byte{seed}).Bytes()); err == nil {
			p.Add(p, new(edwards25519.Point).ScalarMult(new(edwards25519.Scalar).Negate(one), p))
			if !slices.ContainsFunc(points, func(q *edwards25519.Point) bool { return q.Equal(p) == 1 }) {
				points = append(points, p)
			}
		}
	}
	return points
}

// signAs makes the signature that the secret a gives, whatever the key says, with a small point added to R.
func signAs(a *edwards25519.Scalar, key sig.PublicKey, small *edwards25519.Point, message []byte) sig.Check {
	r := scalarOf(message)
	commitment := new(edwards25519.Point).ScalarBaseMult(r)
	encoded := commitment.Add(commitment, small).Bytes()
	s := new(edwards25519.Scalar).MultiplyAdd(scalarOf(encoded, key[:], message), a, r)
	return sig.Check{Key: key, Message: message, Signature: sig.Signature(append(encoded, s.Bytes()...))}
}

func TestTheStandardCheckAgreesWithTheFastOne(t *testing.T) {
	var checks []sig.Check
	small, secret := smallPoints(), scalarOf([]byte("secret"))
	add := func(a *edwards25519.Scalar, key sig.PublicKey) {
		for i := range 16 {
			checks = append(checks, signAs(a, key, small[i%8], []byte{byte(i)}))
		}
	}
	for _, p := range small {
		key, mixed := sig.PublicKey(p.Bytes()), new(edwards25519.Point).ScalarBaseMult(secret)
		add(edwards25519.NewScalar(), key)
		key[31] ^= 0x80
		add(edwards25519.NewScalar(), key)
		add(secret, sig.PublicKey(mixed.Add(mixed, p).Bytes()))
	}
	for i := range 2 * 32 { // every y from a little below the prime on, with either sign
		key := sig.PublicKey(slices.Repeat([]byte{0xff}, 32))
		key[0], key[31] = 0xe0+byte(i/2), 0x7f|byte(i%2)<<7
		add(edwards25519.NewScalar(), key)
		if _, err := new(edwards25519.Point).SetBytes(key[:]); err == nil && isWeak(key) != (key.Check() != nil) {
			t.Errorf("the two differ on key %x", key)
		}
	}
	random, key := rand.New(rand.NewPCG(1, 0)), sig.NewPrivateKey([32]byte{1})
	for i := range 300 {
		c := sig.Check{Key: key.Public(), Message: []byte{byte(i)}}
		c.Signature = key.Sign(c.Message)
		part := [][]byte{c.Key[:], c.Signature[:], {0}}[i%3]
		part[random.IntN(len(part))] ^= 1 << random.IntN(8)
		checks = append(checks, c)
	}
	fast, valid, onlyByKey := slices.Clone(checks), 0, 0
	sig.VerifyAll(fast)
	standardChecker(checks)
	for i, c := range checks {
		switch {
		case c.OK != fast[i].OK:
			t.Fatalf("key %x, signature %x: the standard check says %v, and the fast one %v", c.Key, c.Signature, c.OK, fast[i].OK)
		case c.OK:
			valid++
		case ed25519.Verify(c.Key[:], c.Message, c.Signature[:]):
			onlyByKey++
		}
	}
	if valid <= 100 || onlyByKey < 16 {
		t.Fatalf("only %d signatures are valid, and %d refused for their key alone", valid, onlyByKey)
	}
}
