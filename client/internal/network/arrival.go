package network

import (
	"time"

	"tidewater.example/tidewater/internal/protocol"
)

// receiving tells whether the node has just said that calls are still arriving. They then wait for the line, also where
// uplink cannot see that: in a proxy's buffer, or outside Linux in the system's own.
func (n *Node) receiving(now time.Duration) bool {
	at := time.Duration(n.receivedAt.Load())
	return at != 0 && now-at < 2*protocol.ArrivalInterval
}
