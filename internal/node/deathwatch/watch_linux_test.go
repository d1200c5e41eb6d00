package deathwatch

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"
)

const victimVariable = "DEATHWATCH_VICTIM"

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func listen(t *testing.T) *net.TCPListener {
	t.Helper()
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

// pair returns the two ends of a connection. The far one's reads time out.
func pair(t *testing.T) (near, far *net.TCPConn) {
	t.Helper()
	l := listen(t)
	near, err := net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
	check(t, err)
	far, err = l.AcceptTCP()
	check(t, err)
	check(t, far.SetReadDeadline(time.Now().Add(20*time.Second)))
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far
}

func start(t *testing.T) *Watch {
	t.Helper()
	w, err := Start(func(err error) { t.Errorf("the watcher is lost: %v", err) })
	check(t, err)
	t.Cleanup(w.Stop)
	return w
}

// The test keeps a copy of the victim's socket, as the kernel does while it frees memory. So only a watcher can hang up.
func TestAKilledProcessHangsUpBeforeItsSocketsClose(t *testing.T) {
	if os.Getenv(victimVariable) != "" {
		start(t).Hold(context.Background(), os.NewFile(3, "socket"))
		fmt.Println("held")
		time.Sleep(time.Minute)
		return
	}
	near, far := pair(t)
	socket, err := near.File()
	check(t, err)
	defer socket.Close()
	victim := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	victim.Env, victim.ExtraFiles = append(os.Environ(), victimVariable+"=1"), []*os.File{socket}
	out, err := victim.StdoutPipe()
	check(t, err)
	check(t, victim.Start())
	defer func() { _, _ = victim.Process.Kill(), victim.Wait() }()
	if line, err := bufio.NewReader(out).ReadString('\n'); line != "held\n" {
		t.Fatalf("the victim says %q: %v", line, err)
	}
	check(t, victim.Process.Kill())
	_, err = io.ReadAll(far)
	check(t, err)
}

func TestAClosedConnectionDoesNotStayOpen(t *testing.T) {
	w := start(t)
	near, far := pair(t)
	ctx, release := context.WithCancel(context.Background())
	w.Hold(ctx, near)
	check(t, near.Close())
	release()
	_, err := io.ReadAll(far)
	check(t, err)
}

func TestAStoppedWatcherLeavesConnectionsAlone(t *testing.T) {
	w := start(t)
	near, far := pair(t)
	w.Hold(t.Context(), near)
	w.Stop()
	w.Hold(t.Context(), near)
	_, err := near.Write([]byte{1})
	check(t, err)
	_, err = far.Read(make([]byte, 1))
	check(t, err)
}

func TestAClosedListenerFreesItsPortAtOnce(t *testing.T) {
	l := listen(t)
	check(t, start(t).Listener(l).Close())
	again, err := net.Listen("tcp", l.Addr().String())
	check(t, err)
	check(t, again.Close())
}

func TestTheLossOfAWatcherIsToldOnce(t *testing.T) {
	told := 0
	w, err := Start(func(error) { told++ })
	check(t, err)
	defer w.Stop()
	check(t, w.control.CloseWrite()) // as if it had died
	near, _ := pair(t)
	for range 2 {
		w.Hold(context.Background(), near)
	}
	if told != 1 {
		t.Errorf("it was told %d times", told)
	}
}
