// Package gateway puts one member's SDK client behind JSON over HTTP, for systems that are not in Go.
//
// It remembers nothing that an answer depends on, so a member can run several and use any of them for
// any request. For that, a request must spell out the whole write: the gateway never picks a version or
// draws a reference, because a caller whose gateway died could not learn what had been picked.
//
// Every endpoint is a route, from whose Go types come both its parsing and its part of the OpenAPI
// document. docs/gateway.md is the manual.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/daemon"
	"tidewater.example/tidewater/internal/member/staff"
)

// Limits. Past one of the counts the answer is "not now", and past a size it is "refused".
const (
	maxCalls      = 16384     // in flight
	maxPages      = 64        // of those, the ones that gather many rows or receipts
	maxFeeds      = 256       // and the ones that wait for the ledger to grow
	maxReceipts   = 1024      // and the ones that fetch a receipt, for which a node reads its disk
	maxProbes     = 64        // readiness checks in flight, which anyone may ask for
	maxBody       = 128 << 10 // bytes of a request, enough for a record in base64
	maxFileBody   = 86 << 20  // of one that holds a document, enough for document.MaxSize in base64
	maxBodies     = 128 << 20 // of all requests in flight that are no larger than maxBody
	maxFileBodies = 192 << 20 // of all requests in flight that are larger than maxBody
	maxHeader     = 16 << 10

	maxGathering = 8         // histories of records and lists of proposals that are being fetched; more wait their turn
	maxPageBytes = 512 << 10 // of the payloads in a page of a history, or the proposals in a page

	headerTimeout = 5 * time.Second
	readTimeout   = time.Minute
	writeTimeout  = 2 * time.Minute
	idleTimeout   = 2 * time.Minute
	// stopTimeout is the longest that a request can take, so a stop cuts off none that could still be answered.
	stopTimeout = headerTimeout + writeTimeout
)

// Config is what a gateway needs.
type Config struct {
	Client *client.Client
	Tokens Tokens
	// Named may be nil. Once it has had a token, every request for a write is recorded in the file WriteLog.
	Named    *NamedTokens
	WriteLog string
	// Staff, if it is not nil, is the identity provider whose tokens are taken too. Every request for a write is then recorded.
	Staff *staff.Provider
	// SignerOptions are for the clients of the named tokens that have profiles of their own.
	SignerOptions client.Options
	// Certificate, if it serves HTTPS, is watched for a renewal that fails.
	Certificate *Certificate
	// Hosts are the names by which callers may reach it, besides localhost and IP addresses.
	Hosts []string
	// Patience is how long a large page waits for its turn to be gathered.
	Patience time.Duration
	Log      *slog.Logger
}

// Gateway is an http.Handler for the API and the console.
type Gateway struct {
	Config
	routes  map[string]*route
	pages   map[string]http.Handler // what needs no token, since it shows nothing of the ledger
	meter   *meter
	encoder encoder
	signers signers

	signInRoutes map[string]*route
	signIns      *semaphore.Weighted

	tokenWatch     *tokenWatch
	logFile        *logFile
	loggedRequests atomic.Uint64

	calls, bodies, fileBodies, gathering, probes *semaphore.Weighted
	lanes                                        map[lane]*semaphore.Weighted

	stopping context.Context // ends the feeds, which would otherwise hold up a stop for ever
	stop     context.CancelFunc
}

func allRoutes() []*route {
	routes := slices.Concat(eventRoutes(), billRoutes(), creditRoutes(), recordRoutes(), instructionRoutes(), evidenceRoutes(), sealingRoutes(), readRoutes(), searchRoutes(), feedRoutes(), governanceRoutes(), statusRoutes())
	for _, r := range routes {
		if r.preview != nil {
			routes = append(routes, r.preview)
		}
	}
	return routes
}

// New returns a gateway. The caller closes the client once Serve has returned.
func New(config Config) *Gateway {
	g := &Gateway{
		Config: config, routes: map[string]*route{}, tokenWatch: watchTokens(config.Named), logFile: newLogFile(config.WriteLog),
		calls: semaphore.NewWeighted(maxCalls), fileBodies: semaphore.NewWeighted(maxFileBodies), probes: semaphore.NewWeighted(maxProbes),
		bodies: semaphore.NewWeighted(maxBodies), gathering: semaphore.NewWeighted(maxGathering),
		lanes: map[lane]*semaphore.Weighted{
			pageLane: semaphore.NewWeighted(maxPages), feedLane: semaphore.NewWeighted(maxFeeds), receiptLane: semaphore.NewWeighted(maxReceipts),
		},
	}
	g.meter = newMeter(config.Certificate, &watch{gateway: g})
	g.signInRoutes, g.signIns = signInRoutes(), semaphore.NewWeighted(maxSignIns)
	g.signers.bySecret = map[string]*signer{}
	g.stopping, g.stop = context.WithCancel(context.Background())
	for _, r := range allRoutes() {
		g.routes[r.path] = r
	}
	g.pages = g.openPages()
	return g
}

// Serve answers on a listener until ctx ends. Then it takes no new request, and answers those in flight.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		Handler: g, MaxHeaderBytes: maxHeader, ErrorLog: log.New(&serverLog{log: g.Log}, "", 0),
		ReadHeaderTimeout: headerTimeout, ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
	}
	ctx, cancel := context.WithCancel(ctx)
	var stopped sync.WaitGroup
	var cutShort error
	if g.Staff != nil {
		stopped.Go(func() { g.Staff.Follow(ctx) })
	}
	stopped.Go(func() {
		<-ctx.Done()
		g.stop()
		patience, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
		defer cancel()
		if server.Shutdown(patience) != nil {
			cutShort = errors.Join(fmt.Errorf("some requests were still unanswered after %v", stopTimeout), server.Close())
		}
	})
	err := daemon.Serve(server, listener, maxConnections())
	cancel()
	if stopped.Wait(); cutShort != nil {
		g.Log.Warn("stopped abruptly", "cause", cutShort)
	}
	if unclosed := errors.Join(g.signers.close(), g.logFile.close()); unclosed != nil {
		g.Log.Warn("not all was stored at the stop", "cause", unclosed)
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// ServeHTTP takes a request through the guards, the limits and its route.
func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	setDefences(w.Header())
	c := &call{Gateway: g, Client: g.Client, w: w, r: r, ctx: r.Context(), began: time.Now()}
	if err := g.checkHost(r); err != nil && !isProbe(r) {
		c.finish(nil, err)
	} else if page := g.pages[r.URL.Path]; page != nil && (r.Method == http.MethodGet || r.Method == http.MethodHead) {
		page.ServeHTTP(w, r)
	} else {
		defer c.release()
		c.finish(c.run())
	}
}
