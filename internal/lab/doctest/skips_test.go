package doctest

import (
	"regexp"
	"strings"
	"testing"
)

// maySkip has the files whose tests may be skipped under .ci/run, and why. Any other that lacks something calls effort.Lack.
var maySkip = map[string]string{
	"internal/lab/effort/effort.go":                     "it skips nothing in a full run on an equipped machine",
	"internal/lab/known/known_test.go":                  "only on other systems than Linux",
	"bulk/fuzz_test.go":                                 "an input that the fuzzer must not run",
	"internal/lab/compatibility/store_test.go":          "it stores a fixture, and checks nothing",
	"internal/lab/roofline/roofline_test.go":            "it measures the machine",
	"receipt/agreement_test.go":                         "web/verifier/check runs it",
	"internal/lab/faults/backlogs_test.go":              "it has a step of its own in .ci/run",
	"internal/lab/faults/late_test.go":                  "it has jobs of its own in .ci/run",
	"internal/lab/faults/links_test.go":                 "it is timed, so scripts/long-checks runs it",
	"internal/lab/floods/floods_test.go":                "it has a step of its own in .ci/run",
	"internal/lab/floods/overload_test.go":              "it is timed, so scripts/long-checks runs it",
	"internal/node/costs_test.go":                       "it is timed, so scripts/long-checks runs it",
	"document/document_test.go":                         "it reads published samples, which are not ours to commit",
	"internal/lab/scenario/trade_test.go":               "it reads published samples, which are not ours to commit",
	"internal/node/disk/direct_linux_test.go":           "it tests a feature of some file systems",
	"internal/node/datadir/settle_linux_test.go":        "it tests a feature of some file systems",
	"internal/node/store/aio_linux_test.go":             "it tests a feature of some file systems",
	"internal/node/state/rowcache/memory_linux_test.go": "it tests a feature of some kernels",
	"internal/transport/braid/strand_linux_test.go":     "it needs a feature of some kernels",
	"internal/node/hub/keyupdate_test.go":               "it tests a cipher that only some processors choose",
	"internal/node/runtime_test.go":                     "it does not apply where the filters lie on the heap",
	"internal/node/peer/datagrams_test.go":              "another program may have the UDP port",
}

func TestNoTestIsSkippedWithoutAReason(t *testing.T) {
	skip := regexp.MustCompile(`\bt\.Skip(f|Now)?\(`)
	for _, file := range filesUnder(t, ".", ".go") {
		if skips := skip.MatchString(readFile(t, file)); skips != (maySkip[file] != "") && !strings.HasPrefix(file, "compare/") {
			t.Errorf("%s can skip a test: %t; its reason in maySkip is %q", file, skips, maySkip[file])
		}
	}
}
