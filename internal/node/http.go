package node

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tidewater.example/tidewater/internal/daemon"
)

// maxHTTPConnections is plenty for scrapers and probes.
const maxHTTPConnections = 32

// serveHTTP serves metrics, health checks and profiles, if the settings give an address for them.
// None of it shows an entry or a row.
func (n *node) serveHTTP() (stop func(), err error) {
	if n.home.Settings.Metrics == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", n.home.Settings.Metrics)
	if err != nil {
		return nil, fmt.Errorf("serving metrics: %w", err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.metrics.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", n.serveReadiness)
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	server := &http.Server{
		Handler: mux, ReadHeaderTimeout: 5 * time.Second, ReadTimeout: time.Minute, WriteTimeout: time.Minute,
		ErrorLog: slog.NewLogLogger(n.Log.Handler(), slog.LevelWarn),
	}
	go func() { _ = daemon.Serve(server, listener, maxHTTPConnections) }() // it ends only by stop
	return func() { _ = server.Close() }, nil
}

// serveReadiness answers 200 if the node commits, so that a rolling restart may go on to the next node.
// It lists every cause, warnings too.
func (n *node) serveReadiness(w http.ResponseWriter, _ *http.Request) {
	n.tryRead() // the last one may be two seconds old
	causes := n.causes()
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if causes.Ready() {
		fmt.Fprintln(w, "ok")
	} else {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	for _, cause := range causes {
		fmt.Fprintf(w, "%s: %s\n", cause.Code, cause.Detail)
	}
}
