package protocol

import "tidewater.example/tidewater/entry"

// A client forgets a stray copy once ledger time has passed its expiry, and a vote can take ledger time back. So the leader saves
// no request that was numbered before the last such reset. Pulse.Settled and a serial's number count the resets in their top bits.
const resetsShift = 52

// Settled returns a Pulse.Settled. It only rises.
func Settled(resets uint64, ledgerTime entry.Time) entry.Time {
	return entry.Time(resets<<resetsShift) | max(1, ledgerTime)
}

// SplitSettled is the inverse of Settled.
func SplitSettled(settled entry.Time) (resets uint64, ledgerTime entry.Time) {
	return uint64(settled) >> resetsShift, settled & (1<<resetsShift - 1)
}

// NumberBase returns the lowest number of a request that is signed after so many resets.
func NumberBase(resets uint64) uint64 { return resets << resetsShift }
