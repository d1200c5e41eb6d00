package faults

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/check"
	"tidewater.example/tidewater/internal/lab/faults/load"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/lab/regions"
)

var lateWrites = flag.Bool("faults.late", false, "play the known issues of late writes; each needs the cores that its row names, and no race detector")

// lateCase is a run that is known to make writes late. Any other broken promise is another bug, and so is a longer wait.
type lateCase struct {
	issue  string
	config Config
	worst  time.Duration // the longest wait that the issue explains
	narrow bool          // the pipes must have been far too narrow
}

func lateCases() []lateCase {
	strands := threeRegions()
	strands.NoDatagrams = true
	const second = time.Second
	narrow := func(m *regions.Map) Config {
		return Config{Config: load.Config{Seed: 400003, Rate: 1000}, Scenario: "narrow", Voters: 5, Duration: 25 * second, Map: m}
	}
	return []lateCase{
		// On 8 cores.
		{issue: "full-link", worst: 30 * second, config: Config{Config: load.Config{Seed: 420015, Rate: 2000}, Scenario: "narrow", Voters: 7, Map: threeRegions()}},
		{issue: "too-narrow-stall", worst: 10 * second, narrow: true, config: narrow(threeRegions())},
		{issue: "narrow-without-datagrams", worst: 20 * second, narrow: true, config: narrow(strands)},
		{issue: "peak-backlog", worst: 60 * second, config: Config{
			Config: load.Config{Seed: 1, Rate: 25_000, Batch: 200}, Scenario: "outage", Outage: 10 * second, Voters: 6, Duration: second, Map: threeRegions(),
		}},
		{issue: "refusals-after-failover", worst: 40 * second, config: Config{
			Config: load.Config{Seed: 2, Rate: 25_000, Batch: 1000}, Scenario: "bare-majority", Voters: 12, Duration: 16 * second, Map: threeRegions(),
		}},
		{issue: "slow-after-policer", worst: 10 * second, config: Config{
			Config: load.Config{Seed: 1, Rate: 2000}, Scenario: "policed", Voters: 7, Duration: 20 * second, Map: threeRegions(),
		}},
		{issue: "slow-links", worst: 20 * second, config: Config{
			Config: load.Config{Seed: 430028, Rate: 3000, Regions: 80 * time.Millisecond}, Scenario: "mixed", Voters: 5, Duration: 150 * second,
		}},
		{issue: "late-under-creep", worst: 10 * second, config: Config{
			Config: load.Config{Seed: 1, Rate: 300, Regions: 80 * time.Millisecond}, Scenario: "creep", Voters: 6,
		}},
		// On 12 cores.
		{issue: "backlog-beside-wiped-nodes", worst: 10 * second, config: Config{
			Config: load.Config{Seed: 9, Rate: 1000, Batch: 8}, Scenario: "mixed", Voters: 12, Duration: 90 * second, Map: threeRegions(),
		}},
		{issue: "narrow-pipes-stall-twelve", worst: 20 * second, narrow: true, config: Config{
			Config: load.Config{Seed: 9, Rate: 1000, Batch: 8}, Scenario: "narrow", Voters: 12, Map: threeRegions(),
		}},
		// On one core.
		{issue: "detours-on-one-core", worst: 20 * second, config: Config{
			Config: load.Config{Seed: 1, Rate: 40}, Scenario: "detours", Voters: 7, Duration: time.Millisecond,
		}},
	}
}

func TestLateWrites(t *testing.T) {
	if !*lateWrites {
		t.Skip("it needs -faults.late")
	}
	for _, c := range lateCases() {
		t.Run(c.issue, c.play)
	}
}

// These were known issues, and must now keep every promise.
func TestLateWritesStayFixed(t *testing.T) {
	if !*lateWrites {
		t.Skip("it needs -faults.late")
	}
	lossy := threeRegions()
	lossy.LossPercent = 0.1
	for name, config := range map[string]Config{
		"slow-after-a-liar": {Config: load.Config{Seed: 77, Rate: 500, Batch: 4}, Scenario: "dishonest", Voters: 4, Duration: 45 * time.Second, Map: lossy},
	} {
		t.Run(name, func(t *testing.T) {
			if report, dir := playLate(t, config); len(report.Violations) > 0 || len(report.Faults) == 0 {
				t.Errorf("the run broke %v, or did nothing", report.Broken())
				showLogs(t, dir)
			}
		})
	}
}

