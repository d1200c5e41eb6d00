package daemon_test

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/daemon"
)

// ask makes one request on a connection of its own, which it leaves open until the test ends.
func ask(t *testing.T, address, path string) (status int, err error) {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return 0, err
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
	if _, err := fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path); err != nil {
		return 0, err
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

func TestEveryCallerIsAnsweredWithinTheLimit(t *testing.T) {
	const most = 4
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	var serving atomic.Int32
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		defer serving.Add(-1)
		if now := serving.Add(1); now > most {
			t.Errorf("%d connections are open", now)
		}
		time.Sleep(5 * time.Millisecond)
	})}
	ended := make(chan error)
	go func() { ended <- daemon.Serve(server, listener, most) }()
	var callers sync.WaitGroup
	for range 10 * most {
		callers.Go(func() {
			if status, err := ask(t, listener.Addr().String(), "/"); status != http.StatusOK {
				t.Error(status, err)
			}
		})
	}
	callers.Wait()
	must(t, server.Close())
	if err := <-ended; !errors.Is(err, http.ErrServerClosed) {
		t.Error(err)
	}
}
