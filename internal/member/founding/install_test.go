package founding_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/member/founding"
	"tidewater.example/tidewater/internal/node/nodedir"
)

func TestAGenesisThatWasSavedInTheNodesFolderIsStillInstalled(t *testing.T) {
	s := shell{t, t.TempDir()}
	for _, i := range []string{"1", "2", "3"} {
		s.ok("member create bank%s --name bank%s --class bank", i, i)
		s.ok("node create n%s --name n%s --owner bank%s --address 127.0.0.1:%s --platform platform", i, i, i, i)
	}
	s.ok("found charter --unprotected --out charter.json bank1/card.json bank2/card.json bank3/card.json n1/card.json n2/card.json n3/card.json")
	for _, i := range []string{"1", "2", "3"} {
		s.ok("found sign --unprotected charter.json --as bank%s --out %s.json", i, i)
	}
	s.ok("found genesis charter.json 1.json 2.json 3.json --out n1/genesis.json")
	n1, n2 := filepath.Join(s.dir, "n1"), filepath.Join(s.dir, "n2")
	home, err := nodedir.Load(n1)
	s.must(err)

	if err := home.BeforeStart(false); err == nil || !strings.Contains(err.Error(), "found install") {
		t.Errorf("a start before the install gives %v", err)
	}
	s.ok("found install n1/genesis.json --node n1")
	_, err = os.Stat(filepath.Join(home.DataDir, "ledger"))
	s.must(err)

	// Not even the loss of both its disk and its counter lets it be founded again.
	counters, _ := filepath.Glob(filepath.Join(s.dir, "platform", "n1.*.counter"))
	s.must(errors.Join(os.RemoveAll(home.DataDir), os.RemoveAll(counters[0])))
	_ = founding.InstallInNode(home.Genesis, n1)
	if _, err := os.Stat(home.DataDir); err == nil {
		t.Error("a second install stamped an empty disk")
	}

	// An earlier release left no mark in the folders that it made.
	s.must(errors.Join(os.RemoveAll(filepath.Join(n2, "new")), founding.WriteGenesis(home.Genesis, filepath.Join(n2, nodedir.GenesisFile))))
	s.run(1, "move that file out", "found install n2/genesis.json --node n2")
}

func TestANodeThatLostItsGenesisIsGivenItAgain(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Members: 3, Nodes: 3})
	s := shell{t, network.Dir}
	s.ok("record put a 1 --as members/bank1")
	s.must(network.Down())
	for name, lost := range map[string][]string{"n1": nil, "n2": {nodedir.LockFile}, "n3": {"data"}} {
		for _, file := range append(lost, nodedir.GenesisFile) {
			s.must(os.RemoveAll(filepath.Join(network.NodeDir(name), file)))
		}
		s.ok("found install %s --node %s", network.GenesisPath(), network.NodeDir(name))
	}
	if _, err := os.Stat(network.DataDir("n3")); err == nil {
		t.Error("an empty disk was stamped")
	}
	s.must(network.Up(t.Context()))
	s.ok("record put a 2 --version 1 --as members/bank1")
}

func TestNoCharterIsMadeOfCardsWhoseReleaseCannotRunIt(t *testing.T) {
	for _, code := range []string{"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"} {
		node := &governance.Admission{Report: governance.Report{Node: "n1", Code: code}}
		if _, err := founding.NewCharter("old", governance.DefaultRules(), []founding.Card{{Node: node}}); err == nil || !strings.Contains(err.Error(), "cannot run") {
			t.Errorf("a card of %s gives %v", code, err)
		}
	}
}

func TestAnInstallInAFolderThatHasRunAnotherLedgerSaysThatItFoundsNoDisk(t *testing.T) {
	s := shell{t, t.TempDir()}
	for _, i := range []string{"1", "2", "3"} {
		s.ok("member create bank%s --name bank%s --class bank", i, i)
		s.ok("node create n%s --name n%s --owner bank%s --address 127.0.0.1:%s --platform platform", i, i, i, i)
	}
	for _, name := range []string{"rehearsal", "real"} {
		s.ok("found charter --unprotected --name %s --out %s.charter bank1/card.json bank2/card.json bank3/card.json n1/card.json n2/card.json n3/card.json", name, name)
		for _, i := range []string{"1", "2", "3"} {
			s.ok("found sign --unprotected %s.charter --as bank%s --out %s.%s", name, i, name, i)
		}
		s.ok("found genesis %[1]s.charter %[1]s.1 %[1]s.2 %[1]s.3 --out %[1]s.json", name)
	}
	at := func(name string) string { return filepath.Join(s.dir, name) }
	s.ok("found install rehearsal.json --node n1")
	s.must(errors.Join(os.WriteFile(at("n1/lock"), nil, 0o600), os.RemoveAll(at("n1/data")), os.Remove(at("n1/genesis.json"))))

	s.run(1, "no disk was founded", "found install real.json --node n1")
	s.must(os.Link(at("real.json"), at("n1/genesis.json")))
	s.run(1, "no disk was founded", "found install n1/genesis.json --node n1")

	s.must(errors.Join(os.Remove(at("n1/genesis.json")), os.Remove(at("n1/lock"))))
	s.ok("found install real.json --node n1")
	_, err := os.Stat(at("n1/data/ledger"))
	s.must(err)
	s.ok("found install real.json --node n1")
}
