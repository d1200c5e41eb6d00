package sealing

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"errors"
	"fmt"

	"tidewater.example/tidewater/entry"
)

// parcelMark begins a parcel's file.
const parcelMark = "tidewater parcel v1\n"

// MaxParcelSize is that of a parcel's file, in bytes. It leaves room for the largest dossier.
const MaxParcelSize = 160 << 20

// parcelStep hides the exact size of what is inside.
const parcelStep = 4096

// Parcel is what travels encrypted to one member: a dossier, or a document with the receipt that holds its salt.
// Anybody can make one, so it proves nothing until that evidence has been verified.
type Parcel struct {
	Evidence []byte // the file of the dossier or the receipt
	Document []byte // empty with a dossier, which holds its own
}

// IsParcel tells whether a file calls itself a parcel.
func IsParcel(file []byte) bool { return bytes.HasPrefix(file, []byte(parcelMark)) }

// Pack encrypts the parcel to a member's reading key, with HPKE.
func (p Parcel) Pack(ledger entry.ID, recipient string, readingKey []byte) ([]byte, error) {
	unfit := fmt.Errorf("no parcel can be made for %s: %w", recipient, ErrReadingKey)
	if len(readingKey) != readingKeySize || readingKey[0] != format {
		return nil, unfit
	}
	public, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(readingKey[1:])
	if err != nil {
		return nil, unfit
	}
	plain := entry.AppendBytes(entry.AppendBytes(nil, p.Evidence), p.Document)
	plain = append(plain, make([]byte, (parcelStep-len(plain)%parcelStep)%parcelStep)...)
	head := append(entry.AppendBytes(append([]byte(parcelMark), ledger[:]...), recipient), readingKey...)
	if len(head)+len(plain)+parcelStep > MaxParcelSize {
		return nil, fmt.Errorf("a parcel has at most %d MiB", MaxParcelSize>>20)
	}
	box, err := hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES256GCM(), head, plain)
	if err != nil {
		return nil, unfit
	}
	return append(head, box...), nil
}

// Unpack opens a parcel's file with any of the keyring's seeds.
func (k *Keyring) Unpack(file []byte) (Parcel, error) {
	if !IsParcel(file) || len(file) > MaxParcelSize {
		return Parcel{}, fmt.Errorf("it is no parcel, which begins with %q and has at most %d MiB", parcelMark, MaxParcelSize>>20)
	}
	r := entry.NewReader(file[len(parcelMark):])
	ledger, recipient, readingKey, box := entry.ID(r.Hash()), r.Name(), r.Take(readingKeySize), r.Rest()
	if err := r.Finish("parcel"); err != nil {
		return Parcel{}, err
	} else if ledger != k.ledger {
		return Parcel{}, fmt.Errorf("the parcel is for another ledger, %v", ledger)
	}
	for _, s := range k.seeds {
		if bytes.Equal(s.public, readingKey) {
			return unpack(s, file[:len(file)-len(box)], box)
		}
	}
	return Parcel{}, fmt.Errorf("the parcel is for a reading key of %s: %w", recipient, ErrNoSecret)
}

func unpack(s *seed, head, box []byte) (Parcel, error) {
	private, err := hpke.NewDHKEMPrivateKey(s.private)
	if err != nil {
		return Parcel{}, err
	}
	plain, err := hpke.Open(private, hpke.HKDFSHA256(), hpke.AES256GCM(), head, box)
	if err != nil {
		return Parcel{}, errors.New("the parcel has been cut short or changed on its way")
	}
	r := entry.NewReader(plain)
	p := Parcel{Evidence: r.Bytes(MaxParcelSize), Document: r.Bytes(MaxParcelSize)}
	r.Rest()
	return p, r.Finish("parcel")
}
