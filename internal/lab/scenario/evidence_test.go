package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/receipt"
)

func (d *desk) receipt(name string) *receipt.Receipt {
	return must(receipt.Parse([]byte(d.read(name))))
}

func TestNoOutputReplacesAKeyAProfileOrAnAnchor(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.shell("bank1", fmt.Sprintf("cp -r %s profile; cp profile/{profile.json,genesis.json,writer-1.key} .; mkdir loose; mv profile.json loose; ln -s %s node",
		d.Profile("bank2"), d.NodeDir("n1")), 0)
	d.script(`
		bank1 0 record put k v --receipt r.json
		bank1 0 anchor --out anchor.json
		bank1 0 export --out ledger
		bank1 0 record get k --out value
		bank1 0 record put k w
		bank1 0 record get k --out value`)
	d.equal("the value that replaced an earlier one", d.read("value"), "w")
	d.write("profile/gateway/write.token", "secret")
	for name, what := range map[string]string{
		"r.json": "a receipt", "anchor.json": "an anchor", "genesis.json": "genesis", "writer-1.key": "a key", "loose/profile.json": "salt secret",
		"profile/gateway/write.token": "the profile", "node/node.json": "the node", "ledger/checkpoint": "the export",
	} {
		before := d.read(name)
		d.shell("bank1", "tidewater record get k --out "+name, 2, what, "would be lost")
		d.equal(name, d.read(name), before)
	}
}

func TestEveryReceiptThatWasWrittenToAPathIsKept(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	const writers = 12
	d.shell("shipper1", fmt.Sprintf(`for i in $(seq %d); do
		echo "bill $i" >$i.txt
		tidewater bill issue --file $i.txt --number $i --holder bank1 --blank --receipt r.json &
		tidewater record put k$i v --receipt r.json &
	done; wait`, writers), 0)
	d.shell("bank1", "mkdir kept; mv r*.json kept; tidewater verify kept", 0, fmt.Sprintf("%d of %[1]d receipts are valid", 2*writers))
	salts := 0
	for _, path := range must(filepath.Glob(d.path("kept/*"))) {
		salts += min(1, len(d.receipt("kept/"+filepath.Base(path)).Salt))
	}
	d.equal("salts", salts, writers)

	// A certificate goes only for one that is proved to extend it.
	const issue = "shipper1 0 bill issue --file 1.txt --number 1 --holder bank1 --blank --receipt one.json"
	d.script(issue + "\nauditor1 0 export --out ledger\nbank1 0 record put later v")
	first := d.receipt("one.json")
	d.script(issue)
	d.equal("the certificate after a repeat", d.receipt("one.json").Certificate.Size, first.Certificate.Size)
	d.script(fmt.Sprintf(`
		bank1 0 receipt %d --receipt one.json
		bank1 0 receipt %[1]d --receipt one.json --ledger ledger => a later certificate
		bank1 0 verify one.json --file 1.txt --ledger ledger
		bank1 0 verify one.at-%[1]d.json --file 1.txt`, first.Position))
}

func TestAFeedStopsOnceItsFileIsRotated(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	rename, empty := func(path string) error { return os.Rename(path, path+".1") }, func(path string) error { return os.Truncate(path, 0) }
	for i, rotate := range []func(path string) error{os.Remove, rename, empty} {
		d.shell("bank1", "rm -f events; touch events", 0)
		feed := d.command("bank1", "exec tidewater feed --follow --cursor cursor >>events 2>said")
		if err := feed.Start(); err != nil {
			t.Fatal(err)
		}
		before := d.json("bank1", fmt.Sprint("record put before v", i), 0).Position
		for !strings.Contains(d.read("events"), fmt.Sprint(before, " ")) && t.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		if err := rotate(d.path("events")); err != nil {
			t.Fatal(err)
		}
		d.script(fmt.Sprintf("bank1 0 record put after-%d v", i))
		stuck := time.AfterFunc(30*time.Second, func() { _ = feed.Process.Kill() })
		if err := feed.Wait(); !stuck.Stop() || feed.ProcessState.ExitCode() != 3 || !strings.Contains(d.read("said"), []string{"rotation", "rotation", "copytruncate"}[i]) {
			t.Fatalf("the feed ended with %v, and said %q", err, d.read("said"))
		}
		d.shell("bank1", "tidewater feed --cursor cursor >events; cat events", 0, fmt.Sprint("after-", i))
	}
}

