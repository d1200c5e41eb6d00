//go:build !linux

package braid

import "syscall"

func askTCP(syscall.RawConn) (free bool, resent uint32) { return true, 0 }
