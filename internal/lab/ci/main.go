// Command ci runs the checks that must pass before a change lands, each on cores of its own. .ci/run installs the tools that they
// need, and calls it. With arguments it runs only the jobs whose names begin with one of them.
package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
)

func main() {
	stages, planErr := plan()
	cores, coresErr := allowedCores()
	if err := errors.Join(planErr, coresErr); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	var outcomes []outcome
	for _, jobs := range stages {
		outcomes = append(outcomes, schedule(chosen(jobs), cores, run)...)
	}
	if len(outcomes) == 0 {
		fmt.Fprintf(os.Stderr, "no job's name begins with any of %q\n", os.Args[1:])
		os.Exit(2)
	} else if !report(os.Stdout, outcomes) {
		os.Exit(1)
	}
}

func chosen(jobs []job) []job {
	prefixes := os.Args[1:]
	return slices.DeleteFunc(slices.Clone(jobs), func(j job) bool {
		return len(prefixes) > 0 && !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(j.name, prefix) })
	})
}
