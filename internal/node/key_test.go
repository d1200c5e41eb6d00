package node_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// eventually fails the test if check keeps returning an error.
func eventually(t *testing.T, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// refusesToStart starts a node, and expects it to stop by itself with the given words.
func refusesToStart(t *testing.T, network *localnet.Network, name, words string) {
	t.Helper()
	must(t, network.Start(name))
	eventually(t, func() error {
		if network.Crashed(name) == nil {
			return errors.New("the node has started")
		}
		return nil
	})
	if last := network.LogTail(name, 1); !strings.Contains(last, words) {
		t.Fatalf("the node does not say %q, but: %s", words, last)
	}
}

func TestAVoterWithoutItsKeyRefusesToStartAndHarmsNothing(t *testing.T) {
	network := localnettest.Create(t, localnet.Options{Nodes: 3})
	key, volume := filepath.Join(network.NodeDir("n1"), "signing.key"), filepath.Join(t.TempDir(), "volume")
	must(t, os.Mkdir(volume+".unmounted", 0o700), os.Rename(key, filepath.Join(volume+".unmounted", "key")))
	refusesToStart(t, network, "n1", "put it back")
	if err := network.Up(patient(t)); err == nil {
		t.Error("the local network takes n1 for retired")
	}

	must(t, os.Symlink(filepath.Join(volume, "key"), key))
	refusesToStart(t, network, "n1", "mount that volume")

	// Release 0.1.0 left a folder like this after one such start.
	must(t, os.Rename(volume+".unmounted", volume), os.Rename(key, key+".erasing"))
	refusesToStart(t, network, "n1", "rename signing.key.erasing")

	must(t, os.Rename(key+".erasing", key), network.Up(patient(t)), network.AwaitConfirmed(patient(t), "n1"))
}

func TestAnErasingThatACrashCutShortIsFinished(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 4, Members: 4})
	key, elsewhere := filepath.Join(network.NodeDir("n4"), "signing.key"), filepath.Join(t.TempDir(), "key")
	text, err := os.ReadFile(key)
	must(t, err)
	retire(t, network, "n4")
	awaitNode(t, network, safeToStop)
	must(t, network.Stop("n4"), os.Symlink(elsewhere, key+".erasing"), network.Start("n4"))
	awaitNode(t, network, keptFor("mount that volume")) // the key may still be there

	another, err := os.ReadFile(filepath.Join(network.NodeDir("n1"), "signing.key"))
	must(t, err, files.Replace(elsewhere, another, 0o600))
	awaitNode(t, network, keptFor("another node's key"))
	if kept, _ := os.ReadFile(elsewhere); !bytes.Equal(kept, another) {
		t.Fatal("it has destroyed another node's key")
	}

	must(t, files.Replace(elsewhere, text, 0o600))
	awaitNode(t, network, safeToStop)
	if left, _ := filepath.Glob(key + "*"); left != nil {
		t.Errorf("the node says that it is safe to switch off, but its key is in %v", left)
	}
	if kept, _ := os.ReadFile(elsewhere); bytes.Contains(kept, []byte("PRIVATE KEY")) {
		t.Error("the key behind the link is still there")
	}
}
