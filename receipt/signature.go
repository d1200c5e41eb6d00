package receipt

import (
	"crypto/ed25519"
	"encoding/hex"
	"slices"

	"tidewater.example/tidewater/sig"
)

// Checker sets OK in each of some checks. This package uses the standard library, so that reading its
// verifier takes no curve arithmetic. Whoever checks thousands of certificates a second can pass
// sig.VerifyAll, which gives the same answers sooner.
type Checker func(checks []sig.Check)

func standardChecker(checks []sig.Check) {
	for i, c := range checks {
		checks[i].OK = !isWeak(c.Key) && ed25519.Verify(c.Key[:], c.Message, c.Signature[:])
	}
}

// A key is a point's y, highest byte last, with the sign of x in the top bit. These are written highest byte first.
const prime = "7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"

// smallOrder is the y of each of the eight points of small order.
var smallOrder = []string{
	"0000000000000000000000000000000000000000000000000000000000000000",
	"0000000000000000000000000000000000000000000000000000000000000001",
	"05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826",
	"7a03ac9277fdc74ec6cc392cfa53202a0f67100d760b3cba4fd84d3d706a17c7",
	"7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec",
}

// isWeak tells whether a key is not canonical or has small order, both of which crypto/ed25519 allows.
// The only other encodings that are not canonical give a sign to x = 0, and those points have small order.
func isWeak(key sig.PublicKey) bool {
	key[31] &= 0x7f
	slices.Reverse(key[:])
	y := hex.EncodeToString(key[:])
	return y >= prime || slices.Contains(smallOrder, y)
}
