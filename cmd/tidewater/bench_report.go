package main

import (
	"fmt"
	"io"

	"tidewater.example/tidewater/internal/lab/bench"
	"tidewater.example/tidewater/internal/lab/bench/load"
)

func writeResults(w io.Writer, done string, names []string, results ...*load.Result) {
	fmt.Fprintf(w, "\tper second\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\t%s\trefused\tunknown\twrong\n", done)
	for i, r := range results {
		if r != nil {
			fmt.Fprintf(w, "%s\t%.0f\t%.2f\t%.2f\t%.2f\t%.2f\t%d\t%d\t%d\t%d\n",
				names[i], r.PerSecond, r.P50, r.P99, r.P999, r.Max, r.Saved, r.Refused, r.Unknown, r.Wrong)
		}
	}
}

func describeBench(w io.Writer, report *bench.Report, reads bool) {
	item, done := "write", "saved"
	if reads {
		item, done = "read", "answered"
	}
	fmt.Fprintf(w, "Offered %.0f %ss/s for %g s after a warm-up of %g s; batch %d%s, %d connections, %d live bills, seed %d.\n\n",
		report.Offered, item, report.Seconds, report.Warmup, report.Batch, onlyIf(report.Shared, " with shared signatures"),
		report.Connections, report.LiveBills, report.Seed)
	writeResults(w, done, []string{onlyIf(report.Calls != "", report.Calls+" ") + item + "s", "flood", "departures"}, report.Result, report.Flood, report.Departures)
	fmt.Fprintf(w, "\nThe waits include the generator's own lateness, p99 %.2f ms.", report.LateP99)
	if report.Refused > 0 {
		fmt.Fprint(w, " The refused writes lost planned races.")
	}
	fmt.Fprintf(w, "\nCPU seconds per million %ss: %.0f in %d nodes, %.0f here. Largest node: %d MiB.\n",
		item, report.NodeCPU, report.Nodes, report.ClientCPU, report.MostMemoryMiB)
	fmt.Fprintf(w, "Bytes per %s: %.0f with clients, %.0f among nodes", item, report.ClientBytes, report.PeerBytes)
	if report.EntryBytes > 0 {
		fmt.Fprintf(w, ", %.0f of ledger", report.EntryBytes)
	}
	if report.DiskBytes > 0 {
		fmt.Fprintf(w, "; one node's folder holds %.0f per entry", report.DiskBytes)
	}
	fmt.Fprintln(w, ".")
	if len(report.Timeline) > 0 {
		fmt.Fprintf(w, "\nsecond\t%s\tunknown\tp50 ms\tp99 ms\tmax ms\n", done)
	}
	for i, s := range report.Timeline {
		fmt.Fprintf(w, "%d\t%d\t%d\t%.2f\t%.2f\t%.2f\n", i, s.Saved, s.Unknown, s.P50, s.P99, s.Max)
	}
	for _, complaint := range report.Complaints {
		fmt.Fprintln(w, complaint)
	}
}
