package gateway

import (
	"net/http"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const activitySeconds = 300

// Activity is what the console charts.
type Activity struct {
	Now     int64    `json:"now" doc:"The gateway's clock, in Unix seconds."`
	Seconds []Second `json:"seconds" doc:"Oldest first, for five minutes. A second with no write is left out."`
}

// Second sums up the writes that were answered in one second.
type Second struct {
	Unix   int64   `json:"unix"`
	Saved  int     `json:"saved"`
	Failed int     `json:"failed" doc:"Refused, not now or unknown."`
	P50    float64 `json:"p50_ms" doc:"Of those saved, from the request's arrival to its verified receipt."`
	P99    float64 `json:"p99_ms"`
}

// meter counts requests, for Prometheus and for the console.
type meter struct {
	handler  http.Handler
	requests *prometheus.CounterVec
	seconds  *prometheus.HistogramVec

	mu      sync.Mutex
	past    []Second
	current Second
	waits   *hdrhistogram.Histogram // of the current second, in microseconds
}

func newMeter(certificate *Certificate, others ...prometheus.Collector) *meter {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(others...)
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidewater_gateway_certificate_stuck", Help: "1 while the certificate's files cannot be loaded, so that an older pair stays in use.",
	}, certificate.stuck)
	return &meter{
		handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}),
		requests: promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
			Name: "tidewater_gateway_requests_total", Help: "Requests, by operation and result: ok, refused, not now or unknown.",
		}, []string{"operation", "result"}),
		seconds: promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
			Name: "tidewater_gateway_request_seconds", Help: "From a request's arrival to its answer.", Buckets: prometheus.ExponentialBuckets(0.0005, 2, 16),
		}, []string{"operation"}),
		waits: hdrhistogram.New(1, writeTimeout.Microseconds(), 2),
	}
}

// count records an answer. The route is nil for a request that did not get as far as one.
func (m *meter) count(r *route, result string, began time.Time) {
	if r == nil {
		m.requests.WithLabelValues("none", result).Inc()
		return
	}
	wait := time.Since(began)
	m.requests.WithLabelValues(r.name, result).Inc()
	m.seconds.WithLabelValues(r.name).Observe(wait.Seconds())
	if !r.writes() {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.turn(began.Add(wait)); result != "ok" {
		m.current.Failed++
		return
	}
	m.current.Saved++
	_ = m.waits.RecordValue(min(wait, writeTimeout).Microseconds()) // it is within the range
}

// turn ends the current second if now is past it.
func (m *meter) turn(now time.Time) {
	if behind := m.current.Unix - now.Unix(); behind == 0 || behind == 1 { // 1: the caller lost a race for the lock
		return
	}
	if s := m.current; s.Saved+s.Failed > 0 {
		s.P50, s.P99 = float64(m.waits.ValueAtPercentile(50))/1000, float64(m.waits.ValueAtPercentile(99))/1000
		m.past = append(m.past, s)
		m.waits.Reset()
	}
	for len(m.past) > 0 && (len(m.past) > activitySeconds || m.past[0].Unix < now.Unix()-activitySeconds) {
		m.past = m.past[1:]
	}
	m.current = Second{Unix: now.Unix()}
}

func (m *meter) activity(now time.Time) *Activity {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.turn(now)
	return &Activity{Now: now.Unix(), Seconds: append([]Second{}, m.past...)}
}
