package safety

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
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

func TestAWipedMajorityResumesOnItsCountersOnlyBesideALogThatHasAll(t *testing.T) {
	r := startRig(t)
	c, export, old := r.client("bank1"), filepath.Join(t.TempDir(), "export"), filepath.Join(t.TempDir(), "old")
	r.check(r.Stop("n2"))
	r.replaceFolder(old, r.DataDir("n2"))
	r.check(r.Up(r.within(time.Minute)))
	for i := range 40 { // so that the copy has lost more than its last frames
		r.save(c, "early", fmt.Sprint(i))
	}
	r.save(c, "key", "saved")
	r.command(0, "", "export", "--as", r.Profile("bank1"), "--out", export)
	r.check(r.Stop("n2", "n3")) // n1 so has all that they have signed.
	r.check(r.Stop("n1"), os.RemoveAll(r.DataDir("n3")))
	r.replaceFolder(r.DataDir("n2"), old)
	r.check(r.Start())
	r.awaitCause("n3", "old-disk")
	r.check(r.Down())
	r.command(3, "holds only", "node", "fill", r.NodeDir("n3"), "--from", export)

	r.vouch(1, "not the data folder that the node last ran with", "n2", "disk")
	r.vouch(1, "empty or damaged", "n3", "disk")
	r.vouch(0, "Start it", "n2", "counter")
	r.vouch(0, "Start it", "n3", "counter")
	r.check(r.Start("n2", "n3"))
	r.expectNoWrite("neither n2 nor n3 holds what they have signed")
	r.check(r.Up(r.within(time.Minute)))
	r.expectSaved("key", "saved")
}