func playLate(t *testing.T, config Config) (_ *check.Report, dir string) {
	self, err := os.Executable()
	if err == nil && config.Map != nil {
		err = regions.Available()
	}
	if err != nil {
		t.Fatal(err)
	}
	config.Batch, config.Sessions = cmp.Or(config.Batch, 1), 8
	config.Duration, config.Outage = cmp.Or(config.Duration, time.Minute), cmp.Or(config.Outage, DefaultOutage)
	config.Dir, config.Progress, config.NodeCommand = t.TempDir(), t.Output(), []string{self, "node"}
	report, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(report)
	return report, config.Dir
}

func (c lateCase) play(t *testing.T) {
	report, dir := playLate(t, c.config)
	known.Bug(t, c.issue, func() error { return c.judge(report, stalledEntry(t, dir)) })

	// That issue has been seen only without datagrams. But where cores are not idle, a leader can also lose its place by starving.
	if elections := narrowElections(report); len(elections) > 0 && *idleCores && !c.config.Map.NoDatagrams {
		t.Errorf("though datagrams passed, %v", elections)
	} else if len(elections) > 0 {
		known.Bug(t, "narrow-pipe-costs-election", func() error { return known.Symptom("%v", elections) })
	}
	if t.Failed() {
		showLogs(t, dir)
	}
}

// judge leaves an election on a narrow pipe to its caller.
func (c lateCase) judge(report *check.Report, stalled string) error {
	for promise, broken := range report.Violations {
		if promise != check.TwoSeconds && !isNarrowElection(broken) {
			return fmt.Errorf("the run broke %s: %v", promise, broken.Examples)
		}
	}
	if len(report.Faults) == 0 || c.narrow && report.Faults["too-narrow"] == 0 {
		return errors.New("the run lacks its faults")
	}
	if err := known.Excess("the worst wait with majorities up", report.WorstAbleWait, check.Bound, c.worst); err != nil {
		return err
	} else if late := report.Violations[check.TwoSeconds]; late != nil {
		return known.Symptom("%v", late.Examples)
	} else if c.narrow && stalled != "" {
		return known.Symptom("%s", stalled)
	}
	return nil
}

var (
	narrowElection = regexp.MustCompile(`^\S+ a (narrow pipe|policer) cost an election`)
	entryHasWaited = regexp.MustCompile(`an entry has waited \d+s to commit`)
)

func isNarrowElection(v *check.Violation) bool {
	return v.Count == len(v.Examples) && !slices.ContainsFunc(v.Examples, func(example string) bool { return !narrowElection.MatchString(example) })
}

func narrowElections(report *check.Report) (examples []string) {
	for _, broken := range report.Violations {
		if isNarrowElection(broken) {
			examples = append(examples, broken.Examples...)
		}
	}
	return examples
}

// stalledEntry returns some node's complaint that an entry has waited for seconds, or "".
func stalledEntry(t *testing.T, dir string) string {
	paths, _ := filepath.Glob(filepath.Join(dir, "net", "nodes", "*", "log"))
	for _, path := range paths {
		log, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		} else if complaint := entryHasWaited.Find(log); complaint != nil {
			return string(complaint)
		}
	}
	return ""
}

func TestALateCaseExcusesOnlyItsOwnWait(t *testing.T) {
	c := lateCase{worst: 5 * time.Second}
	election := "0:00: a narrow pipe cost an election"
	for name, r := range map[string]struct {
		promise  check.Promise
		examples []string
		wait     time.Duration
		faults   int
		excused  bool
	}{
		"a late write":          {check.TwoSeconds, []string{"late"}, 5 * time.Second, 1, true},
		"a narrow election":     {check.Recovers, []string{election}, 0, 1, true},
		"a longer wait":         {check.TwoSeconds, []string{"late"}, 6 * time.Second, 1, false},
		"a loss":                {check.SavedSurvives, []string{"planted"}, 0, 1, false},
		"a node that also ends": {check.Recovers, []string{election, "planted"}, 0, 1, false},
		"a run with no fault":   {check.TwoSeconds, []string{"late"}, 3 * time.Second, 0, false},
	} {
		report := &check.Report{WorstAbleWait: r.wait, Violations: map[check.Promise]*check.Violation{r.promise: {Count: len(r.examples), Examples: r.examples}}}
		if r.faults > 0 {
			report.Faults = map[string]int{"kill": r.faults}
		}
		if err := c.judge(report, ""); (err == nil || known.IsSymptom(err)) != r.excused {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
