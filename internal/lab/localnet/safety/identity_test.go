package safety

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/nodedir"
)

// expectNoWrite checks that the running nodes commit nothing.
func (r *rig) expectNoWrite(why string) {
	r.t.Helper()
	if err := put(r.within(quiet), r.client("bank3"), "rival", ""); err == nil {
		r.t.Fatalf("a write is saved, though %s", why)
	}
}

func TestAPeersDataFolderCountsAsAnOldOne(t *testing.T) {
	r := startRig(t)
	c := r.client("bank1")
	for _, name := range []string{"n3", "n1", "n2"} {
		for i := 0; name == "n2" && i < 30; i++ { // so that n3 has counted more syncs than n2 will
			r.save(c, "early", fmt.Sprint(i))
		}
		r.check(r.Stop(name), r.Up(r.within(time.Minute)))
	}
	r.check(r.Stop("n3"))
	r.save(c, "key", "saved")
	r.check(r.Kill("n1", "n2"))
	r.replaceFolder(r.DataDir("n2"), r.DataDir("n3"))

	r.check(r.Start("n2", "n3"))
	r.awaitCause("n2", "old-disk")
	r.expectNoWrite("neither n2 nor n3 holds the last one")
	r.check(r.Up(r.within(time.Minute)))
	r.expectSaved("key", "saved")
}

func TestATrialLedgerMayShareNamesAndAPlatformFolder(t *testing.T) {
	r := startRig(t)
	r.save(r.client("bank1"), "key", "saved")
	r.check(r.Down())

	trial := newRig(t, localnet.Options{})
	shared, own := filepath.Join(r.Dir, "platform"), filepath.Join(trial.Dir, "platform")
	counters := func(from, to string) {
		paths, err := filepath.Glob(filepath.Join(from, "*.counter"))
		r.check(err)
		for _, path := range paths {
			r.check(os.Rename(path, filepath.Join(to, filepath.Base(path))))
		}
	}
	counters(shared, own) // the two ledgers accept different platform keys, so only the counters share a folder
	for range 3 {
		r.check(trial.Start())
		trial.save(trial.client("bank1"), "key", "trial")
		r.check(trial.Down())
	}
	counters(own, shared)

	r.check(r.Up(r.within(time.Minute)))
	r.expectSaved("key", "saved")
}

// copyOfN2 copies n2's folder while it is stopped, and its platform's too if asked.
func (r *rig) copyOfN2(withPlatform bool) (dir string) {
	dir, platform := filepath.Join(r.t.TempDir(), "n2"), filepath.Join(r.Dir, "platform")
	r.check(r.Stop("n2"))
	r.replaceFolder(dir, r.NodeDir("n2"))
	if withPlatform {
		r.replaceFolder(dir+"-platform", platform)
		platform = dir + "-platform"
	}
	r.check(nodedir.EditSettings(dir, func(s *nodedir.Settings) { s.Listen, s.Metrics, s.Platform = "127.0.0.1:0", "", platform }))
	return dir
}

func (r *rig) runCopy(dir string, limit time.Duration) string {
	output, _ := exec.CommandContext(r.within(limit), localnettest.Binary(r.t), "node", "run", dir).CombinedOutput() // it should fail
	return string(output)
}

func TestACopyOfAVoterCannotShareItsCounter(t *testing.T) {
	r := startRig(t)
	dir := r.copyOfN2(false)
	r.check(r.Up(r.within(time.Minute)))
	if output := r.runCopy(dir, 10*time.Second); !strings.Contains(output, "perhaps from a copy") {
		t.Fatalf("the copy says:\n%s", output)
	}
}

func TestACopyOfAVoterIsTurnedAwayAndReported(t *testing.T) {
	for name, copyFirst := range map[string]bool{"the original runs first": false, "the copy runs first": true} {
		t.Run(name, func(t *testing.T) {
			r := startRig(t)
			dir, ended := r.copyOfN2(true), make(chan string, 1)
			if !copyFirst {
				r.check(r.Up(r.within(time.Minute)))
			}
			go func() { ended <- r.runCopy(dir, 20*time.Second) }()
			if copyFirst {
				time.Sleep(time.Second)
				r.check(r.Start("n2"))
			}
			output := <-ended
			if !strings.Contains(output, "this process is a copy") || !copyFirst && strings.Contains(output, "confirmed by the other") {
				t.Fatalf("the copy says:\n%s", output)
			}
			_, witness, _ := strings.Cut(output, "this process is a copy: ")
			r.awaitCause(witness[:len("n1")], "twin")

			r.check(r.AwaitConfirmed(r.within(time.Minute), "n2"), r.Kill("n3"))
			r.save(r.client("bank1"), "key", "saved")
			r.check(r.Kill("n1", "n2"))
			if output := r.runCopy(dir, quiet); !strings.Contains(output, "disk_current=false") {
				t.Fatalf("the copy lacks a write that n2 signed, and at its next start it says:\n%s", output)
			}
		})
	}
}
