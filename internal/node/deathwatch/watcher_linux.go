package deathwatch

import (
	"encoding/binary"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// watcherName is the whole command line of a watcher, and these are the files that it is given.
const (
	watcherName = "tidewater-deathwatch"
	controlFile = 3
	lifeFile    = 4
)

// Any program that can start a watcher can thus be one, a test too.
func init() { //nolint:gochecknoinits // it must come before main
	if len(os.Args) == 1 && os.Args[0] == watcherName {
		watch()
	}
}

// watch never returns. On any failure it exits, which leaves the sockets to the node alone.
func watch() {
	l, _, err := mapLife(lifeFile)
	if err != nil {
		os.Exit(1)
	}
	go func() {
		l.awaitEnd()
		_ = unix.Shutdown(controlFile, unix.SHUT_RD) // the messages so far can still be read
	}()
	sockets := map[uint64]int{}
	message, rights := make([]byte, 8), make([]byte, unix.CmsgSpace(4))
	for {
		n, rightsSize, _, _, err := unix.Recvmsg(controlFile, message, rights, 0)
		number := binary.NativeEndian.Uint64(message)
		switch fd, held := sockets[number]; {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			os.Exit(1)
		case n == 0:
			for _, fd := range sockets {
				_ = unix.Shutdown(fd, unix.SHUT_RDWR)
			}
			os.Exit(0)
		case held:
			delete(sockets, number)
			_ = unix.Close(fd)
		default:
			if fd, sent := socketIn(rights[:rightsSize]); sent {
				sockets[number] = fd
			}
		}
	}
}

func socketIn(rights []byte) (fd int, ok bool) {
	messages, err := unix.ParseSocketControlMessage(rights)
	if err != nil || len(messages) != 1 {
		return 0, false
	}
	fds, err := unix.ParseUnixRights(&messages[0])
	if err != nil || len(fds) != 1 {
		return 0, false
	}
	return fds[0], true
}
