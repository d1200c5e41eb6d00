package main

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
)

const (
	test = "go test -count 1 -timeout 40m -vet off " // the job lint vets
	// Through GOFLAGS the detector also reaches the nodes that the tests build and start. It leaves out the arithmetic inside Go's
	// own key exchange and signatures, which it would slow tenfold.
	race = `export GOFLAGS="$(go env GOFLAGS) -race -gcflags=crypto/internal/fips140/edwards25519/...=-race=false ` +
		`-gcflags=crypto/internal/fips140/mlkem=-race=false -gcflags=crypto/ecdh=-race=false"; `

	faults     = test + "./internal/lab/faults "
	manyVoters = "VotersAndFiftyMembers"
	outage     = "TestGateway/stop_and_outage"
	notTimed   = "-skip '" + manyVoters + "|" + outage + "'"
)

var (
	// ownJobs matches the packages that plan names one by one.
	ownJobs = regexp.MustCompile(`/(lab/faults|lab/sim|node/peer)$`)
	// drills matches the packages that the race detector watches in a job of their own.
	drills = regexp.MustCompile(`/lab/faults/(disaster|rivals)$`)
	// slowest matches the packages of real nodes that take longest, and so must begin first.
	slowest = regexp.MustCompile(`tidewater/(client|internal/(node|node/join|lab/(scenario|doctest|compatibility)))$`)
	// unraced matches the packages that the race detector skips. They have no goroutines of their own, or only drive programs
	// whose packages it watches.
	unraced = regexp.MustCompile(`tidewater/(bulk|cmd/.*|document|dossier|entry|governance.*|merkle|receipt|rules|sealing|trade|web/.*|` +
		`internal/(canonical|member/(founding|recovery.*)|lab/(compatibility|doctest|floods|known|lines|localnet.*|roofline|scenario|workload)))$`)
)

// plan lists the stages. Each begins once the last has ended, and has its longest jobs first.
func plan() ([][]job, error) {
	untimed, err := untimedJobs()
	return [][]job{sharedBuilds, racedFaults, timedJobs(), untimed}, err
}

// sharedBuilds would otherwise be made by several jobs at once, and beside timed tests.
var sharedBuilds = []job{
	{"builds", 32, "go build ./...; CGO_ENABLED=0 go build -trimpath ./cmd/tidewater ./cmd/tidewater-faults; " + race + "go build ./...; sync"},
}

// racedFaults have the least slack: the detector slows a node severalfold, and the suite still holds it to 2 s.
var racedFaults = []job{
	{"race-faults-1", 16, race + faults + "-run 'TestShortForm/^[a-m]'"},
	{"race-faults-2", 16, race + faults + "-skip 'TestShortForm/^[a-m]'"},
}

// timedJobs are held to a time, or must keep up with a fixed load. Each gets about three times the cores that it keeps busy.
// No build or bulk test runs beside them, since those stall the disk, the memory and the host, whichever cores they have.
func timedJobs() []job {
	late := func(issue string, cores int) job {
		return job{"late-" + issue, cores, faults + "-run 'TestLateWrites/^" + issue + "$' -faults.late"}
	}
	return []job{
		{"faults-1", 4, faults + "-run 'TestShortForm/^[a-m]'"},
		{"faults-2", 4, faults + "-skip 'TestShortForm/^[a-m]'"},
		{"backlogs", 12, faults + "-run TestBacklogsAndDetours -faults.crowded"},
		late("slow-links", 12),
		late("refusals-after-failover", 12),
		late("peak-backlog", 12),
		late("full-link", 8),
		// A link whose ends are starved of the processor is rightly dropped, and these tests demand that it stays.
		{"many-voters", 8, test + "./internal/node -run TwentyFive" + manyVoters},
		{"race-many-voters", 8, race + test + "./internal/node -run Thirteen" + manyVoters},
		{"gateway-outage", 8, race + test + "./internal/member/gateway -run " + outage},
		{"links", 8, test + "./internal/node/peer"},
		{"race-links", 8, race + test + "./internal/node/peer"},
		late("slow-after-a-liar", 8),
		late("slow-after-policer", 8),
		late("narrow-without-datagrams", 8),
		late("too-narrow-stall", 8),
		{"near-node", 8, "scripts/known-issues slow-near-node-after-outage"},
	}
}

// untimedJobs wait on state, and may fill the machine.
func untimedJobs() ([]job, error) {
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
		if enlist(plain, path); !unraced.MatchString(path) && !drills.MatchString(path) {
			enlist(raced, path)
		}
	}
	return []job{
		{"race-nodes", 12, race + test + "-p 5 " + notTimed + racedNodes},
		{"nodes", 8, test + "-p 5 " + notTimed + nodes},
		{"race-drills", 6, race + test + "./internal/lab/faults/disaster ./internal/lab/faults/rivals"},
		{"console", 3, "web/console/check; scripts/known-issues con5-slow-reload-leaves-token-on-disk"},
		{"scripts", 8, "scripts/known-issues"},
		{"simulator", 3, test + "./internal/lab/sim"},
		{"planted", 4, "GOGC=400 " + test + "./internal/lab/sim -run Planted -planted.quick"},
		{"readme", 4, "env -u TIDEWATER_TEST_ALL -u TIDEWATER_TEST_EQUIPPED -u TIDEWATER_TEST_S3 go test ./..."},
		// The detector maps new shadow memory for each allocation of 64 KiB or more, and the store's tests make gigabytes of those.
		// The page faults would take minutes. A node must not have this setting, since it makes untouched memory resident.
		{"race-units", 4, race + "GORACE=clear_shadow_mmap_threshold=1073741824 " + test + racedUnits},
		{"lint", 4, ".ci/lint"},
		{"units", 4, test + units},
		{"floods", 8, test + "./internal/lab/floods -run TestFloods -floods 300ms -floods.untimed"},
		{"verifier", 3, "web/verifier/check"},
		{"release", 3, "scripts/check-release"},
	}, nil
}

func enlist(packages *string, path string) {
	if slowest.MatchString(path) {
		*packages = " " + path + *packages
	} else {
		*packages += " " + path
	}
}
