package gateway

import (
	"net/http"
	"reflect"
	"slices"
)

// route is one endpoint. An id is never part of a path: a bill's number may be ".." or hold a slash, and
// proxies and HTTP libraries rewrite such paths.
type route struct {
	method, path string
	name         string // the OpenAPI operation's
	summary      string
	scope        scope
	key          keyUse
	lane         lane
	local        bool   // it shows no state of the ledger, so it need not wait for the caller's position
	dry          bool   // it saves nothing, although it needs a token that could
	usesSigner   bool   // it runs on the client that signs for the caller's token
	preview      *route // of an event
	maxBody      int64
	in, out      reflect.Type
	media        string // of the response, if it is not JSON
	serve        func(*call) (any, error)
}

// keyUse says whether a write takes its reference from the Idempotency-Key.
type keyUse int

const (
	keyUnused keyUse = iota // the version or the content already makes it idempotent
	keyOrVersion
	keyRequired
)

// lane names a kind of request that has a limit of its own.
type lane string

const (
	pageLane    lane = "pages of lists and histories"
	feedLane    lane = "feeds"
	receiptLane lane = "fetches of receipts"
)

func (r *route) on(l lane) *route {
	r.lane = l
	return r
}

func (r *route) keyed(use keyUse) *route {
	r.key = use
	return r
}

func (r *route) locally() *route {
	r.local = true
	return r
}

func (r *route) withSigner() *route {
	r.usesSigner = true
	return r
}

func (r *route) dryly() *route {
	r.dry = true
	return r
}

func (r *route) writes() bool { return r.scope != readScope && !r.dry }

// get returns a route whose query is an In.
func get[In, Out any](path, name, summary string, serve func(*call, *In) (Out, error)) *route {
	return newRoute(&route{method: http.MethodGet, path: path, name: name, summary: summary, scope: readScope}, serve)
}

// post returns a route whose body is an In.
func post[In, Out any](s scope, path, name, summary string, serve func(*call, *In) (Out, error)) *route {
	return newRoute(&route{method: http.MethodPost, path: path, name: name, summary: summary, scope: s, usesSigner: s == writeScope}, serve)
}

func newRoute[In, Out any](r *route, serve func(*call, *In) (Out, error)) *route {
	r.in, r.out, r.maxBody = reflect.TypeFor[In](), reflect.TypeFor[Out](), maxBody
	fields := fieldsOf(r.in)
	if slices.ContainsFunc(fields, func(f field) bool { return f.name == "file" || f.name == "files" }) {
		r.maxBody = maxFileBody
	}
	r.serve = func(c *call) (any, error) {
		in := new(In)
		if err := c.decode(in, fields); err != nil {
			return nil, err
		}
		if err := c.checkOwnKey(); err != nil { // Only now, since the body may have taken long to arrive.
			return nil, err
		}
		if r.scope == governScope && r.writes() { // An event is logged once its file has been read.
			c.describeGovernance(in)
			if err := c.permitSending(); err != nil {
				return nil, err
			}
		}
		return serve(c, in)
	}
	return r
}
