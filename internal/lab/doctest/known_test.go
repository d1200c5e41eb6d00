package doctest

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestEachKnownIssueHasItsTestAndItsLine(t *testing.T) {
	listed := captures("(?m)^- .*\\(`([^`]+)`\\)\\.$", readFile(t, "docs/known-issues.md"))

	var tested []string
	for _, file := range filesUnder(t, ".", "_test.go") {
		tested = append(tested, captures(`(?:known\.Bug\(\w+,|\{issue:) "([^"]+)"`, readFile(t, file))...)
	}
	for _, script := range filesUnder(t, "internal/lab/known/testdata", "/run") {
		if !strings.Contains(script, "/fixed/") {
			tested = append(tested, path.Base(path.Dir(script)))
		}
	}

	for _, name := range listed {
		if !slices.Contains(tested, name) {
			t.Errorf("the known issue %s has no test: see internal/lab/known", name)
		}
	}
	for _, name := range tested {
		if !slices.Contains(listed, name) {
			t.Errorf("%s is expected to fail, but no line of docs/known-issues.md ends in (`%[1]s`).", name)
		}
	}
}

// captures gives the first group of each match of a pattern.
func captures(pattern, text string) []string {
	var groups []string
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	return groups
}
