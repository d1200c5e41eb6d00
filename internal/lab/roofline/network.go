//go:build linux

package roofline

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// network holds the costs of TCP on loopback, where the sender's thread also does the receiver's kernel work.
type network struct {
	// A small message's way from one thread to another: between rounds, after a long rest, and if neither sleeps.
	// These are blocking system calls. Go's own poller and its hand-offs cost more.
	asleep, rested, polling spread
	// The CPU of both ends for such a message, if it wakes an idle core and if both ends are at work anyway.
	wakingMessage, busyMessage float64
	tcpByte                    float64 // CPU at each end of a bulk stream
}

const (
	hopBytes = 256
	hopSpan  = 1500 * time.Millisecond
	// hopGap lets the receiver's core fall fully idle, as it does between rounds.
	hopGap = time.Millisecond
)

func measureNetwork() (n network, err error) {
	from, to, err := socketPair()
	if err != nil {
		return n, err
	}
	defer from.Close()
	defer to.Close()
	sender, receiver := int(from.Fd()), int(to.Fd()) // Fd makes them blocking
	if n.asleep, n.wakingMessage, err = measureHop(sender, receiver, hopGap, false); err != nil {
		return n, err
	}
	if n.rested, _, err = measureHop(sender, receiver, loneGap, false); err != nil {
		return n, err
	}
	if n.polling, _, err = measureHop(sender, receiver, hopGap, true); err != nil {
		return n, err
	}
	if n.busyMessage, err = measureBusy(sender, receiver); err != nil {
		return n, err
	}
	n.tcpByte, err = measureStream(from, to)
	return n, err
}

func socketPair() (from, to *os.File, err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	dialled, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		return nil, nil, err
	}
	defer dialled.Close()
	accepted, err := listener.AcceptTCP()
	if err != nil {
		return nil, nil, err
	}
	defer accepted.Close()
	from, fromErr := dialled.File()
	to, toErr := accepted.File()
	return from, to, errors.Join(fromErr, toErr)
}

// measureHop times messages that carry the moment at which they were sent. If polling, neither side ever sleeps.
func measureHop(sender, receiver int, gap time.Duration, polling bool) (wait spread, cpu float64, err error) {
	origin := time.Now()
	var waits, sends, receives []float64
	send := func(message []byte) error {
		pause(gap, polling)
		cpu := threadCPU()
		binary.LittleEndian.PutUint64(message, uint64(time.Since(origin)))
		_, err := unix.Write(sender, message)
		sends = append(sends, threadCPU()-cpu)
		return err
	}
	receive := func(message []byte) error {
		cpu := threadCPU()
		for polling && !readable(receiver) { //nolint:revive // spinning is what is measured
		}
		_, _, err := unix.Recvfrom(receiver, message, unix.MSG_WAITALL)
		waits = append(waits, (time.Since(origin) - time.Duration(binary.LittleEndian.Uint64(message))).Seconds())
		receives = append(receives, threadCPU()-cpu)
		return err
	}
	err = together(2, func(side int) error {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		step, message := [...]func([]byte) error{send, receive}[side], make([]byte, hopBytes)
		for range hopSpan / gap {
			if err := step(message); err != nil {
				_ = unix.Shutdown(sender, unix.SHUT_WR) // so that the other side ends too
				return err
			}
		}
		return nil
	})
	return spreadOf(waits), spreadOf(sends).p50 + spreadOf(receives).p50, err
}

func pause(gap time.Duration, spinning bool) {
	until := time.Now().Add(gap)
	for spinning && time.Now().Before(until) { //nolint:revive // the core must not fall asleep
	}
	sleepUntil(until)
}

func readable(fd int) bool {
	ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	return ready > 0
}

// measureBusy has one thread play both ends.
func measureBusy(sender, receiver int) (cpu float64, err error) {
	message := make([]byte, hopBytes)
	cpu = each(func() {
		if err == nil {
			_, err = unix.Write(sender, message)
		}
		if err == nil {
			_, _, err = unix.Recvfrom(receiver, message, unix.MSG_WAITALL)
		}
	})
	return cpu, err
}

func measureStream(from, to *os.File) (cpuPerByte float64, err error) {
	const pieceBytes, pieces = 64 << 10, 16 << 10
	cpu := processCPU()
	err = together(2, func(side int) (err error) {
		piece := make([]byte, pieceBytes)
		for i := 0; i < pieces && err == nil; i++ {
			if side == 0 {
				_, err = from.Write(piece)
			} else {
				_, err = io.ReadFull(to, piece)
			}
		}
		return err
	})
	return (processCPU() - cpu) / 2 / (pieceBytes * pieces), err
}
