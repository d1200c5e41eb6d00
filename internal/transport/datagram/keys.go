package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"strconv"
)

const (
	keySize   = 32
	nonceSize = 12
	// A link may last for months, and one key of AES-GCM should seal only so many packets (RFC 9001, section 6.6).
	datagramsPerKey = 1 << 23
)

// keys are those of one direction of a channel.
type keys struct {
	secret []byte
	latest [2]struct { // by the parity of their turn, since datagrams may pass each other at a change
		turn uint64
		cipher.AEAD
	}
	nonce [nonceSize]byte
}

// of returns the cipher and the nonce for a datagram's number. The nonce holds until the next call.
func (k *keys) of(number uint64) (cipher.AEAD, []byte) {
	turn := number / datagramsPerKey
	key := &k.latest[turn%2]
	if key.AEAD == nil || key.turn != turn { // none of these fails on a key of this size
		derived, _ := hkdf.Expand(sha256.New, k.secret, strconv.FormatUint(turn, 10), keySize)
		block, _ := aes.NewCipher(derived)
		key.AEAD, _ = cipher.NewGCM(block)
		key.turn = turn
	}
	binary.BigEndian.PutUint64(k.nonce[nonceSize-8:], number)
	return key.AEAD, k.nonce[:]
}
