// Package httpbench measures what a gateway adds to the wait for a receipt. One member sends the same
// kind of writes on the same schedule, first through the SDK and then as one HTTP request each.
//
// A gateway serves one member, so this cannot use package workload, whose bills pass between many.
package httpbench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/internal/lab/bench/load"
	"tidewater.example/tidewater/trade"
)

// maxInFlight is how many writes, and so connections, may be open. More queue, which counts in their wait.
const maxInFlight = 2048

// Config describes a measurement.
type Config struct {
	load.Plan
	Profile string // a shipper's
	Address string // of that member's gateway
	Token   string
	Timeout time.Duration
}

// Report holds the gateway's figures, and beside them the SDK's.
type Report struct {
	*load.Result
	Direct     *load.Result `json:"direct"`
	AddedP99   float64      `json:"added_p99_ms"`
	GatewayCPU float64      `json:"gateway_cpu_s_per_million"`
	Complaint  string       `json:"complaint,omitempty"` // the first wrong or missing answer
}

// Run makes a measurement. Wrong answers are in the report, not an error.
func Run(ctx context.Context, config Config) (*Report, error) {
	c, err := client.Open(config.Profile, client.Options{Timeout: config.Timeout, Ephemeral: true, WithoutGovernanceKey: true})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	viaSDK := func(w *write) (uint64, error) { return direct(context.WithoutCancel(ctx), c, w) }
	gateway, err := connect(config, c.Genesis().ID())
	if err != nil {
		return nil, err
	}
	defer gateway.close()
	for _, send := range []sender{viaSDK, gateway.send} {
		if err := newTraffic(c.Profile().Name, 0).step(send); err != nil {
			return nil, fmt.Errorf("issuing a first bill: %w", err)
		}
	}
	var complaint atomic.Value
	run := func(send sender) *load.Result {
		t := newTraffic(c.Profile().Name, config.Seed)
		target, stop := load.Blocking(maxInFlight, func(ticket load.Ticket) {
			outcome := load.Saved
			if err := t.step(send); err != nil {
				complaint.CompareAndSwap(nil, err.Error())
				if outcome = load.Wrong; client.ResultOf(err) == client.NotNow || client.ResultOf(err) == client.Unknown {
					outcome = load.Unknown
				}
			}
			ticket.Done(outcome, 1)
		})
		defer stop()
		result := load.Run(ctx, config.Plan, target)
		result.Timeline = nil
		return result
	}
	report := &Report{Direct: run(viaSDK)}
	if err := gateway.warm(); err != nil {
		return nil, err
	}
	before := gateway.cpuSeconds()
	report.Result = run(gateway.send)
	report.GatewayCPU = (gateway.cpuSeconds() - before) * 1e6 / float64(max(report.AllSaved, 1))
	report.AddedP99 = report.P99 - report.Direct.P99
	report.Complaint, _ = complaint.Load().(string)
	return report, ctx.Err()
}

func direct(ctx context.Context, c *client.Client, w *write) (version uint64, err error) {
	a := client.Action{Event: trade.Event{Op: w.op, Document: w.id, Ref: w.ref, Version: w.version, Holder: w.holder}, HasVersion: w.op == trade.OpTransfer}
	switch w.op {
	case trade.OpIssueBill:
		if a.File, err = document.ParseJSON(w.content); err != nil {
			return 0, err
		}
		a.Document, a.Blank = a.File.Number, true
	case trade.OpPutRecord:
		a.Value = w.content
	}
	done, err := c.Do(ctx, a)
	if err != nil || w.ref != "" {
		return 0, err
	}
	return done.Event.Version + 1, nil
}
