package deathwatch

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Start runs this program again, as the watcher. If that fails later on, lost is told why, once.
func Start(lost func(error)) (*Watch, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "watch"), os.NewFile(uintptr(pair[1]), "watcher")
	defer ours.Close()
	defer theirs.Close()
	control, err := net.FileConn(ours)
	if err != nil {
		return nil, err
	}
	page, letGo, err := holdLife()
	if err != nil {
		return nil, errors.Join(err, control.Close())
	}
	defer page.Close()
	watcher := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{watcherName}, Env: []string{"GOMAXPROCS=2"}, ExtraFiles: []*os.File{theirs, page},
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true}, // to outlive a signal to the node's group
	}
	if err := watcher.Start(); err != nil {
		letGo()
		return nil, errors.Join(err, control.Close())
	}
	return &Watch{lost: lost, control: control.(*net.UnixConn), stop: sync.OnceFunc(func() {
		_ = watcher.Process.Kill()
		_ = watcher.Wait()
		_ = control.Close()
		letGo()
	})}, nil
}
