package httpbench

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"path"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

const (
	warmConnections = 512 // as a member's own connection pool would hold
	// The gateway has verified every receipt. One in so many is verified again here, from its JSON.
	recheckEvery = 256
)

// caller speaks HTTP/1.1 on connections that it keeps. It does without http.Transport, whose three
// goroutines for each request would count as the gateway's delay.
type caller struct {
	Config
	ledger entry.ID

	mu   sync.Mutex
	idle []*connection
}

type connection struct {
	net.Conn
	reader        *bufio.Reader
	request, body []byte
	answer        bytes.Buffer
}

func connect(config Config, ledger entry.ID) (*caller, error) {
	c := &caller{Config: config, ledger: ledger}
	conn, err := c.take()
	if err == nil {
		c.put(conn)
	}
	return c, err
}

// warm opens the connections, and uses each, since the gateway soon closes one that has said nothing.
func (c *caller) warm() error {
	c.close()
	for range warmConnections {
		conn, err := c.dial()
		if err != nil {
			return err
		}
		c.put(conn)
		if _, err := c.exchange(conn, "GET /healthz", ""); err != nil {
			return err
		}
	}
	return nil
}

func (c *caller) dial() (*connection, error) {
	conn, err := net.DialTimeout("tcp", c.Address, c.Timeout)
	if err != nil {
		return nil, &client.Error{Result: client.NotNow, Reason: err.Error()}
	}
	return &connection{Conn: conn, reader: bufio.NewReaderSize(conn, 8<<10)}, nil
}

func (c *caller) take() (*connection, error) {
	c.mu.Lock()
	if last := len(c.idle) - 1; last >= 0 {
		conn := c.idle[last]
		c.idle, conn.body = c.idle[:last], conn.body[:0]
		c.mu.Unlock()
		return conn, nil
	}
	c.mu.Unlock()
	return c.dial()
}

func (c *caller) put(conn *connection) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.idle = append(c.idle, conn)
}

func (c *caller) close() {
	for _, conn := range c.idle {
		conn.Close()
	}
	c.idle = nil
}

// exchange sends conn.body, and leaves the whole answer in conn.answer.
func (c *caller) exchange(conn *connection, line, key string) (status int, err error) {
	conn.request = fmt.Appendf(conn.request[:0], "%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\n"+
		"Idempotency-Key: %s\r\nContent-Length: %d\r\n\r\n%s", line, c.Address, c.Token, key, len(conn.body), conn.body)
	_ = conn.SetDeadline(time.Now().Add(2 * c.Timeout)) // if it is closed, so says the write
	if _, err = conn.Write(conn.request); err != nil {
		return 0, err
	}
	response, err := http.ReadResponse(conn.reader, nil)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	conn.answer.Reset()
	_, err = conn.answer.ReadFrom(response.Body)
	return response.StatusCode, err
}

func (c *caller) send(w *write) (uint64, error) {
	conn, err := c.take()
	if err != nil {
		return 0, err
	}
	line := "POST /v1/bills/transfer"
	switch w.op {
	case trade.OpIssueBill:
		line, conn.body = "POST /v1/bills/issue", fmt.Appendf(conn.body, `{"number":"%s","holder":"%v","blank":true,"file":{"json":%s}}`, path.Base(w.id), w.holder, w.content)
	case trade.OpPutRecord:
		line, conn.body = "POST /v1/records/put", fmt.Appendf(conn.body, `{"id":"%s","value":"%s"}`, w.id, base64.StdEncoding.EncodeToString(w.content))
	default:
		conn.body = fmt.Appendf(conn.body, `{"id":"%s","version":%d,"to":"%v"}`, w.id, w.version, w.holder)
	}
	status, err := c.exchange(conn, line, w.ref)
	if err != nil {
		conn.Close()
		return 0, &client.Error{Result: client.Unknown, Reason: err.Error()}
	}
	defer c.put(conn)
	switch {
	case status >= http.StatusInternalServerError:
		return 0, &client.Error{Result: client.Unknown, Reason: conn.answer.String()}
	case status != http.StatusOK:
		return 0, fmt.Errorf("the gateway answers %s", &conn.answer)
	}
	return c.check(w, conn.answer.Bytes())
}

// check reads the answer to a write that was saved.
func (c *caller) check(w *write, text []byte) (version uint64, err error) {
	var saved struct {
		Position uint64         `json:"position"`
		ID       string         `json:"id"`
		Version  uint64         `json:"version"`
		Receipt  jsontext.Value `json:"receipt"`
	}
	if err := json.Unmarshal(text, &saved); err != nil || saved.ID != w.id || len(saved.Receipt) == 0 {
		return 0, fmt.Errorf("a write to %s was answered with %.200s", w.id, text)
	}
	if saved.Position%recheckEvery != 0 {
		return saved.Version, nil
	}
	r, err := receipt.Parse(saved.Receipt)
	if err != nil {
		return 0, err
	}
	proved, err := receipt.Verify(r, c.ledger)
	if err == nil && (proved.Position != saved.Position || proved.Write.Document != w.id || proved.Write.Version != w.version) {
		err = fmt.Errorf("the receipt for %s at version %d is for another write", w.id, w.version)
	}
	return saved.Version, err
}

// cpuSeconds returns what the gateway has used, by its metrics, or 0 if they don't say.
func (c *caller) cpuSeconds() float64 {
	conn, err := c.dial()
	if err != nil {
		return 0
	}
	defer conn.Close()
	_, _ = c.exchange(conn, "GET /metrics", "")
	_, rest, _ := bytes.Cut(conn.answer.Bytes(), []byte("\nprocess_cpu_seconds_total "))
	text, _, _ := bytes.Cut(rest, []byte("\n"))
	seconds, _ := strconv.ParseFloat(string(text), 64)
	return seconds
}
