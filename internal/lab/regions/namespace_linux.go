package regions

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	deviceName  = "wan"
	deviceQueue = 20_000 // packets, so that none is lost while the router waits for a core
	ownSpace    = "/proc/thread-self/ns/net"
)

// namespace is a network namespace whose only way out is a device that this process reads and writes.
type namespace struct{ handle, device *os.File }

// newNamespace keeps the machine's congestion control if tcp is empty.
func newNamespace(address netip.Addr, tcp string) (*namespace, error) {
	n := new(namespace)
	err := away(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("making a network namespace, which needs root: %w", err)
		}
		return nil
	}, func() (err error) {
		if n.handle, err = os.Open(ownSpace); err != nil {
			return err
		}
		if n.device, err = openDevice(address); err != nil {
			return fmt.Errorf("making a tunnel device: %w", err)
		}
		if tcp == "" {
			return nil
		}
		if err := os.WriteFile("/proc/sys/net/ipv4/tcp_congestion_control", []byte(tcp), 0); err != nil {
			return fmt.Errorf("a namespace may use %.20q only if net.ipv4.tcp_allowed_congestion_control lists it: %w", tcp, err)
		}
		return nil
	})
	if err != nil {
		n.close()
		return nil, err
	}
	return n, nil
}

func (n *namespace) close() {
	n.device.Close()
	n.handle.Close()
}

func (n *namespace) enter(do func() error) error {
	return away(func() error { return moveTo(n.handle) }, do)
}

func moveTo(space *os.File) error {
	raw, err := space.SyscallConn()
	if err != nil {
		return err
	}
	var moved error
	err = raw.Control(func(fd uintptr) { moved = unix.Setns(int(fd), unix.CLONE_NEWNET) })
	return errors.Join(err, moved)
}

// away takes this thread to another namespace by leave, calls do, and brings the thread back.
func away(leave, do func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := os.Open(ownSpace)
	if err != nil {
		return err
	}
	defer home.Close()
	if err := leave(); err != nil {
		return err
	}
	defer func() {
		if err := moveTo(home); err != nil { // any goroutine might run on the thread next
			panic(fmt.Sprint("a thread cannot return to its network namespace: ", err))
		}
	}()
	return do()
}

// openDevice makes the device in this thread's namespace, and brings it up with the loopback.
func openDevice(address netip.Addr) (*os.File, error) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(socket)
	tunnel, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	flags := func(value uint16) func(*unix.Ifreq) error {
		return func(r *unix.Ifreq) error { r.SetUint16(value); return nil }
	}
	number := func(value uint32) func(*unix.Ifreq) error {
		return func(r *unix.Ifreq) error { r.SetUint32(value); return nil }
	}
	for _, step := range []struct {
		fd      int
		device  string
		request uint
		fill    func(*unix.Ifreq) error
	}{
		{tunnel, deviceName, unix.TUNSETIFF, flags(unix.IFF_TUN | unix.IFF_NO_PI)},
		{socket, deviceName, unix.SIOCSIFADDR, func(r *unix.Ifreq) error { return r.SetInet4Addr(address.AsSlice()) }},
		{socket, deviceName, unix.SIOCSIFNETMASK, func(r *unix.Ifreq) error { return r.SetInet4Addr([]byte{255, 255, 255, 0}) }},
		{socket, deviceName, unix.SIOCSIFMTU, number(mtu)},
		{socket, deviceName, unix.SIOCSIFTXQLEN, number(deviceQueue)},
		{socket, deviceName, unix.SIOCSIFFLAGS, flags(unix.IFF_UP)},
		{socket, "lo", unix.SIOCSIFFLAGS, flags(unix.IFF_UP)},
	} {
		request, _ := unix.NewIfreq(step.device) // the names are short enough
		if err := errors.Join(step.fill(request), unix.IoctlIfreq(step.fd, step.request, request)); err != nil {
			return nil, errors.Join(err, unix.Close(tunnel))
		}
	}
	return os.NewFile(uintptr(tunnel), deviceName), nil
}
