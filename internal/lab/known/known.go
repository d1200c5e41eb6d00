// Package known holds the tests of open bugs, which are expected to fail. Each has a line in docs/known-issues.md.
//
// A bug that Go can show quickly has a test that calls Bug, beside the code that has the bug. One that takes
// Python, root or minutes has a script in testdata/NAME/run, which moves to testdata/fixed/NAME/run with its fix.
// scripts/known-issues runs those.
package known

import (
	"errors"
	"fmt"
	"testing"
	"time"
)

type symptom struct{ error }

// Symptom returns the one kind of error that Bug excuses.
func Symptom(format string, args ...any) error { return symptom{fmt.Errorf(format, args...)} }

// Excess judges a figure that the bug drives past its limit. It returns nil up to the limit, and a Symptom up to the
// worst that the bug is known to cause. Anything worse is another bug.
func Excess[T int | int64 | uint64 | float64 | time.Duration](what string, got, limit, worst T) error {
	switch {
	case got <= limit:
		return nil
	case got <= worst:
		return Symptom("%s is %v, and should be at most %v", what, got, limit)
	}
	return fmt.Errorf("%s is %v, and the bug explains at most %v", what, got, worst)
}

// Bug runs a case that shows an open bug, and so returns a Symptom. Any other error fails the test.
// A case that returns nil fails nothing, since many bugs show only now and then.
func Bug(t testing.TB, name string, show func() error) {
	t.Helper()
	switch err := show(); {
	case err == nil:
		t.Logf("known issue %s did not show: if it is fixed, make this a plain test, and take its line out of docs/known-issues.md", name)
	case IsSymptom(err):
		t.Logf("known issue %s failed as expected: %v", name, err)
	default:
		t.Errorf("this is not the known issue %s: %v", name, err)
	}
}

// IsSymptom tells whether Bug would excuse an error. It does not look into joined errors, where a symptom could hide another.
func IsSymptom(err error) bool {
	_, is := err.(symptom) //nolint:errorlint // see above
	return is || err != nil && IsSymptom(errors.Unwrap(err))
}
