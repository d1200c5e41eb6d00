package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/tidewater/internal/node/peer"
)

// collectLinks reports each link that is up, under the name of the node at its other end.
func collectLinks(out chan<- prometheus.Metric, mesh *peer.Mesh) {
	for _, path := range mesh.Paths() {
		if mesh.Register.Retired(path.Node) {
			continue // nothing about it calls for an alert
		}
		report := func(name, help string, kind prometheus.ValueType, value float64) {
			out <- prometheus.MustNewConstMetric(prometheus.NewDesc("tidewater_link_"+name, help, nil, prometheus.Labels{"peer": path.Node}), kind, value)
		}
		report("round_trip_seconds", "The least of the recent round trips to the peer.", prometheus.GaugeValue, path.RoundTrip.Seconds())
		report("connections", "TCP connections to the peer.", prometheus.GaugeValue, float64(path.Connections))
		datagrams := 0.0
		if path.Datagrams {
			datagrams = 1
		}
		report("datagrams", "1 if the link sends UDP datagrams, as a long one does where they pass.", prometheus.GaugeValue, datagrams)
		report("full_seconds_total", "Time for which the link was too narrow for what this node had to send.", prometheus.CounterValue, path.Full.Seconds())
		report("limit_bytes_per_second", "The rate that a long link allows itself; 0 on a short one.", prometheus.GaugeValue, float64(path.Limit))
	}
}
