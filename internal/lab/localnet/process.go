package localnet

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	stopGrace    = 5 * time.Second // from SIGTERM to SIGKILL
	killWait     = 30 * time.Second
	freezeWait   = time.Second // only bounded, as another caller may resume the node first
	pollInterval = 5 * time.Millisecond
)

// child is a node's process that this Network started.
type child struct {
	exited chan struct{}
	err    error // how it ended, once exited is closed
}

// Start starts those of the nodes that are not running, and does not wait for them. With no names, it
// starts every node that has not retired.
func (n *Network) Start(nodes ...string) error {
	if len(nodes) == 0 {
		nodes = n.inService()
	}
	for _, name := range nodes {
		if err := n.StartBinary(name, n.options.Binary); err != nil {
			return err
		}
	}
	return nil
}

// StartBinary starts a node that is not running with another tidewater, such as a newer release.
func (n *Network) StartBinary(name, binary string) error {
	cmd := exec.Command(binary, "node", "run", n.NodeDir(name))
	if n.options.Command != nil {
		cmd = n.options.Command(name, n.NodeDir(name))
	}
	if err := n.launch(name, cmd); err != nil {
		return fmt.Errorf("starting node %s: %w", name, err)
	}
	return nil
}

// launch locks the pid file and lets the node inherit the lock. The file is then locked exactly while
// the node lives, so a stale pid, which may be another program's by now, is never signalled.
func (n *Network) launch(name string, cmd *exec.Cmd) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	pid, err := os.OpenFile(n.pidPath(name), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer pid.Close()
	if err := syscall.Flock(int(pid.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return nil
	} else if err != nil {
		return err
	}
	log, err := os.OpenFile(n.LogPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	if err := pid.Truncate(0); err != nil {
		return err
	}
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = log, log, append(cmd.ExtraFiles, pid)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: n.options.Detach}
	if !n.options.Detach {
		dieWithParent(cmd.SysProcAttr)
	}
	c, started := &child{exited: make(chan struct{})}, make(chan error)
	go func() {
		// The parent that the node dies with is a thread, so this one must last as long as the node.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(c.exited)
		var err error
		if n.options.Within != nil {
			err = n.options.Within(name, cmd.Start)
		} else {
			err = cmd.Start()
		}
		if started <- err; err == nil {
			c.err = cmd.Wait()
		}
	}()
	if err := <-started; err != nil {
		return err
	}
	n.children[name] = c
	_, err = fmt.Fprintln(pid, cmd.Process.Pid)
	return err
}

// PID returns a node's process id, or 0 if it is not running.
func (n *Network) PID(name string) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	f, err := os.Open(n.pidPath(name))
	if err != nil {
		return 0
	}
	defer f.Close()
	if syscall.Flock(int(f.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil {
		_ = syscall.Flock(int(f.Fd()), syscall.LOCK_UN) // closing is not enough while a fork shares the file
		return 0
	}
	text, _ := os.ReadFile(n.pidPath(name))
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return max(pid, 0)
}

// Running tells whether a node's process exists. A paused node's does.
func (n *Network) Running(name string) bool { return n.PID(name) != 0 }

// Stop asks nodes to stop, kills any that take 5 s, and returns once they are gone.
func (n *Network) Stop(nodes ...string) error {
	if err := errors.Join(n.signal(syscall.SIGTERM, nodes), n.Resume(nodes...)); err != nil {
		return err
	}
	if n.awaitExit(nodes, stopGrace) == nil {
		return nil
	}
	return n.Kill(nodes...)
}

// Kill ends nodes as a crash would, and returns once they are gone.
func (n *Network) Kill(nodes ...string) error {
	if err := n.signal(syscall.SIGKILL, nodes); err != nil {
		return err
	}
	return n.awaitExit(nodes, killWait)
}

// Pause freezes nodes. Their connections stay open. It waits for the signal to take hold, since on a
// busy machine a process can go on answering for a while after it is sent.
func (n *Network) Pause(nodes ...string) error {
	if err := n.signal(syscall.SIGSTOP, nodes); err != nil {
		return err
	}
	deadline := time.Now().Add(freezeWait)
	for _, name := range nodes {
		for n.Running(name) && !frozen(n.PID(name)) && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
		}
	}
	return nil
}

// Resume undoes Pause.
func (n *Network) Resume(nodes ...string) error { return n.signal(syscall.SIGCONT, nodes) }

// Close ends a throwaway network: it kills the nodes and gives up their ports. The folder stays.
func (n *Network) Close() error {
	defer n.releasePorts()
	return n.Kill(n.Nodes()...)
}

// LogTail returns the last lines of a node's log.
func (n *Network) LogTail(name string, lines int) string {
	text, _ := os.ReadFile(n.LogPath(name))
	all := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}

// Crashed returns an error if the last process that n started for a node has ended in failure by itself.
func (n *Network) Crashed(name string) error {
	c := n.child(name)
	if c == nil {
		return nil
	}
	select {
	case <-c.exited:
		if exit, ok := errors.AsType[*exec.ExitError](c.err); ok && exit.Exited() {
			return fmt.Errorf("node %s stopped with %w; the end of %s is:\n%s", name, c.err, n.LogPath(name), n.LogTail(name, 5))
		}
	default:
	}
	return nil
}

// Ending describes how the last process that n started for a node has ended, such as "signal: killed".
func (n *Network) Ending(name string) string {
	if c := n.child(name); c != nil {
		select {
		case <-c.exited:
			return fmt.Sprint(cmp.Or(c.err, errors.New("exit status 0")))
		default:
		}
	}
	return "its exit is not yet known"
}

func (n *Network) child(name string) *child {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.children[name]
}

func (n *Network) signal(signal syscall.Signal, nodes []string) error {
	for _, name := range nodes {
		if pid := n.PID(name); pid != 0 {
			if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
				return fmt.Errorf("signalling node %s: %w", name, err)
			}
		}
	}
	return nil
}

func (n *Network) awaitExit(nodes []string, limit time.Duration) error {
	deadline := time.Now().Add(limit)
	for _, name := range nodes {
		for n.Running(name) {
			if time.Now().After(deadline) {
				return fmt.Errorf("node %s is still running after %v", name, limit)
			}
			time.Sleep(pollInterval)
		}
		// A dying process may let go of its pid file just before its port.
		if c := n.child(name); c != nil {
			select {
			case <-c.exited:
			case <-time.After(time.Until(deadline)):
			}
		}
	}
	return nil
}

func (n *Network) pidPath(name string) string { return n.path("nodes", name, "pid") }
