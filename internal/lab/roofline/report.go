//go:build linux

package roofline

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"runtime"
	"strconv"
	"strings"
	"time"
)

// unit turns seconds, bytes and rates into what is shown.
type unit struct {
	name  string
	scale float64
}

var (
	plain              = unit{"", 1}
	times              = unit{"×", 1}
	cycles             = unit{"cycles", 1}
	nanoseconds        = unit{"ns", 1e9}
	microseconds       = unit{"µs", 1e6}
	milliseconds       = unit{"ms", 1e3}
	perSecond          = unit{"/s", 1}
	thousands          = unit{"k/s", 1e-3}
	gigahertz          = unit{"GHz", 1e-9}
	bitsEach           = unit{"bits", 8}
	bytesEach          = unit{"B", 1}
	megabytes          = unit{"MB", 1e-6}
	megabits           = unit{"Mbit/s", 8e-6}
	megabytesPerSecond = unit{"MB/s", 1e-6}
	gigabytesPerSecond = unit{"GB/s", 1e-9}
)

type label struct {
	Group string `json:"group"`
	Name  string `json:"name"`
	Unit  string `json:"unit"`
}

type figure struct {
	label
	Value float64 `json:"value"`
}

// figures gathers values under headings, to three significant digits.
type figures struct {
	group string
	list  []figure
}

func (l *figures) begin(group string) { l.group = group }

func (l *figures) add(name string, value float64, u unit) {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value*u.scale, 'g', 3, 64), 64)
	l.list = append(l.list, figure{label{l.group, name, u.name}, rounded})
}

// limit is one formula's result at both lists of prices.
type limit struct {
	label
	Bound     float64 `json:"bound"`
	BestKnown float64 `json:"best_known"`
}

// Report is what a machine can do, and the limits that follow from that.
type Report struct {
	Scenario   Scenario `json:"Scenario"`
	Cores      int      `json:"cores"`
	Seconds    float64  `json:"seconds"`
	Primitives []figure `json:"primitives"`
	Limits     []limit  `json:"limits"`
}

func newReport(s Scenario, m machine, took time.Duration) Report {
	r := Report{Scenario: s, Cores: runtime.NumCPU(), Seconds: math.Round(took.Seconds()), Primitives: m.primitives(s).list}
	bestKnown := model{s, bestKnownPrices(m)}.limits().list
	for i, bound := range (model{s, boundPrices(m)}).limits().list {
		r.Limits = append(r.Limits, limit{bound.label, bound.Value, bestKnown[i].Value})
	}
	return r
}

// WriteJSON writes the report as one JSON value.
func (r Report) WriteJSON(w io.Writer) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}

// WriteTable writes the report for people.
func (r Report) WriteTable(w io.Writer) error {
	var text strings.Builder
	group := ""
	row := func(l label, values ...float64) {
		if l.Group != group {
			group = l.Group
			fmt.Fprintf(&text, "\n%s\n", group)
		}
		line := fmt.Sprintf("  %-48s", l.Name)
		for _, value := range values {
			line += fmt.Sprintf("%11s", strconv.FormatFloat(value, 'f', -1, 64))
		}
		fmt.Fprintln(&text, strings.TrimRight(line+" "+l.Unit, " "))
	}
	fmt.Fprintf(&text, "PRIMITIVES, on %d cores in %v s\n", r.Cores, r.Seconds)
	for _, f := range r.Primitives {
		row(f.label, f.Value)
	}
	title := fmt.Sprintf("LIMITS, for %d voters at %v writes/s", r.Scenario.Voters, r.Scenario.Rate)
	fmt.Fprintf(&text, "\n%-50s%11s%11s\n", title, "bound", "best known")
	for _, l := range r.Limits {
		row(l.label, l.Bound, l.BestKnown)
	}
	_, err := io.WriteString(w, text.String())
	return err
}
