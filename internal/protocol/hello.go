package protocol

import "tidewater.example/tidewater/entry"

// Hello is what a client says of itself, in its first call on a connection.
type Hello struct {
	// Fences promises that the client sets fences where its requests have no serial. Renews promises that it signs a write
	// which a fence has cut short again, with a later expiry. A client must promise both or neither.
	Fences bool `json:"fences"`
	Renews bool `json:"renews,omitempty"`
	// Extras asks to be told in each Pulse whether requests may have extras.
	Extras bool `json:"extras,omitempty"`
	// Crowding asks to be told in each Pulse if the node's link to its leader is full.
	Crowding bool `json:"crowding,omitempty"`
	// Trip asks to be told in each Pulse how long the node's round trip to a distant leader now is.
	Trip bool `json:"trip,omitempty"`
	// Rivals asks for the proof of each conflict that one entry can show.
	Rivals bool `json:"rivals,omitempty"`
	// Clock is the time on the client's machine, or 0. A client that stays connected repeats the call every minute.
	Clock entry.Time `json:"clock,omitempty"`
}
