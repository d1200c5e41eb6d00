package safety

import (
	"fmt"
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
)

// command runs tidewater, and wants an exit status and some words in its output.
func (r *rig) command(status int, words string, args ...string) {
	r.t.Helper()
	cmd := exec.CommandContext(r.within(time.Minute), localnettest.Binary(r.t), args...)
	output, _ := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != status || !strings.Contains(string(output), words) {
		r.t.Fatalf("%v: want status %d and %q, got %v:\n%s", args, status, words, cmd.ProcessState, output)
	}
}

func (r *rig) vouch(status int, words, node, subject string) {
	r.t.Helper()
	r.command(status, words, "node", "vouch", r.NodeDir(node), "--for", subject)
}

// awaitWait returns once a node tells clients that it waits for a part of its data folder.
func (r *rig) awaitWait(node, words string) {
	r.t.Helper()
	_, err := r.Await(r.within(time.Minute), func(status *client.Status) bool {
		for _, n := range status.Nodes {
			if n.Name == node {
				return strings.Contains(n.Trouble, words)
			}
		}
		return false
	})
	if err != nil || !strings.Contains(r.LogTail(node, 10), words) {
		r.t.Fatalf("%s does not say %q: %v\n%s", node, words, err, r.LogTail(node, 10))
	}
}

func (r *rig) removeCounter(node string) {
	paths, err := filepath.Glob(filepath.Join(r.Dir, "platform", node+".*.counter"))
	r.check(err, os.RemoveAll(paths[0]))
}

func TestANodeWaitsForItsVolumeUntilItComesOrItsOperatorVouches(t *testing.T) {
	r := startRig(t)
	r.save(r.client("bank1"), "key", "saved")
	volume, old := r.NodeDir("n2")+"/volume", r.NodeDir("n2")+"/old"
	r.check(r.Stop("n2"), os.Rename(r.DataDir("n2"), volume), os.Symlink(volume, r.DataDir("n2")))
	r.replaceFolder(old, volume)
	r.vouch(1, "waits for no volume", "n2", "volumes")
	r.check(r.Up(r.within(time.Minute)), r.Kill("n2"))

	r.check(os.Rename(volume, volume+".late"), os.Mkdir(volume, 0o700), r.Start("n2"))
	r.awaitWait("n2", "data had a volume of its own and now has no label")
	r.vouch(3, "stop it first", "n2", "volumes")
	r.check(os.Remove(volume), os.Rename(old, volume)) // That fails if the node has written into the bare folder.
	r.awaitWait("n2", "data is an old copy")
	r.check(os.Rename(volume, old), os.Rename(volume+".late", volume), r.Up(r.within(time.Minute)), r.Kill("n2"))

	r.check(os.RemoveAll(volume), os.Mkdir(volume, 0o700))
	r.command(2, "--for volumes", "node", "vouch", r.NodeDir("n2"))
	r.vouch(1, "--for volumes", "n2", "counter")
	r.vouch(0, "Start it", "n2", "volumes")
	r.check(r.Up(r.within(time.Minute)), r.Stop("n1"))
	r.save(r.client("bank1"), "other", "saved")
	r.expectSaved("key", "saved")
}

func TestLostCountersAreNamedAndTheirDisksCanBeVouchedFor(t *testing.T) {
	r := startRig(t)
	r.save(r.client("bank1"), "key", "saved")
	r.check(r.Kill(r.Nodes()...))
	r.vouch(1, "trusts its data folder already", "n1", "disk")
	r.removeCounter("n2")
	r.removeCounter("n3")
	r.check(r.Start())
	r.awaitCause("n2", "lost-counter")
	r.awaitCause("n3", "lost-counter")
	r.expectNoWrite("two of three voters cannot tell whether their disks are current")

	r.check(r.Stop("n2"))
	r.vouch(1, "does not know how far", "n2", "counter")
	r.vouch(0, "Start it", "n2", "disk")
	r.check(r.Up(r.within(time.Minute)))
	r.expectSaved("key", "saved")
}

// The archive is on a volume that stays, so its label knows of both disks. The node has signed a write on the new one.
func TestNobodyCanVouchForADiskThatTheNodeHasReplaced(t *testing.T) {
	r := startRig(t)
	data, volume, former := r.DataDir("n1"), r.NodeDir("n1")+"/volume", r.NodeDir("n1")+"/former"
	archive := filepath.Join(data, "ledger", "archive")
	r.check(r.Stop("n1"), os.Rename(archive, volume), os.Symlink(volume, archive), r.Up(r.within(time.Minute)), r.Stop("n1"))
	r.check(os.Rename(data, former), os.MkdirAll(filepath.Dir(archive), 0o700), os.Symlink(volume, archive))
	r.check(r.Up(r.within(time.Minute)), r.Stop("n3"))
	r.save(r.client("bank1"), "key", "saved")
	r.check(r.Kill("n1"), os.RemoveAll(data), os.Rename(former, data))
	r.removeCounter("n1")
	r.vouch(1, "old copy", "n1", "disk")
}

// killFollowersFirst stops all nodes, so that the leader's disk has all that the followers have signed. It returns the followers.
func (r *rig) killFollowersFirst() []string {
	leader := r.leader()
	r.check(r.Kill(r.others(leader)...), r.Stop(leader))
	return r.others(leader)
}

