package protocol

import "tidewater.example/tidewater/entry"

// Fences stand in for guards until version 6 of the rules is in force.
//
// A client may give a write up while a copy of its request is under way, and go on with later writes. That stray copy
// must not save the write behind them. So the request that goes on is a fence: it tells every future leader to look out for
// the member's requests that expire no later than itself.
//
// The last digits of the expiry say so. It is signed and is kept in the entry, so every future leader sees it. Another client's
// expiry may end in those digits by chance, which costs only time.
//
// A fence may become a stray too, and the next must then expire later. There are several marks, so that
// fences can follow each other quickly without living longer than other requests.
const (
	expiryStep     = 100 // milliseconds
	firstFenceMark = 1
	lastFenceMark  = 20
)

// PlainExpiry returns an expiry shortly before latest that is no fence.
func PlainExpiry(latest entry.Time) entry.Time {
	latest -= lastFenceMark
	return latest - latest%expiryStep
}

// FenceExpiry returns the earliest expiry of a fence that covers a request of the same client with the given one.
func FenceExpiry(covered entry.Time) entry.Time {
	switch mark := covered % expiryStep; {
	case mark < firstFenceMark:
		return covered - mark + firstFenceMark
	case mark > lastFenceMark:
		return covered - mark + expiryStep + firstFenceMark
	}
	return covered
}

// IsFence tells whether a request with this expiry is a fence.
func IsFence(expiry entry.Time) bool { return FenceExpiry(expiry) == expiry }
