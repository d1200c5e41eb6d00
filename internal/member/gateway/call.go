package gateway

import (
	"bytes"
	"context"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/member/staff"
)

const (
	positionHeader = "Tidewater-Position"
	keyHeader      = "Idempotency-Key"
	requestHeader  = "X-Request-Id"
)

// call is one request on its way through the gateway.
type call struct {
	*Gateway
	Client *client.Client // the gateway's, or the one that signs for the caller's token
	w      http.ResponseWriter
	r      *http.Request
	ctx    context.Context
	began  time.Time

	route    *route
	scope    scope  // of the caller's token
	position uint64 // the caller's session
	answered bool   // the route has written the response itself

	named  *NamedToken   // the caller's token, if it has a name
	secret string        // of that token
	lent   *signer       // of that token, if the call uses it
	person *staff.Person // if the identity provider has made the token; named then has that person's rights
	line   *logLine      // of the log of writes, if the call belongs there

	held  [5]hold // of the calls, a lane, the two sizes of body, and the answers
	holds int
}

type hold struct {
	limit  *semaphore.Weighted
	amount int64
}

func (c *call) run() (answer any, err error) {
	if err := c.checkOrigin(c.r); err != nil {
		return nil, err
	}
	if err := checkNoneRepeated(c.r.Header); err != nil {
		return nil, err
	}
	if open := c.signInRoutes[c.r.URL.Path]; open != nil && c.r.Method == open.method {
		c.route = open
		return c.serveSignIn()
	}
	if err := c.identify(); err != nil {
		return nil, err
	}
	if c.route = c.routes[c.r.URL.Path]; c.route == nil {
		return nil, refuse(http.StatusNotFound, "no-endpoint", "there is no endpoint %.80q; /openapi.json lists them", c.r.URL.Path)
	}
	if c.r.Method != c.route.method {
		c.w.Header().Set("Allow", c.route.method)
		return nil, refuse(http.StatusMethodNotAllowed, "method", "%s takes only %s", c.route.path, c.route.method)
	}
	if c.route.writes() {
		c.ctx = client.Unshown(c.ctx)
	}
	c.beginLog()
	if err := c.permitRoute(); err != nil {
		return nil, err
	}
	if err := c.take(c.calls, 1, "requests"); err != nil {
		return nil, err
	}
	if lane := c.lanes[c.route.lane]; lane != nil {
		if err := c.take(lane, 1, string(c.route.lane)); err != nil {
			return nil, err
		}
	}
	if err := c.joinSession(); err != nil {
		return nil, err
	}
	if answer, err = c.route.serve(c); !c.route.writes() && !c.answered { // It may have waited for what was written after the token's removal.
		if removed := c.recheckToken(); removed != nil {
			return nil, removed
		}
	}
	return answer, err
}

// take uses part of a limit until the response is written.
func (c *call) take(limit *semaphore.Weighted, amount int64, what string) error {
	if !limit.TryAcquire(amount) {
		return notNow(client.RuleBusy, "the gateway has too many %s in flight", what)
	}
	if h := c.holdOn(limit); h != nil {
		h.amount += amount
		return nil
	}
	c.held[c.holds] = hold{limit, amount}
	c.holds++
	return nil
}

func (c *call) holdOn(limit *semaphore.Weighted) *hold {
	for i := range c.holds {
		if c.held[i].limit == limit {
			return &c.held[i]
		}
	}
	return nil
}

// holding returns how much of a limit the request has taken.
func (c *call) holding(limit *semaphore.Weighted) int64 {
	if h := c.holdOn(limit); h != nil {
		return h.amount
	}
	return 0
}

func (c *call) release() {
	for _, h := range c.held[:c.holds] {
		h.limit.Release(h.amount)
	}
	if c.lent != nil {
		c.lent.calls.Done()
	}
}

// joinSession brings the client up to the caller's position, which another gateway may have shown it.
// It asks a node, and does not take the caller's word: one wrong number would otherwise leave the
// client, and so every caller, waiting for a position that does not exist.
func (c *call) joinSession() (err error) {
	text := c.r.Header.Get(positionHeader)
	if text == "" {
		return nil
	}
	position, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return malformed("%s is %.40q, which is not a position", positionHeader, text)
	}
	if c.position = position; c.route.scope == readScope && !c.route.local && position > c.Client.Position() {
		_, err = c.Client.Get(c.ctx, client.Read{Stale: true, MinPosition: position})
	}
	return err
}

// reference returns the request's Idempotency-Key. The header's specification quotes it, and most
// callers don't, so both spellings are one reference.
func (c *call) reference() (string, error) {
	keys := c.r.Header[keyHeader]
	if len(keys) != 1 {
		return "", malformed("this write needs one %s header: a text of your own, such as a UUID, that you send again when you retry", keyHeader)
	}
	key := keys[0]
	if len(key) >= 2 && key[0] == '"' && key[len(key)-1] == '"' {
		key = key[1 : len(key)-1]
	}
	valid := key != "" && len(key) <= entry.MaxRefLength
	for i := 0; valid && i < len(key); i++ {
		valid = key[i] >= ' ' && key[i] <= '~' && key[i] != '"' && key[i] != '\\'
	}
	if !valid {
		return "", malformed("an %s is 1 to %d printable ASCII characters, with no quote or backslash inside", keyHeader, entry.MaxRefLength)
	}
	return key, nil
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func takeBuffer() *bytes.Buffer { return buffers.Get().(*bytes.Buffer) }

func returnBuffer(b *bytes.Buffer) {
	if b.Reset(); b.Cap() <= 2*maxBody {
		buffers.Put(b)
	}
}

var jsonType, problemType = []string{"application/json"}, []string{"application/problem+json"}

// finish writes the response, unless the route has, and counts it.
func (c *call) finish(answer any, err error) {
	status, kind, result := http.StatusOK, jsonType, "ok"
	if err != nil {
		p := c.problemOf(err)
		answer, status, kind, result = p, p.Status, problemType, p.Result
		if p.Result != client.Refused.String() {
			c.w.Header().Set("Retry-After", "1")
		}
	}
	if c.meter.count(c.route, result, c.began); c.line != nil {
		c.logAnswer(answer)
	}
	if c.answered {
		return
	}
	body := takeBuffer()
	defer returnBuffer(body)
	c.encoder.encode(body, answer)
	header := c.w.Header()
	if c.route != nil && c.scope != 0 {
		header[positionHeader] = []string{strconv.FormatUint(max(c.position, c.Client.Position()), 10)}
	}
	header["Content-Type"], header["Content-Length"] = kind, []string{strconv.Itoa(body.Len())}
	c.w.WriteHeader(status)
	_, _ = c.w.Write(body.Bytes()) // a caller that has gone will send it again
}
