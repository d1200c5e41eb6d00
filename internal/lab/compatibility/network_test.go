package compatibility

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/version"
	"tidewater.example/tidewater/receipt"
)

// revived is a stored network that runs again, on this build.
type revived struct {
	*localnet.Network
	t            *testing.T
	ctx          context.Context // it limits the whole test
	dir          string
	binary, code string // this build, and the code version that it reports
}

// revive gives the nodes free ports, since those in the stored ledger may be in use. Unless code is empty, this build
// reports that code version, so that it can pass for one that the stored network has or has not accepted.
func revive(t *testing.T, archive, code string) revived {
	n := revived{t: t, dir: unpack(t, archive), binary: localnettest.Ageless(t, code), code: cmp.Or(code, version.Code)}
	localnettest.TakeTurn(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	n.ctx = ctx
	n.Network = must(localnet.Open(filepath.Join(n.dir, "net"), localnet.Options{Binary: n.binary}))
	t.Cleanup(func() {
		check(t, n.Close())
		for _, node := range n.Nodes() {
			if t.Failed() {
				t.Logf("the log of %s ends:\n%s", node, n.LogTail(node, 20))
			}
		}
	})
	addresses := map[string]string{}
	for _, node := range n.Nodes() {
		addresses[node] = must(n.FreeAddress())
	}
	for node, address := range addresses {
		check(t, nodedir.EditSettings(n.NodeDir(node), func(s *nodedir.Settings) { s.Listen, s.Metrics, s.Dial = address, "", addresses }))
	}
	for _, path := range slices.Concat(must(filepath.Glob(n.dir+"/net/*/*/profile.json")), must(filepath.Glob(n.dir+"/*/profile.json"))) {
		profile := must(client.LoadProfile(filepath.Dir(path)))
		profile.Addresses = addresses
		check(t, profile.Save())
	}
	return n
}

func (n revived) run(line string) {
	n.t.Helper()
	n.runOn(n.binary, line)
}

func (n revived) command(binary, line string) *exec.Cmd {
	command := exec.CommandContext(n.ctx, binary, strings.Fields(line)...)
	command.Dir = n.dir
	return command
}

// runOn returns what a program prints.
func (n revived) runOn(binary, line string) []byte {
	n.t.Helper()
	var complaints bytes.Buffer
	command := n.command(binary, line)
	command.Stderr = &complaints
	output, err := command.Output()
	if err != nil {
		n.t.Fatalf("%s: %v\n%s%s", line, err, output, &complaints)
	}
	return output
}

func (n revived) log(node string) string {
	log, _ := os.ReadFile(n.LogPath(node)) // a node that never ran has none
	return string(log)
}

// awaitLog waits until a node has ended, or has logged one of the texts since its log had so many bytes. It returns that text.
func (n revived) awaitLog(node string, since int, texts ...string) string {
	n.t.Helper()
	for ; ; time.Sleep(2 * time.Millisecond) {
		running, log := n.Running(node), n.log(node)[since:]
		if at := slices.IndexFunc(texts, func(text string) bool { return strings.Contains(log, text) }); at >= 0 {
			return texts[at]
		} else if !running {
			return ""
		}
		check(n.t, n.ctx.Err())
	}
}

// What a node logs once it has opened its stores, and instead of that if its release is not accepted.
const opened, waits = "msg=opened", "waiting for this release to be accepted"

// restart stops a node, and starts it on a program. It returns opened or waits, or "" if the program has ended.
func (n revived) restart(node, binary string) string {
	n.t.Helper()
	check(n.t, n.Stop(node))
	since := len(n.log(node))
	check(n.t, n.StartBinary(node, binary))
	return n.awaitLog(node, since, opened, waits)
}

// startAll returns once all the nodes run a program, and count.
func (n revived) startAll(binary string) {
	n.t.Helper()
	for _, node := range n.Nodes() {
		check(n.t, n.StartBinary(node, binary))
	}
	check(n.t, n.AwaitConfirmed(n.ctx, n.Nodes()...))
}

// accept has the members accept this build with the commands of an earlier release.
func (n revived) accept(old string) {
	n.t.Helper()
	var proposed struct{ Proposal string }
	line := fmt.Sprintf("propose code --add %s --supports %d --as net/members/bank1 --json", n.code, governance.MaxApplyVersion)
	check(n.t, json.Unmarshal(n.runOn(old, line), &proposed))
	for _, member := range []string{"bank1", "bank2", "shipper1", "shipper2"} {
		n.runOn(old, "vote "+proposed.Proposal+" yes --as net/members/"+member)
	}
	n.runOn(old, "proposal "+proposed.Proposal+" --wait --as net/members/bank1")
}

// relabel has the members record that the release which this build passes for can run the newest version of apply.
func (n revived) relabel() {
	n.t.Helper()
	change := governance.CodeChange{Drop: []string{n.code}, Accept: []governance.Code{{Version: n.code, Apply: governance.MaxApplyVersion}}}
	check(n.t, n.AwaitApplied(n.ctx, must(n.Pass(n.ctx, governance.Action{Code: change}))))
}

// raise drops every other release, and puts the newest version of apply in force.
func (n revived) raise() {
	n.t.Helper()
	auditor := localnettest.Client(n.t, n.Network, "auditor1")
	change := governance.CodeChange{ApplyVersion: governance.MaxApplyVersion}
	for _, code := range must(auditor.Directory(n.ctx)).Codes {
		if code.Version != n.code {
			change.Drop = append(change.Drop, code.Version)
		}
	}
	check(n.t, n.AwaitApplied(n.ctx, must(n.Pass(n.ctx, governance.Action{Code: change}))))
	if version := must(auditor.Roster(n.ctx, client.Read{})).ApplyVersion; version != governance.MaxApplyVersion {
		n.t.Fatalf("after the vote the ledger runs version %d", version)
	}
}

// stored returns a digest of each file and folder that a node keeps, in its own folder and in the platform's.
func (n revived) stored(node string) map[string][sha256.Size]byte {
	files := map[string][sha256.Size]byte{}
	for _, root := range append(must(filepath.Glob(filepath.Join(n.dir, "net", "platform", node+".*"))), n.NodeDir(node)) {
		check(n.t, filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
			switch {
			case err != nil || path == n.LogPath(node) || d.Name() == "pid": // These two are the test's.
			case d.IsDir():
				files[path] = [sha256.Size]byte{}
			case filepath.Ext(path) != ".lock" || must(d.Info()).Size() > 0:
				files[path] = sha256.Sum256(must(os.ReadFile(path)))
			}
			return err
		}))
	}
	return files
}

