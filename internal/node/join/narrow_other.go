//go:build !linux

package join

import (
	"net"
	"time"
)

// tripsOf knows nothing, since only Linux tells the least round trip.
func tripsOf(net.Conn) (present, least time.Duration) { return 0, 0 }
