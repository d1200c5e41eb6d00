package main

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
)

const (
	test = "go test -count 1 -timeout 40m "
	// Through GOFLAGS the detector also reaches the nodes that the tests build and start.
	race = `export GOFLAGS="$(go env GOFLAGS) -race"; `

	manyVoters = "TestTwentyFiveVotersAndFiftyMembers"
)

var (
	// ownJobs matches the packages that plan names one by one.
	ownJobs = regexp.MustCompile(`/(lab/faults|lab/sim|node/peer)$`)
	// drills matches the packages that the race detector watches in a job of their own.
	drills = regexp.MustCompile(`/lab/faults/(disaster|rivals)$`)
	// unraced matches the packages that the race detector skips. They have no goroutines of their own, or only drive programs
	// whose packages it watches.
	unraced = regexp.MustCompile(`tidewater/(bulk|cmd/.*|document|dossier|entry|governance.*|merkle|receipt|rules|sealing|trade|web/.*|` +
		`internal/(canonical|member/(founding|recovery.*)|lab/(compatibility|doctest|floods|known|lines|localnet.*|roofline|scenario|workload)))$`)
)

// quietJobs are held to a time with little slack. They run before all others, since builds and bulk tests stall the disk and
// the memory of the whole machine, whichever cores they have.
var quietJobs = []job{
	// The detector slows a node tenfold, and the suite still holds it to 2 s. One scenario keeps 2 to 6 cores busy.
	{"race-faults-1", 16, race + test + "./internal/lab/faults -run 'TestShortForm/^[a-m]'"},
	{"race-faults-2", 16, race + test + "./internal/lab/faults -skip 'TestShortForm/^[a-m]'"},
	// Under the detector, the handshakes of 300 links keep that many cores busy.
	{"race-many-voters", 16, race + test + "./internal/node -run " + manyVoters},
	// A link whose ends are starved of the processor is rightly dropped, and these tests demand that it stays.
	{"links", 8, test + "./internal/node/peer"},
	{"race-links", 8, race + test + "./internal/node/peer"},
	{"near-node", 8, "scripts/known-issues slow-near-node-after-outage"},
}

// plan lists the other jobs, the longest first.
func plan() ([]job, error) {
	listed, err := exec.Command("go", "list", "-f", "{{.ImportPath}} {{.TestImports}} {{.XTestImports}}", "./...").Output()
	if err != nil {
		return nil, fmt.Errorf("listing the packages: %w", err)
	}
	var nodes, units, racedNodes, racedUnits string
	for line := range strings.Lines(string(listed)) {
		path, imports, _ := strings.Cut(line, " ")
		if ownJobs.MatchString(path) {
			continue
		}
		plain, raced := &units, &racedUnits
		if strings.Contains(imports, "/lab/localnet") {
			plain, raced = &nodes, &racedNodes
		}
		if *plain += " " + path; !unraced.MatchString(path) && !drills.MatchString(path) {
			*raced += " " + path
		}
	}
	jobs := []job{
		{"simulator", 4, test + "./internal/lab/sim"},
		{"planted", 4, test + "./internal/lab/sim -run Planted -planted.quick"},
		{"nodes", 12, test + "-p 32" + nodes},
		{"race-nodes", 12, race + test + "-p 32 -skip " + manyVoters + racedNodes},
		{"scripts", 8, "scripts/known-issues"},
		{"readme", 4, "env -u TIDEWATER_TEST_ALL -u TIDEWATER_TEST_EQUIPPED -u TIDEWATER_TEST_S3 go test ./..."},
		{"race-drills", 8, race + test + "-p 1 ./internal/lab/faults/disaster ./internal/lab/faults/rivals"},
		{"console", 3, "web/console/check; scripts/known-issues con5-slow-reload-leaves-token-on-disk"},
		{"faults-1", 3, test + "./internal/lab/faults -run 'TestShortForm/^[a-m]'"},
		{"faults-2", 3, test + "./internal/lab/faults -skip 'TestShortForm/^[a-m]'"},
		// The detector maps new shadow memory for each allocation of 64 KiB or more, and the store's tests make gigabytes of those.
		// The page faults would take minutes. A node must not have this setting, since it makes untouched memory resident.
		{"race-units", 6, race + "GORACE=clear_shadow_mmap_threshold=1073741824 " + test + racedUnits},
		{"units", 6, test + units},
		{"lint", 4, ".ci/lint"},
		{"backlogs", 6, test + "./internal/lab/faults -run TestBacklogsAndDetours -faults.crowded"},
		{"floods", 8, test + "./internal/lab/floods -run TestFloods -floods 300ms -floods.untimed"},
		{"verifier", 3, "web/verifier/check"},
		{"release", 3, "scripts/check-release"},
	}
	for _, issue := range []string{
		"slow-links", "full-link", "refusals-after-failover", "peak-backlog", "slow-after-a-liar", "narrow-without-datagrams", "too-narrow-stall", "slow-after-policer",
	} {
		jobs = append(jobs, job{"late-" + issue, 8, test + "-v ./internal/lab/faults -run 'TestLateWrites/^" + issue + "$' -faults.late"})
	}
	return jobs, nil
}
