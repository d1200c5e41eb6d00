//go:build !linux

package transport

import "net"

// LossesOn returns false, since the system does not say.
func LossesOn(net.Conn) (losses Losses, known bool) { return losses, false }
