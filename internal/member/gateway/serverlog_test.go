package gateway

import (
	"bytes"
	"crypto/tls"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
)

func TestChecksOfThePortLogNothingAndOtherFailuresLittle(t *testing.T) {
	var text bytes.Buffer
	lines, closed := &serverLog{log: slog.New(slog.NewTextHandler(&text, nil))}, make(chan bool)
	server := &http.Server{ErrorLog: log.New(lines, "", 0), ReadHeaderTimeout: headerTimeout, ConnState: func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			closed <- true
		}
	}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	go func() { _ = server.Serve(TLSListener(listener, new(tls.Config))) }()
	defer server.Close()
	call := func(times int, words string) {
		for i := range times {
			conn, err := net.Dial("tcp", listener.Addr().String())
			check(t, err)
			if _, err = conn.Write([]byte(words)); words == "" && i%2 == 0 {
				err = conn.(*net.TCPConn).SetLinger(0) // which makes it a reset
			}
			check(t, err)
			check(t, conn.Close())
			<-closed
		}
	}
	if call(30, ""); text.Len() > 0 {
		t.Errorf("checks of the port logged %s", &text)
	}
	call(serverLogLines+7, "no TLS hello")
	lines.endPeriod()
	if got := text.String(); strings.Count(got, "\n") != serverLogLines+1 || !strings.Contains(got, "lines_left_out=7") {
		t.Errorf("failed handshakes logged %s", got)
	}
}
