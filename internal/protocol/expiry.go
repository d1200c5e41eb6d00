package protocol

import (
	"time"

	"tidewater.example/tidewater/entry"
)

// RequestLifetime is the longest, in ledger time, that the SDK lets a request live.
const RequestLifetime = 30 * time.Second

// A client may give a write up while a copy of its request is under way, and go on with the later writes. That stray copy
// must not save the write behind them. So the request that goes on is a fence: it tells every future leader to look out for
// the member's requests that expire no later than itself.
//
// The last digits of the expiry say so. It is signed and is kept in the entry, so every future leader sees it. Another client's
// expiry may end in those digits by chance, which costs only time.
const (
	expiryStep = 100 // milliseconds
	plainMark  = 0
	fenceMark  = 1
)

// PlainExpiry returns an expiry shortly before latest that is no fence. Leaders of release 0.3.0 take its digits for Hello.Fences.
func PlainExpiry(latest entry.Time) entry.Time {
	latest -= fenceMark
	return latest - latest%expiryStep + plainMark
}

// FenceExpiry returns the expiry of a fence that covers a request of the same client with the given one.
func FenceExpiry(covered entry.Time) entry.Time { return covered - covered%expiryStep + fenceMark }

// IsFence tells whether a request with this expiry is a fence.
func IsFence(expiry entry.Time) bool { return expiry%expiryStep == fenceMark }
