package node

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
)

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
	mux.Handle("GET /healthz", check(func() error { return nil }))
	mux.Handle("GET /readyz", check(n.ready))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 5 * time.Second}
	go func() { _ = server.Serve(listener) }() // it ends only by stop
	return func() { _ = server.Close() }, nil
}

func check(probe func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := probe(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}
}

// ready asks whether the node could answer a linearizable read now. If so it is confirmed, has a leader
// with a majority and is caught up, so a rolling restart may go on to the next node.
func (n *node) ready() error {
	switch s := n.current.Load(); {
	case s == nil:
		return errors.New("opening or mending its stores")
	case n.erased.Load():
		return errors.New("retired")
	case !s.pipeline.Standing().Confirmed:
		return errors.New("not yet confirmed since its start")
	case !s.pipeline.Barrier():
		return errors.New("no leader with a majority, or far behind it")
	}
	return nil
}
