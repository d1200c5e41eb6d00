package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// logs holds each job's output. A file, unlike a pipe, does not keep a job open for a process that it has left behind.
const logs = "bin/ci"

// run prints a job's output once the job has ended.
func run(j job, lane []int) (o outcome) {
	path := filepath.Join(logs, j.name+".log")
	if o.err = os.MkdirAll(logs, 0o755); o.err != nil {
		return o
	}
	log, err := os.Create(path)
	if err != nil {
		return outcome{err: err}
	}
	defer log.Close()
	cores := strings.ReplaceAll(strings.Trim(fmt.Sprint(lane), "[]"), " ", ",")
	command := exec.Command("taskset", "-c", cores, "bash", "-euo", "pipefail", "-c", j.command)
	command.Stdout, command.Stderr, command.Env = log, log, append(os.Environ(), "TIDEWATER_TEST_LANE="+cores)
	if o.err = command.Run(); command.ProcessState != nil {
		o.cpu = command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	}
	output, err := os.ReadFile(path)
	o.err = errors.Join(o.err, err)
	fmt.Printf("\n== %s: %s\n%s", j.name, o.verdict(), output)
	return o
}

func (o outcome) verdict() string {
	if o.err != nil {
		return "FAILED"
	}
	return "passed"
}

// report tells whether all jobs have passed.
func report(w io.Writer, outcomes []outcome) bool {
	failed := 0
	fmt.Fprintf(w, "\n%-44s %6s %6s %6s %6s\n", "job", "cores", "began", "took", "CPU")
	for _, o := range outcomes {
		fmt.Fprintf(w, "%-44s %6d %6d %6d %6d  %s\n", o.name, len(o.lane), o.began/time.Second, o.took/time.Second, o.cpu/time.Second, o.verdict())
		if o.err != nil {
			failed++
		}
	}
	fmt.Fprintf(w, "jobs: %d passed, %d failed\n", len(outcomes)-failed, failed)
	return failed == 0
}

// allowedCores returns the cores on which this process may run.
func allowedCores() (cores []int, err error) {
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		return nil, err
	}
	_, list, _ := strings.Cut(string(status), "Cpus_allowed_list:")
	list, _, _ = strings.Cut(list, "\n")
	for _, span := range regexp.MustCompile(`(\d+)(?:-(\d+))?`).FindAllStringSubmatch(list, -1) {
		first, _ := strconv.Atoi(span[1])
		last, _ := strconv.Atoi(span[2]) // 0 if it is absent
		for core := first; core <= max(first, last); core++ {
			cores = append(cores, core)
		}
	}
	return cores, nil
}
