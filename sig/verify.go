package sig

import (
	"bytes"
	"crypto/sha512"
	"errors"
	"runtime"

	"filippo.io/edwards25519"
)

// Check refuses keys that are not canonical or have small order.
func (k PublicKey) Check() error {
	_, err := k.negated()
	return err
}

// negated returns −A.
func (k PublicKey) negated() (*edwards25519.Point, error) {
	p, err := new(edwards25519.Point).SetBytes(k[:])
	if err != nil || !bytes.Equal(p.Bytes(), k[:]) {
		return nil, errors.New("the key is not a canonical Ed25519 point")
	}
	if new(edwards25519.Point).MultByCofactor(p).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return nil, errors.New("the key has small order")
	}
	return p.Negate(p), nil
}

// Verify tells whether signature is key's over message.
func Verify(key PublicKey, message []byte, signature Signature) bool {
	checks := [1]Check{{Key: key, Message: message, Signature: signature}}
	VerifyAll(checks[:])
	return checks[0].OK
}

// Check is one signature to verify. VerifyAll sets OK.
type Check struct {
	Key       PublicKey
	Message   []byte
	Signature Signature
	OK        bool
}

// VerifyAll gives each check the answer that Verify would, on the calling goroutine. It is faster,
// most of all for the first few checks, and a bad signature costs the others nothing.
func VerifyAll(checks []Check) { shared.verifyAll(checks) }

// groupSize is how many checks share one inversion.
const groupSize = 32

func (c *cache) verifyAll(checks []Check) {
	var sums [groupSize]point
	for len(checks) > 0 {
		group := checks[:min(len(checks), groupSize)]
		checks = checks[len(group):]
		for i := range group {
			group[i].OK = c.sum(&sums[i], &group[i])
		}
		normalize(sums[:len(group)])
		for i := range group {
			group[i].OK = group[i].OK && sums[i].encoding() == [32]byte(group[i].Signature[:32])
		}
	}
}

// sum sets p to [S]B − [k]A. If S or A is not allowed, it leaves some other point and returns false.
func (c *cache) sum(p *point, check *Check) bool {
	*p = identity
	var s, k edwards25519.Scalar
	if _, err := s.SetCanonicalBytes(check.Signature[32:]); err != nil {
		return false
	}
	var buffer [320]byte // enough for every message on the commit path
	hash := sha512.Sum512(append(append(append(buffer[:0], check.Signature[:32]...), check.Key[:]...), check.Message...))
	_, _ = k.SetUniformBytes(hash[:]) // fails only on another length

	if key := c.lookup(check.Key); key != nil {
		var terms [maxTerms]term
		p.setSum(key.gather(key.base.gather(terms[:0], check.Signature[32:]), k.Bytes()))
		if key.grade == narrow && hash[0] == 0 && key.samples.Add(1)%(usesToWiden/256) == 0 && c.wideAllowed.Load() {
			c.widen(check.Key)
		}
		runtime.KeepAlive(key)
		return true
	}
	negated, err := check.Key.negated()
	if err != nil {
		return false
	}
	*p = pointOf(new(edwards25519.Point).VarTimeDoubleScalarBaseMult(&k, negated, &s))
	c.count(check.Key)
	return true
}
