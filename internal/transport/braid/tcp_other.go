//go:build !linux

package braid

import "syscall"

func askTCP(syscall.RawConn) tcpState { return tcpState{free: true} }

func abort(syscall.RawConn) {}

func leaveBBR(syscall.RawConn) {}
