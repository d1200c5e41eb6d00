package compatibility

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/bucket/buckettest"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/version"
)

func TestWhatWaitedInARecoveredNetworkIsFinishedUnderTheNewestRules(t *testing.T) {
	effort.Long(t)
	t.Parallel()
	for _, release := range []string{"0.4.0", "0.5.0", "0.6.0"} {
		t.Run(release, func(t *testing.T) { finishWhatWaited(t, release) })
	}
}

func finishWhatWaited(t *testing.T, release string) {
	t.Parallel()
	n := revive(t, "testdata/networks/"+release+"-recovered.tar.gz", release)
	const auditor = " --as net/auditors/auditor1"
	n.run("audit export" + auditor)
	n.run("verify receipts" + auditor)
	n.run("verify dossier.json --bill shipper1/APPROVED --ref stored" + auditor)
	void := n.command(n.binary, "verify void.json"+auditor)
	if output, _ := void.CombinedOutput(); void.ProcessState.ExitCode() != 1 || !strings.Contains(strings.ReplaceAll(string(output), "void.json", ""), "void") {
		t.Errorf("the void receipt gives %v: %s", void.ProcessState, output)
	}

	voters := []string{"n5", "n6", "n7", "n8"}
	check(t, n.Start(voters...))
	check(t, n.AwaitConfirmed(n.ctx, voters...))
	if release != version.Code {
		n.relabel()
		n.raise()
	}
	var waiting struct{ Items []struct{ ID string } }
	check(t, json.Unmarshal(n.runOn(n.binary, "instruction list --as checker --json"), &waiting))
	if len(waiting.Items) != 1 {
		t.Fatalf("these instructions wait: %v", waiting.Items)
	}
	n.run("instruction approve " + waiting.Items[0].ID + " --as checker")
	take := "bill take shipper1/OFFERED --as net/members/bank2"
	mayHaveLapsed := time.Now().After(time.Date(2027, time.April, 9, 0, 0, 0, 0, time.UTC)) // No offer lasts over 90 days.
	if mayHaveLapsed && strings.Contains(string(n.runOn(n.binary, "bill show shipper1/OFFERED --json"+auditor)), "offer_lapsed") {
		n.run("bill offer shipper1/OFFERED --to bank2 --endorse --as net/members/bank3")
		take += " --version 3"
	}
	n.run(take)
	for _, number := range []string{"APPROVED", "WAITING", "OFFERED"} { // Only their holder can move them.
		n.run("bill transfer shipper1/" + number + " --to bank3 --as net/members/bank2")
	}
	n.run("export --out export" + auditor)
	n.run("audit export" + auditor)
	n.run("verify receipts --ledger export" + auditor)
}

func TestBucketsThat040FilledServeThisRelease(t *testing.T) {
	effort.Long(t)
	server, old := buckettest.Real(t), earlier(t, "0.4.0")
	n := revive(t, "testdata/networks/0.4.0.tar.gz", "0.5.0") // which that network has accepted
	n.startAll(old)
	check(t, n.Down())
	n.runOn(old, "generate --dir net --bills 270000")
	var urls []string
	for _, node := range n.Nodes() {
		settings := server.NewBucket()
		urls = append(urls, settings.URL)
		check(t, nodedir.EditSettings(n.NodeDir(node), func(s *nodedir.Settings) {
			s.Bucket = &nodedir.Bucket{Settings: settings, KeepBytes: 1, SharedForTests: true} // All drop their packs.
		}))
	}
	n.startAll(old)
	must(n.Await(n.ctx, func(s *client.Status) bool {
		return !slices.ContainsFunc(s.Nodes, func(s client.NodeStatus) bool { return s.Bucket == nil || s.Bucket.Remote == 0 })
	}))
	check(t, n.Down())

	n.startAll(n.binary)
	n.checkOldReceipts()
	for _, url := range urls {
		n.run("audit " + url + " --genesis net/genesis.json")
	}

	t.Log("an export stands in for such a bucket, but only if that fails")
	n.run("export --as net/auditors/auditor1 --out whole")
	check(t, n.Down())
	fills := func(want string) {
		if said := n.runOn(n.binary, "node fill net/nodes/"+n.Nodes()[0]+" --from whole"); !strings.Contains(string(said), want) {
			t.Errorf("node fill says %q", said)
		}
	}
	fills("Filled in 0 entries")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "an old one")
	fills("Filled in 262144 entries")
	fills("Filled in 0 entries")
}
