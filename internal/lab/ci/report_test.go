package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestTheEndOfTheOutputSaysWhyEachJobFailed(t *testing.T) {
	nodeLog := "    localnettest.go:54: the log of n1 ends:\n" + strings.Repeat("        level=INFO msg=noise\n", 500)
	var outcomes []outcome
	var wanted []string
	for i := range 3 {
		for output, cause := range map[string]string{
			"--- FAIL: TestA (1s)\n" + strings.Repeat("    a_test.go:1: noise\n", 500) + nodeLog + "    a_test.go:2: last words #\nFAIL\n": "a_test.go:2: last words #",
			"    --- FAIL: TestB/rot (1s)\n  b_test.go:1: load\n  BROKEN  two-seconds, 1 times\n  a wait #\n" + nodeLog:                    "two-seconds, 1 times: a wait #",
			"--- FAIL: TestC (1s)\n  c_test.go:1: + noise\n  its cause #\n  c_test.go:1: that failed\n":                                    "its cause #",
			"fine (2 s) stays fixed: noise\nbad (3 s) FAILED with exit 2:\nno set-up #\n" + strings.Repeat("fine (1 s) noise\n", 500):      "exit 2:\nno set-up #",
			strings.Repeat("noise\n", 500) + "a.go:1:1: unused #\n":                                                                        "unused #",
		} {
			number := strings.NewReplacer("#", fmt.Sprint(i))
			outcomes = append(outcomes, outcome{output: number.Replace(output), err: errors.New("planted")}, outcome{output: "--- FAIL: excused"})
			wanted = append(wanted, number.Replace(cause))
		}
	}
	outcomes = append(outcomes, outcome{output: strings.Repeat("--- FAIL: TestMany (1s)\n    a_test.go:1: noise\n", 5000), err: errors.New("planted")})
	var said strings.Builder
	report(&said, outcomes)
	for _, cause := range append(wanted, "--- FAIL: TestA", "--- FAIL: TestB/rot", "--- FAIL: TestMany") {
		if !strings.Contains(said.String(), cause) {
			t.Errorf("the report lacks %q", cause)
		}
	}
	if said.Len() > 11_000 || strings.Contains(said.String(), "excused") || strings.Contains(said.String(), "level=INFO") {
		t.Errorf("the report says too much:\n%s", &said)
	}
}