// TestAFeedWhoseFileIsCopiedAndTruncated does what logrotate's copytruncate does, with an event between the two steps.
func TestAFeedWhoseFileIsCopiedAndTruncated(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	const feed = "tidewater feed --cursor cursor >>events; "
	d.shell("bank1", "set -e; "+feed+"cp events events.1; tidewater record put between v; "+feed+"grep between events", 0)
	d.shell("bank1", ": >events; "+feed+"cat events.1 events", 0, "between")
	d.shell("bank1", "seq 1000 >events; "+feed+"cat events", 0, "between") // another program has written there since
	for _, harmless := range []string{feed + "tail -n +1002 events", "rm events; " + feed + "cat events", "tidewater feed --cursor cursor >events; cat events"} {
		if again := d.shell("bank1", "tidewater record put more v; "+harmless, 0, "more"); strings.Contains(again, "between") {
			t.Errorf("%s repeats events: %s", harmless, again)
		}
	}
}

func TestAKeyThatIsGivenAsACursorIsNotShown(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.shell("bank1", "cp "+d.Profile("bank1")+"/writer-1.key .", 0)
	said := d.shell("bank1", "tidewater feed --cursor writer-1.key 2>&1", 2, "cannot use the cursor")
	if strings.Contains(said, strings.Split(d.read("writer-1.key"), "\n")[1][:30]) {
		t.Errorf("the feed said %s", said)
	}
}

func TestWhatIsTypedOrLeftLyingIsNotMisread(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.write("bill.txt", "the bill")
	d.write("other.txt", "another")
	d.write("receipts/._A.json", "\x00\x05\x16\x07\x00\x02\x00\x00Mac OS X")
	d.write("voyage.jsonl", `{"file": "bill.txt", "number": "._HBL:1", "blank": true}`)
	d.script(`
		bank1 0 propose rules --kind member --count 010 --dry-run => 10
		bank1 3 record put k v --version 010 => version 10,
		bank1 2 record put k v --version nine => not a whole number
		bank1 2 propose nodes --add "" --retire n3 => empty
		bank1 2 propose member --remove insurer3 --successor "" => empty
		bank1 2 propose member --remove insurer3, => empty
		bank1 2 export --out s3://bucket/2027 => is a URL
		bank1 2 monitor --once --out=~/watch => $HOME
		bank1 2 member create gs://bucket/keys --name me --class bank => is a URL
		bank1 2 node create n9 --name n9 --owner bank1 --platform p --address 0.0.0.0:7400 => names no one machine
		bank1 2 found install genesis.json --seed [::]:7400 => names no one machine
		bank1 2 node create n9 --name n9 --owner bank1 --platform p --address 127.0.0.256:7400 => nor a valid IP address
		bank1 2 propose code --add v0.6.0 => without the v
		bank1 1 node move n1 0.0.0.0:7400 => names no one machine
		shipper1 0 bill issue --from voyage.jsonl --holder bank1 --receipts receipts
		bank1 0 verify receipts => 1 of 1 receipts are valid
		bank1 0 bill certify shipper1/._HBL:1 --receipt cert.json
		bank1 2 verify cert.json --file bill.txt => is a true receipt; --salt-from
		bank1 0 verify cert.json --bill shipper1/._HBL:1 --max-age 1h --file bill.txt --salt-from receipts/._HBL%3A1.json => document; matches; held by bank1
		bank1 1 verify cert.json --file other.txt --salt-from receipts/._HBL%3A1.json
		bank1 2 verify cert.json --file bill.txt --salt-from cert.json => holds no salt
		bank1 0 bill certify shipper1/none --receipt none.json
		bank1 2 verify none.json --file bill.txt => no such bill`)
	if made, _ := filepath.Glob(d.path("*[:~]")); len(made) > 0 {
		t.Errorf("the commands made %v", made)
	}
	d.write("receipts/._B.json", "a receipt that was spoilt")
	d.script("bank1 1 verify receipts => 1 of 2")
}

func TestOtherPeoplesFoldersAreTriedFirstAndLeftToThem(t *testing.T) {
	if runtime.GOOS != "linux" || os.Geteuid() != 0 {
		effort.Lack(t, "root on Linux")
	}
	t.Parallel()
	d := newDesk(t)
	d.script(`
		bank1 2 record put unsaved v --receipt /proc/self/r.json
		bank1 1 record get unsaved
		bank1 0 member key add service`)
	d.shell("bank1", `set -e; cp service/genesis.json .; chown -R 65534:65534 service
		tidewater list --as service
		tidewater found install genesis.json --seed `+d.Address("n1")+` --as service
		test -d service/session`, 0)
	d.equal("what root has kept", d.shell("bank1", "find service ! -user 65534 ! -path 'service/session/*'", 0), "") // Those are empty, and only renamed.
}
