package protocol

import "tidewater.example/tidewater/entry"

// Hello is what a client says of itself, in its first call on a connection. A node of release 0.3.0 calls it invalid.
type Hello struct {
	// Fences promises that the client sets fences, so that the leader may spare its requests the strict rule for stray copies.
	Fences bool `json:"fences"`
	// Renews promises that the client signs a write that was cut short again with a later expiry. Only then may a fence
	// stop its earlier requests on the same document.
	Renews bool `json:"renews,omitempty"`
	// Crowding asks to be told in each Pulse if the node's link to its leader is full.
	Crowding bool `json:"crowding,omitempty"`
	// Rivals asks for the proof of each conflict that one entry can show.
	Rivals bool `json:"rivals,omitempty"`
	// Clock is the time on the client's machine, or 0. A client that stays connected repeats the call every minute.
	Clock entry.Time `json:"clock,omitempty"`
}
