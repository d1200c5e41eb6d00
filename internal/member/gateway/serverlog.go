package gateway

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"time"
)

// Anybody who reaches the port can make net/http log a line, so it gets only so many in each period.
const serverLogLines, serverLogPeriod = 10, time.Minute

// serverLog takes the lines of net/http's ErrorLog.
type serverLog struct {
	log *slog.Logger

	mu    sync.Mutex
	lines int // in this period
}

func (s *serverLog) Write(line []byte) (int, error) {
	text := strings.TrimSpace(string(line))
	if strings.HasSuffix(text, errSilent.Error()) { // net/http passes on nothing but text
		return len(line), nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lines++; s.lines == 1 {
		time.AfterFunc(serverLogPeriod, s.endPeriod)
	}
	if s.lines <= serverLogLines {
		s.log.Warn(text)
	}
	return len(line), nil
}

func (s *serverLog) endPeriod() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lines > serverLogLines {
		s.log.Warn("more connections have failed", "lines_left_out", s.lines-serverLogLines, "within", serverLogPeriod)
	}
	s.lines = 0
}

// errSilent ends the handshake of a caller that has sent no byte, as a load balancer's check of the port does.
var errSilent = errors.New("the caller sent nothing")

// TLSListener is tls.NewListener, but keeps checks of the port out of a gateway's log.
func TLSListener(inner net.Listener, config *tls.Config) net.Listener {
	return tls.NewListener(probedListener{inner}, config)
}

type probedListener struct{ net.Listener }

func (l probedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &probedConn{Conn: conn}, nil
}

type probedConn struct {
	net.Conn
	heard bool // TLS makes one read at a time
}

func (c *probedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.heard = c.heard || n > 0; !c.heard && err != nil {
		return 0, errSilent
	}
	return n, err
}
