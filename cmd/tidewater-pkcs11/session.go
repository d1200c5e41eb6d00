//go:build cgo

package main

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/asn1"
	"fmt"

	"github.com/miekg/pkcs11"
)

// These are of PKCS #11 3.0, and the library's constants end at 2.40.
const (
	keyTypeEdwards       = 0x40   // CKK_EC_EDWARDS
	mechanismEdwardsPair = 0x1055 // CKM_EC_EDWARDS_KEY_PAIR_GEN
	mechanismEdDSA       = 0x1057 // CKM_EDDSA
)

// curveEd25519 is the object identifier 1.3.101.112, in DER.
var curveEd25519 = []byte{0x06, 0x03, 0x2b, 0x65, 0x70}

// session works on one call at a time.
type session struct {
	module  *pkcs11.Ctx
	handle  pkcs11.SessionHandle
	private map[string]pkcs11.ObjectHandle // by label
}

func (s *session) generate(label string) ([]byte, error) {
	if taken, err := s.search(pkcs11.CKO_PRIVATE_KEY, label); err != nil || len(taken) > 0 {
		return nil, cmp.Or(err, fmt.Errorf("it has a key labelled %q already", label))
	}
	id := sha256.Sum256([]byte(label)) // by which vendors' tools pair the halves
	template := func(own ...*pkcs11.Attribute) []*pkcs11.Attribute {
		return append(own, pkcs11.NewAttribute(pkcs11.CKA_TOKEN, true), pkcs11.NewAttribute(pkcs11.CKA_LABEL, label), pkcs11.NewAttribute(pkcs11.CKA_ID, id[:16]))
	}
	_, _, err := s.module.GenerateKeyPair(s.handle, []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanismEdwardsPair, nil)},
		template(pkcs11.NewAttribute(pkcs11.CKA_EC_PARAMS, curveEd25519), pkcs11.NewAttribute(pkcs11.CKA_VERIFY, true)),
		template(pkcs11.NewAttribute(pkcs11.CKA_SIGN, true), pkcs11.NewAttribute(pkcs11.CKA_PRIVATE, true),
			pkcs11.NewAttribute(pkcs11.CKA_SENSITIVE, true), pkcs11.NewAttribute(pkcs11.CKA_EXTRACTABLE, false)))
	if err != nil {
		return nil, err
	}
	return s.public(label)
}

func (s *session) public(label string) ([]byte, error) {
	key, err := s.find(pkcs11.CKO_PUBLIC_KEY, "public", label)
	if err != nil {
		return nil, err
	}
	values, err := s.module.GetAttributeValue(s.handle, key, []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_EC_POINT, nil)})
	if err != nil {
		return nil, err
	}
	point := barePoint(values[0].Value)
	if point == nil {
		return nil, fmt.Errorf("its key %q is not an Ed25519 key", label)
	}
	return point, nil
}

// barePoint returns the key in a CKA_EC_POINT, or nil. Tokens give it bare, or in DER as an octet string or a bit string.
func barePoint(value []byte) []byte {
	for _, header := range [][]byte{nil, {asn1.TagOctetString, ed25519.PublicKeySize}, {asn1.TagBitString, ed25519.PublicKeySize + 1, 0}} {
		if point, ok := bytes.CutPrefix(value, header); ok && len(point) == ed25519.PublicKeySize {
			return point
		}
	}
	return nil
}

func (s *session) sign(label string, message []byte) (_ []byte, err error) {
	key, known := s.private[label]
	if !known {
		if key, err = s.find(pkcs11.CKO_PRIVATE_KEY, "private", label); err != nil {
			return nil, err
		}
		s.private[label] = key
	}
	if err := s.module.SignInit(s.handle, []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanismEdDSA, nil)}, key); err != nil {
		return nil, err
	}
	return s.module.Sign(s.handle, message)
}

func (s *session) find(class uint, half, label string) (pkcs11.ObjectHandle, error) {
	found, err := s.search(class, label)
	switch {
	case err != nil:
		return 0, err
	case len(found) == 0:
		return 0, fmt.Errorf("it has no %s Ed25519 key labelled %q: check that this is the right token", half, label)
	case len(found) > 1:
		return 0, fmt.Errorf("it has several %s keys labelled %q: give each its own label", half, label)
	}
	return found[0], nil
}

// search returns two keys at most.
func (s *session) search(class uint, label string) ([]pkcs11.ObjectHandle, error) {
	err := s.module.FindObjectsInit(s.handle, []*pkcs11.Attribute{
		pkcs11.NewAttribute(pkcs11.CKA_CLASS, class), pkcs11.NewAttribute(pkcs11.CKA_KEY_TYPE, keyTypeEdwards), pkcs11.NewAttribute(pkcs11.CKA_LABEL, label),
	})
	if err != nil {
		return nil, err
	}
	found, _, err := s.module.FindObjects(s.handle, 2)
	return found, cmp.Or(err, s.module.FindObjectsFinal(s.handle))
}
