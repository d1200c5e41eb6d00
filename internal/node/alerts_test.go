package node_test

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/protocol"
)

func TestTheShippedAlertsFire(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		effort.Lack(t, "Prometheus's promtool")
	}
	if output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "../../deploy/alerts_test.yml").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

func TestTheAlertsAndTheManualKnowTheCauses(t *testing.T) {
	alerts, err := os.ReadFile("../../deploy/alerts.yml")
	must(t, err)
	for _, match := range regexp.MustCompile(`cause=~?"(.*?)"`).FindAllSubmatch(alerts, -1) {
		for cause := range strings.SplitSeq(string(match[1]), "|") {
			if !slices.Contains(protocol.CauseCodes(), protocol.CauseCode(cause)) {
				t.Errorf("an alert watches %s, which no node reports", cause)
			}
		}
	}
	manual, err := os.ReadFile("../../docs/operations.md")
	must(t, err)
	for _, cause := range protocol.CauseCodes() {
		if !strings.Contains(string(manual), "| `"+string(cause)+"` |") {
			t.Errorf("the table of causes in docs/operations.md lacks %s", cause)
		}
	}
}
