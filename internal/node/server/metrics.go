package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewater.example/tidewater/internal/protocol"
)

// Metrics counts what clients ask and get.
type Metrics struct {
	connections prometheus.Gauge
	results     [protocol.Unknown + 1]prometheus.Counter
	failures    *prometheus.CounterVec
	reads       prometheus.Counter
	disputed    prometheus.Counter
	wait        prometheus.Histogram
}

// NewMetrics registers the server's metrics.
func NewMetrics(registry prometheus.Registerer) *Metrics {
	with := promauto.With(registry)
	m := &Metrics{
		connections: with.NewGauge(prometheus.GaugeOpts{Name: "tidewater_client_connections", Help: "Open client connections."}),
		failures:    with.NewCounterVec(prometheus.CounterOpts{Name: "tidewater_failed_calls_total", Help: "Calls that failed whole, by code."}, []string{"code"}),
		reads:       with.NewCounter(prometheus.CounterOpts{Name: "tidewater_reads_total", Help: "Calls for rows by key."}),
		disputed:    with.NewCounter(prometheus.CounterOpts{Name: "tidewater_disputed_refusals_total", Help: "Refusals by a leader for which this node found no ground in its own state."}),
		wait: with.NewHistogram(prometheus.HistogramOpts{
			Name: "tidewater_write_wait_seconds", Help: "From the arrival of a batch of requests at this node to their replies.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}),
	}
	results := with.NewCounterVec(prometheus.CounterOpts{Name: "tidewater_writes_total", Help: "Writes answered, by result."}, []string{"result"})
	for outcome, name := range map[protocol.Outcome]string{
		protocol.Saved: "saved", protocol.Duplicate: "duplicate", protocol.Refused: "refused", protocol.NotNow: "not-now", protocol.Unknown: "unknown",
	} {
		m.results[outcome] = results.WithLabelValues(name)
	}
	return m
}
