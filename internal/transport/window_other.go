//go:build !linux

package transport

import "net"

func openWindow(net.Conn) error { return nil }
