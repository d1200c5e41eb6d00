package entry

import "encoding/binary"

// Extras is what a request may say beside its member, key, expiry and writes. Each part is optional, and a request
// with none has the bytes that it had before there were any. They need version 6 of apply.
type Extras struct {
	Clock  Time   // on the signer's machine, or 0
	Serial Serial // only a guard signs it
	// GuardUntil makes the request a guard, which needs a Serial. Once a guard is saved, no request of its client with a lower
	// number is saved on the same subjects. The last such request that the client knows of expires at this time.
	GuardUntil Time
	// Resets is how many votes the signer knows to have taken ledger time back. A later one does not revive the request.
	Resets uint64
}

// Serial places a request among those of one client. The zero value is none.
type Serial struct {
	Client ClientID
	Number uint64 // from 1, and higher with each request that the client signs
}

// ClientID is drawn at random by a client.
type ClientID [8]byte

// HasExtras tells whether any part is set.
func (x Extras) HasExtras() bool { return x != Extras{} }

// IsGuard tells whether the request is a guard.
func (x Extras) IsGuard() bool { return x.GuardUntil != 0 }

// Signed returns the parts that the signature covers and the ledger keeps.
func (x Extras) Signed() Extras {
	if !x.IsGuard() {
		x.Serial = Serial{}
	}
	return x
}

// The flags with which extras begin.
const (
	hasClock = 1 << iota
	hasSerial
	hasGuardUntil
	hasResets
)

// append appends nothing for no extras. Times go as their distance from the expiry, which takes half the bytes.
func (x Extras) append(b []byte, expiry Time) []byte {
	if !x.HasExtras() {
		return b
	}
	flags := len(b)
	if b = append(b, 0); x.Clock != 0 {
		b[flags] |= hasClock
		b = binary.AppendVarint(b, int64(expiry-x.Clock))
	}
	if x.Serial != (Serial{}) {
		b[flags] |= hasSerial
		b = AppendUint(append(b, x.Serial.Client[:]...), x.Serial.Number)
	}
	if x.IsGuard() {
		b[flags] |= hasGuardUntil
		b = binary.AppendVarint(b, int64(expiry-x.GuardUntil))
	}
	if x.Resets != 0 {
		b[flags] |= hasResets
		b = AppendUint(b, x.Resets)
	}
	return b
}

// extras reads extras that have at least one part.
func (r *Reader) extras(expiry Time) (x Extras) {
	flags := r.Byte()
	if flags == 0 || flags > hasClock|hasSerial|hasGuardUntil|hasResets || flags&(hasSerial|hasGuardUntil) == hasGuardUntil {
		r.Failf("its extras have the flags %d", flags)
	}
	if flags&hasClock != 0 {
		x.Clock = r.timeBefore(expiry)
	}
	if flags&hasSerial != 0 {
		copy(x.Serial.Client[:], r.Take(len(x.Serial.Client)))
		if x.Serial.Number = r.Uint(); x.Serial.Number == 0 {
			r.Failf("its serial has the number 0")
		}
	}
	if flags&hasGuardUntil != 0 {
		x.GuardUntil = r.timeBefore(expiry)
	}
	if flags&hasResets != 0 {
		if x.Resets = r.Uint(); x.Resets == 0 {
			r.Failf("its extras count 0 resets")
		}
	}
	return x
}

// timeBefore reads a time as its signed distance from another. A sum that overflows is negative, and so is refused.
func (r *Reader) timeBefore(expiry Time) Time {
	zigzag := r.Uint()
	t := expiry - (Time(zigzag>>1) ^ -Time(zigzag&1))
	if t <= 0 || t > MaxExactNumber {
		r.Failf("a time in its extras is not from 1 to 2^53 − 1")
		return 0
	}
	return t
}
