// Package checked reads from nodes so that no one of them can deceive a client.
//
// Entries and certificates come with proofs, which a [Reader] checks. Rows, a member's feed, the key that signed a write and
// refusals come with none. A profile takes those from a node that it trusts. From any other node it takes them only if a node of
// another member says the same. Every majority has two owners, so two such nodes are up whenever writes commit.
//
// [Agreed] gets those two answers for any [Matter]. The methods of Reader apply it to each kind of read. Their callers say in
// a question whom to ask and until when, and the methods fill in the call.
package checked

import (
	"time"

	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/client/internal/session"
	"tidewater.example/tidewater/client/internal/verifier"
)

// SecondPatience is how long a call waits for a second node if it can go on without: a feed for a key, since its entries
// are proved, and Consistency for a proof, which its caller checks.
const SecondPatience = time.Second

// Reader makes one client's checked reads. It is safe for concurrent use.
type Reader struct {
	Network  *network.Network
	Verifier *verifier.Verifier
	Session  *session.Session
}
