// Package known holds the tests of open bugs, which are expected to fail. Each has a line in the README's known
// issues if it can lose data or give a wrong answer, and otherwise in docs/known-issues.md.
//
// A bug that Go can show quickly has a test that calls Bug, beside the code that has the bug. One that takes
// Python, root or minutes has a script in testdata/NAME/run, and scripts/known-issues runs those.
package known

import "testing"

// Bug runs a case that shows an open bug. The case returns what went wrong, and fails the test itself only if it
// cannot be set up. Once the bug is fixed the test fails, so that it is made a plain one.
func Bug(t testing.TB, name string, show func() error) {
	t.Helper()
	if err := show(); err != nil {
		t.Logf("known issue %s failed as expected: %v", name, err)
	} else {
		t.Errorf("known issue %s no longer shows: make this a plain test, and take its line out of docs/known-issues.md or the README", name)
	}
}
