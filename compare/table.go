package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strconv"
	"text/tabwriter"

	"go.etcd.io/etcd/api/v3/version"

	"tidewater.example/tidewater/internal/lab/bench/load"
)

// measurement is one run of one row on one system.
type measurement struct {
	*load.Result
	cpuPerMillion float64 // seconds, in all of the nodes
}

type cell struct{ row, system string }

type table map[cell][]*measurement

// fill takes the systems in turn, so that a machine whose speed drifts favours neither.
func (t table) fill(ctx context.Context, rows []row, systems []system, repeats int) error {
	for repeat := range repeats {
		for _, r := range rows {
			for _, s := range systems {
				m, err := s.measure(ctx, r, uint64(repeat+1))
				if errors.Is(err, errSkipped) {
					continue
				}
				if err = errors.Join(err, ctx.Err()); err != nil {
					return fmt.Errorf("%s, %s: %w", r.name, s.name(), err)
				}
				fmt.Fprintf(os.Stderr, "%-11s %-9s %7.0f/s  p50 %.2f  p99 %.2f  max %.0f ms  late %.2f ms  cpu %.0f s/M  unknown %d\n",
					r.name, s.name(), m.PerSecond, m.P50, m.P99, m.Max, m.LateP99, m.cpuPerMillion, m.Unknown)
				if m.Wrong > 0 {
					return fmt.Errorf("%s, %s: %d answers were wrong", r.name, s.name(), m.Wrong)
				}
				at := cell{r.name, s.name()}
				t[at] = append(t[at], m)
			}
		}
	}
	return nil
}

func (t table) print(out io.Writer, rows []row, s settings) {
	fmt.Fprintf(out, "%d nodes, %d cores, %d x %v, %d earlier bills, etcd %s. Median (range); ! marks unanswered writes.\n",
		s.nodes, runtime.NumCPU(), s.repeats, s.duration, s.bills, version.Version)
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "row\t\tTidewater\tetcd\ttimes better")
	for _, r := range rows {
		for _, f := range r.figures {
			ours, ourText := summarize(t[cell{r.name, "Tidewater"}], f)
			theirs, theirText := summarize(t[cell{r.name, "etcd"}], f)
			ratio := "-"
			if ours > 0 && theirs > 0 {
				if f.moreIsBetter {
					ours, theirs = theirs, ours
				}
				ratio = fmt.Sprintf("%.2f", theirs/ours)
			}
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", r.name, f.name, ourText, theirText, ratio)
		}
	}
	_ = w.Flush()
}

func summarize(runs []*measurement, f figure) (median float64, text string) {
	if len(runs) == 0 {
		return 0, "-"
	}
	values, mark := make([]float64, len(runs)), ""
	for i, m := range runs {
		if values[i] = f.of(m); m.Unknown > 0 || m.Overrun {
			mark = "!"
		}
	}
	slices.Sort(values)
	median = (values[(len(values)-1)/2] + values[len(values)/2]) / 2
	if len(values) == 1 {
		return median, short(median) + mark
	}
	return median, fmt.Sprintf("%s (%s-%s)%s", short(median), short(values[0]), short(values[len(values)-1]), mark)
}

func short(value float64) string {
	switch {
	case value >= 10_000:
		return fmt.Sprintf("%.0fk", value/1000)
	case value >= 100:
		return fmt.Sprintf("%.0f", value)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}
