package main

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// digestBytes is for all failed jobs together. With the table it fits the 12 KB that a reader may be left with.
	digestBytes = 8000
	lineBytes   = 280
)

func (o outcome) verdict() string {
	if o.err != nil {
		return "FAILED"
	}
	return "passed"
}

// report tells whether all jobs have passed.
func report(w io.Writer, outcomes []outcome) bool {
	failed := slices.DeleteFunc(slices.Clone(outcomes), func(o outcome) bool { return o.err == nil })
	for _, o := range failed {
		fmt.Fprintf(w, "\n== why %s failed\n%s", o.name, digest(o.output, digestBytes/len(failed)))
	}
	var busy time.Duration
	fmt.Fprintf(w, "\n%-30s %5s %5s %5s %5s %6s\n", "job", "cores", "began", "took", "CPU", "stolen")
	for _, o := range outcomes {
		fmt.Fprintf(w, "%-30s %5d %5d %5d %5d %5d%%  %s\n",
			o.name, len(o.lane), o.began/time.Second, o.took/time.Second, o.usage.busy/time.Second, o.usage.stolenPercent(), o.verdict())
		busy += o.usage.busy
	}
	fmt.Fprintf(w, "jobs: %d passed, %d failed, in %d s of CPU\n", len(outcomes)-len(failed), len(failed), busy/time.Second)
	return len(failed) == 0
}

var (
	// failure matches the line with which go test, scripts/known-issues or Node's runner begins a failure.
	failure = regexp.MustCompile(`^(--- FAIL: |panic: |fatal error: |WARNING: DATA RACE|\S+ \(\d+ s\) FAILED|not ok |✖ )`)
	// ending matches a line that is past a failure's messages.
	ending = regexp.MustCompile(`^(--- (PASS|SKIP)|=== |(ok|FAIL|PASS)(\t|  |$)|\S+ \(\d+ s\) )`)
	// message matches what a Go test has said, and where.
	message = regexp.MustCompile(`^(\w+\.go:\d+): `)
)

// digest shortens a failed job's output to the names of the failed tests, each with its first messages. The tests share the room.
func digest(output string, room int) string {
	var all []string
	var failures [][]string
	open := false
	for line := range strings.Lines(output) {
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		all = append(all, line)
		if failure.MatchString(line) {
			failures, open = append(failures, []string{line}), true
		} else if open = open && !ending.MatchString(line); open {
			failures[len(failures)-1] = append(failures[len(failures)-1], line)
		}
	}
	if len(failures) == 0 {
		return clip(all[max(0, len(all)-8):], room)
	}
	var b strings.Builder
	for i, lines := range failures {
		left := room - b.Len()
		b.WriteString(clip(append(lines[:1:1], telling(lines[1:])...), min(left, max(lineBytes, left/(len(failures)-i)))))
	}
	return b.String()
}

// telling picks the lines that say most: the promises that a fault run has broken, and the first message from each place in a test.
// A later one from the same place may end a transcript, so the last of those comes with the line before it. Nodes' logs are left out.
func telling(lines []string) []string {
	var broken, messages, last []string
	places := map[string]bool{}
	for i, line := range lines {
		if strings.HasPrefix(line, "BROKEN ") {
			broken = append(broken, strings.Join(lines[i:min(i+2, len(lines))], ": "))
		} else if place := message.FindString(line); places[place] {
			last = lines[i-1 : i+1]
		} else if place != "" && !strings.HasSuffix(line, " ends:") {
			places[place], messages = true, append(messages, line)
		}
	}
	if len(broken)+len(messages) == 0 {
		return lines[:min(len(lines), 8)]
	}
	return slices.Concat(broken, messages, last)
}

func clip(lines []string, room int) string {
	var b strings.Builder
	for _, line := range lines {
		if fits := min(len(line), lineBytes, room-b.Len()-1); fits > 0 {
			b.WriteString(strings.ToValidUTF8(line[:fits], "") + "\n")
		}
	}
	return b.String()
}
