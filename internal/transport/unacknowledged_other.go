//go:build !linux

package transport

import "net"

// Unacknowledged returns zero, as if all that the system has taken had arrived.
func Unacknowledged(net.Conn) int { return 0 }