func TestAWipedMajorityResumesOnItsCountersOnlyBesideALogThatHasAll(t *testing.T) {
	r := startRig(t)
	r.check(r.Down())
	for _, name := range r.Nodes() {
		r.replaceFolder(r.DataDir(name)+".old", r.DataDir(name))
	}
	r.check(r.Up(r.within(time.Minute)))
	c, export := r.client("bank1"), filepath.Join(t.TempDir(), "export")
	for i := range 40 {
		r.save(c, "early", fmt.Sprint(i))
	}
	r.save(c, "key", "saved")
	r.command(0, "", "export", "--as", r.Profile("bank1"), "--out", export)
	followers := r.killFollowersFirst()
	restored, wiped := followers[0], followers[1]
	r.replaceFolder(r.DataDir(restored), r.DataDir(restored)+".old")
	r.check(os.RemoveAll(r.DataDir(wiped)), r.Start())
	r.awaitCause(wiped, "old-disk")
	r.check(r.Down())
	r.command(3, "holds only", "node", "fill", r.NodeDir(wiped), "--from", export)

	r.vouch(1, "not the data folder that the node last ran with", restored, "disk")
	r.vouch(1, "empty or damaged", wiped, "disk")
	r.vouch(0, "Start it", restored, "counter")
	r.vouch(0, "Start it", wiped, "counter")
	r.expectResumeOnlyWithTheThird(followers)
}

func (r *rig) expectResumeOnlyWithTheThird(two []string) {
	r.t.Helper()
	r.check(r.Start(two...))
	r.expectNoWrite("neither of the two running nodes holds what they have signed")
	r.check(r.Up(r.within(time.Minute)))
	r.expectSaved("key", "saved")
}

// A disk that began empty, as a joiner's does, has a base that names no frame of its log until the first clean stop.
func TestYoungVotersThatLoseTheirLogsResumeBesideALogThatHasAll(t *testing.T) {
	r := startRig(t)
	for _, name := range r.Nodes() {
		r.check(r.Kill(name), os.RemoveAll(r.DataDir(name)), r.Up(r.within(time.Minute)))
	}
	c := r.client("bank1")
	for i := range 40 {
		r.save(c, "early", fmt.Sprint(i))
	}
	r.save(c, "key", "saved")
	followers := r.killFollowersFirst()
	r.removeLogs(followers)
	r.expectResumeOnlyWithTheThird(followers)
}

func (r *rig) removeLogs(nodes []string) {
	r.t.Helper()
	for _, name := range nodes {
		logs, err := filepath.Glob(filepath.Join(r.DataDir(name), "ledger", "*.log"))
		if len(logs) == 0 {
			r.t.Fatalf("%s has no log (%v)", name, err)
		}
		for _, log := range logs {
			r.check(os.Remove(log))
		}
	}
}

func TestJoinersThatLoseTheirLogsResumeBesideALogThatHasAll(t *testing.T) {
	r := &rig{Network: localnettest.Start(t, localnet.Options{Nodes: 3}), t: t}
	joiners, change := []string{"n4", "n5", "n6"}, governance.NodeChange{Retire: r.Nodes()}
	for i, name := range joiners {
		admission, err := r.AddNode(name, fmt.Sprint("bank", i+1), "")
		r.check(err, r.Start(name))
		change.Add = append(change.Add, admission)
	}
	proposal, err := r.Pass(r.within(time.Minute), governance.Action{Nodes: change})
	r.check(err, r.AwaitApplied(r.within(time.Minute), proposal), r.AwaitConfirmed(r.within(time.Minute), joiners...))
	c := r.client("bank1") // Its profile names only the founders, so it must meet the joiners while those run.
	r.save(c, "first", "saved")
	r.check(r.Kill(change.Retire...))
	r.save(c, "key", "saved")

	leader, err := c.AwaitLeader(r.within(time.Minute))
	r.check(err)
	followers := slices.DeleteFunc(slices.Clone(joiners), func(name string) bool { return name == leader })
	r.check(r.Kill(followers...), r.Kill(leader))
	r.removeLogs(followers)
	r.check(r.Start(joiners...))
	r.save(c, "later", "saved")
	if record, err := c.Record(r.within(time.Minute), linearizable, "key"); err != nil || string(record.Value) != "saved" {
		t.Fatalf("the saved record reads as %+v (%v)", record, err)
	}
}

func TestNobodyCanVouchForACopyOfAnotherNodesDisk(t *testing.T) {
	r := startRig(t)
	r.save(r.client("bank1"), "key", "earlier")
	r.check(r.Stop("n3"))
	r.save(r.client("bank1"), "key", "saved")
	r.check(r.Kill("n1", "n2"))
	r.removeCounter("n2")
	r.replaceFolder(r.DataDir("n2"), r.DataDir("n3"))
	r.vouch(1, "node n3", "n2", "disk")

	r.check(r.Start("n2", "n3")) // A start gives the folder this node's label.
	r.awaitCause("n2", "lost-counter")
	r.check(r.Kill("n2", "n3"))
	r.vouch(1, "node n3", "n2", "disk")
	r.expectResumeOnlyWithTheThird([]string{"n2", "n3"})

	t.Log("once the node has counted with the folder, that is its own")
	r.check(r.Stop("n1"))
	r.save(r.client("bank1"), "other", "saved")
	r.check(r.Kill("n2"))
	r.removeCounter("n2")
	r.vouch(0, "Start it", "n2", "disk")
}
