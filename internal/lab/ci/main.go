// Command ci runs the checks that must pass before a change lands, each on cores of its own. .ci/run installs the tools that they
// need, and calls it. With arguments it runs only the jobs whose names begin with one of them.
package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

func main() {
	jobs, err := plan()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	if prefixes := os.Args[1:]; len(prefixes) > 0 {
		jobs = slices.DeleteFunc(jobs, func(j job) bool {
			return !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(j.name, prefix) })
		})
	}
	cores, err := allowedCores()
	if err != nil || len(jobs) == 0 {
		fmt.Fprintf(os.Stderr, "nothing can run: %d jobs are chosen (error: %v)\n", len(jobs), err)
		os.Exit(2)
	}
	if !report(os.Stdout, schedule(jobs, cores, run)) {
		os.Exit(1)
	}
}
