package protocol

// Hello is what a client says of itself, in its first call on a connection. A node of release 0.3.0 calls it invalid.
type Hello struct {
	// Fences promises that the client sets fences, so that the leader may spare its requests the strict rule for stray copies.
	Fences bool `json:"fences"`
}