// checkUntouched expects a node's files to be what stored has returned.
func (n revived) checkUntouched(node string, before map[string][sha256.Size]byte) {
	n.t.Helper()
	after := n.stored(node)
	for _, path := range slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(after))) {
		was, existed := before[path]
		if is, exists := after[path]; is != was || exists != existed {
			n.t.Fatalf("%s has changed (it existed: %v, it exists: %v)", path, existed, exists)
		}
	}
}

// checkHeld expects every node to hold the entries of some receipts.
func (n revived) checkHeld(receipts []*receipt.Receipt) {
	n.t.Helper()
	auditor := localnettest.Client(n.t, n.Network, "auditor1")
	for _, r := range receipts {
		must(receipt.Verify(r, n.Genesis.ID()))
		for _, node := range n.Nodes() {
			// A follower may not have the certificate of the last write yet.
			held := must(auditor.Entries(n.ctx, client.Query{From: r.Position, Limit: 1, Node: node, Wait: 30 * time.Second})).Entries
			if len(held) == 0 || !bytes.Equal(held[0].Bytes, r.Entry) {
				n.t.Fatalf("%s does not hold the write that was saved at %d, but %v", node, r.Position, held)
			}
		}
	}
}

// checkOldReceipts finishes the stored network's bill, finds each of its receipts on every node and in an export, and audits that.
func (n revived) checkOldReceipts() {
	n.run("bill surrender shipper1/OLD-1 --as net/members/bank1")
	n.run("bill accept shipper1/OLD-1 --as net/members/shipper1")
	var old []*receipt.Receipt
	for _, path := range must(filepath.Glob(filepath.Join(n.dir, "receipts", "*"))) {
		old = append(old, must(audit.ReadFile(path, receipt.Parse)))
	}
	if len(old) < 10 {
		n.t.Fatalf("there are only %d old receipts", len(old))
	}
	n.checkHeld(old)
	n.run("export --as net/auditors/auditor1 --out export")
	n.run("audit export --genesis net/genesis.json")
	n.run("verify receipts --genesis net/genesis.json --ledger export")
}
