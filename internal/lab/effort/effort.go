// Package effort decides how much a run of the tests does.
//
//	go test -short ./...                  no test starts a node
//	go test ./...                         adds the chief stories on real nodes
//	TIDEWATER_TEST_ALL=1 go test ./...    every test and every seed, as .ci/run has it
//
// Tests that are chosen with -run also run in full.
package effort

import (
	"flag"
	"os"
	"testing"
)

const (
	variable         = "TIDEWATER_TEST_ALL"
	equippedVariable = "TIDEWATER_TEST_EQUIPPED"
)

// Full tells whether the run leaves nothing out.
func Full() bool { return os.Getenv(variable) != "" || given("test.run") && !testing.Short() }

func given(name string) (found bool) {
	flag.Visit(func(f *flag.Flag) { found = found || f.Name == name })
	return found
}

// Long skips a test unless the run is a full one.
func Long(t testing.TB) {
	if t.Helper(); !Full() {
		t.Skip("this test is long: choose it with -run, or set " + variable)
	}
}

// Medium skips a test under -short.
func Medium(t testing.TB) {
	if t.Helper(); testing.Short() && !Full() {
		t.Skip("this test is too long for -short")
	}
}

// Lack skips a test for want of something. It fails the test on a machine that is said to have everything, as that of .ci/run is.
func Lack(t testing.TB, what string) {
	if t.Helper(); os.Getenv(equippedVariable) != "" {
		t.Fatalf("%s is set, but this test lacks %s", equippedVariable, what)
	}
	t.Skip("this test needs " + what)
}

// Seeds returns how many of a test's seeds to play. A flag named -seeds is taken at its word.
func Seeds[N int | uint64](all N) N {
	if Full() || given("seeds") {
		return all
	}
	return max(1, all/10)
}
