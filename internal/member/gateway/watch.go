package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
)

const (
	// scrapePatience is how long a scrape waits for the nodes. It is well within Prometheus's default of 10 s.
	scrapePatience = 4 * time.Second
	// scrapeReuse is how long their answers serve other scrapes, so that no reader of /metrics can load the nodes.
	scrapeReuse = time.Second
)

func gaugeDesc(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("tidewater_gateway_"+name, help, labels, nil)
}

var (
	marginDesc   = gaugeDesc("voters_may_fail", "How many more voters may fail while writes go on; -1 if this gateway finds no majority that can commit.")
	deadlineDesc = gaugeDesc("vote_deadline_seconds", "When an open proposal on which this member has yet to vote lapses, in Unix seconds.", "proposal")
	unreadDesc   = gaugeDesc("proposals_unread", "1 if the proposals could not be read, so that the deadlines are those of the last read.")
	expiryDesc   = gaugeDesc("certificate_expiry_seconds", "When the certificate that is served, or the first of its chain to do so, expires, in Unix seconds.")
	providerDesc = gaugeDesc("identity_provider_failing", "1 while the identity provider does not answer properly.")
)

// watch reports what an operator must act on, as it is at each scrape.
type watch struct {
	gateway *Gateway

	mu      sync.Mutex
	asked   time.Time
	margin  int
	awaited []*client.Proposal
	unread  bool
}

// Describe describes nothing ahead, since the proposals vary.
func (*watch) Describe(chan<- *prometheus.Desc) {}

func (w *watch) Collect(out chan<- prometheus.Metric) {
	gauge := func(desc *prometheus.Desc, value float64, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, labels...)
	}
	if certificate := w.gateway.Certificate; certificate != nil {
		gauge(expiryDesc, float64(certificate.expiry().Unix()))
	}
	if provider := w.gateway.Staff; provider != nil {
		gauge(providerDesc, oneIf(provider.Failing()))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.asked) > scrapeReuse {
		w.askNodes()
	}
	gauge(marginDesc, float64(w.margin))
	gauge(unreadDesc, oneIf(w.unread))
	for _, p := range w.awaited {
		gauge(deadlineDesc, float64(p.Deadline.UTC().Unix()), p.ID)
	}
}

// askNodes keeps the proposals that it knows if it cannot read them, so that an outage does not pass for a vote.
func (w *watch) askNodes() {
	ctx, cancel := context.WithTimeout(w.gateway.stopping, scrapePatience)
	defer cancel()
	own := w.gateway.Client
	var asking sync.WaitGroup
	asking.Go(func() {
		w.margin = -1
		if status, err := own.Status(ctx); err == nil {
			w.margin = status.Margin
		}
	})
	page, err := own.ProposalPage(client.Unshown(ctx), client.Read{}, client.ProposalQuery{State: governance.Open})
	if w.unread = err != nil; err == nil {
		w.awaited = slices.DeleteFunc(page.Proposals, func(p *client.Proposal) bool { return !slices.Contains(p.Undecided, own.Profile().Name) })
	}
	asking.Wait()
	w.asked = time.Now()
}

func oneIf(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}
