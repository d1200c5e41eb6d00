package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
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
	before := usageOf(lane)
	o.err = command.Run()
	o.usage = usageOf(lane).since(before)
	output, err := os.ReadFile(path)
	o.output, o.err = string(output), errors.Join(o.err, err)
	fmt.Printf("\n== %s: %s\n%s", j.name, o.verdict(), output)
	return o
}
