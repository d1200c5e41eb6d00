package audit_test

import (
	"bytes"
	"context"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/drill"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/receipt"
)

// accusesNobody is run for a command that must give no verdict. It goes on after a failure.
func (s shell) accusesNobody(status int, line, advice string) {
	s.Run(line, func(t *testing.T) {
		said := shell{t, s.dir}.run(status, line+" --json", advice)
		if regexp.MustCompile(`is not valid:|"(valid|consistent)":false`).MatchString(said) {
			t.Error(said)
		}
	})
}

func TestAFaultInWhatTheAuditorBringsAccusesNobody(t *testing.T) {
	t.Parallel()
	network := localnettest.Start(t, localnet.Options{Members: 6, Nodes: 4})
	s := newShell(t, network.Dir)
	s.check(os.Mkdir(s.path("mixed"), 0o700))
	s.run(0, "record put key 1 --as net/members/bank1 --receipt r.json")
	s.run(0, "record put key 2 --as net/members/bank1 --receipt mixed/r.json")
	s.run(0, "anchor $AS --out mixed/anchor.json")
	s.run(0, "consistency r.json mixed/anchor.json $AS --out proof.json")
	s.run(0, "anchor $AS --out mixed/anchor.json --node n4") // so that n4 has all this
	s.check(network.Kill("n4"))
	s.run(0, "record put key 3 --as net/members/bank1 --receipt void.json")
	s.run(0, "monitor $AS --out watch --once --node n1")
	s.run(0, "anchor $AS --out watch/anchor.json")
	s.run(0, "consistency r.json watch/anchor.json $AS --out false.json")
	proof, err := audit.ReadFile(s.path("false.json"), receipt.ParseConsistency)
	s.check(err)
	proof.Path[0][0]++
	s.write("false.json", proof.Marshal())
	s.write("cut.json", s.read("watch/anchor.json")[:200])
	s.write("later.json", bytes.Replace(s.read("r.json"), []byte("receipt v1"), []byte("receipt v2"), 1))
	s.write("bill.json", []byte(`{"transportDocumentReference":"TW-1"}`))
	s.run(0, "export $AS --out ledger")
	s.run(0, "audit ledger $AS --resume audited")
	s.run(0, "receipt 0 $AS --ledger ledger --receipt kept.json")

	for name, advice := range map[string]string{"proof.json": "new proof", "false.json": "new proof", "cut.json": "no verdict"} {
		s.accusesNobody(2, "verify r.json $GENESIS --anchor watch/anchor.json --proof "+name, advice)
		s.accusesNobody(2, "consistency r.json watch/anchor.json $GENESIS --proof "+name, advice)
	}
	for _, command := range []string{"verify r.json", "audit ledger"} {
		s.accusesNobody(2, command+" $GENESIS --anchor cut.json", "the anchor")
		s.accusesNobody(2, command+" --genesis cut.json", "cut.json")
	}
	for _, command := range []string{"verify proof.json", "verify later.json", "verify bill.json", "verify mixed", "consistency r.json proof.json", "blame r.json watch/anchor.json"} {
		s.accusesNobody(2, command+" $GENESIS", "malformed file")
	}

	s.check(network.Down())
	for _, node := range []string{"n1", "n2", "n3"} {
		s.check(os.RemoveAll(network.NodeDir(node)))
	}
	_, err = drill.Recover(t.Context(), network)
	s.check(err)
	s.check(network.Start("n5", "n6", "n7", "n8"))
	s.run(1, "verify void.json $AS", "is void")
	s.run(1, "audit ledger $AS", "is void")
	s.run(0, "verify kept.json $AS")
	s.run(0, "record put other 4 --as net/members/bank2 --receipt new.json --timeout 1m")
	s.run(0, "export $AS --out recovered")
	s.run(1, "consistency void.json new.json $AS", "void.json is not valid")
	s.accusesNobody(2, "consistency kept.json new.json $AS", "Renew the receipt")
	s.accusesNobody(2, "consistency r.json new.json $AS --ledger ledger", "new folder")
	s.accusesNobody(2, "consistency r.json new.json $GENESIS", "recovery order")
	s.accusesNobody(2, "blame r.json new.json $GENESIS", "recovery order")
	s.accusesNobody(2, "verify r.json $AS --ledger ledger", "new folder")
	s.accusesNobody(2, "verify r.json $AS --anchor watch/anchor.json", "pin a new")
	s.accusesNobody(2, "audit recovered $AS --anchor watch/anchor.json", "pin a new")
	s.accusesNobody(2, "monitor $AS --out watch --once", "pin a new")
	s.accusesNobody(3, "audit recovered $AS --resume audited", "new folder")
	s.run(0, "receipt 0 $AS --receipt kept.json")
	s.run(0, "consistency kept.json new.json $AS")
}

func TestThePrintedCommandProvesAForkAfterARecovery(t *testing.T) {
	t.Parallel()
	network := localnettest.Start(t, localnet.Options{Members: 6, Nodes: 4})
	s := newShell(t, network.Dir)
	s.run(0, "record put key 1 --as net/members/bank1")
	s.check(network.Down())
	recovered, err := drill.Recover(t.Context(), network)
	s.check(err)
	voters := []string{"n5", "n6", "n7", "n8"}
	s.copyParts(network.Dir, s.path("backup"), "nodes", "platform", "members", "auditors")
	s.check(network.Start(voters...))
	s.run(0, "record put key first --as net/members/bank1 --timeout 1m")
	s.run(0, "anchor $AS --out anchor.json")
	s.check(network.Down())

	s.copyParts(s.path("backup"), network.Dir, "nodes", "platform", "members", "auditors")
	s.check(network.Start(voters...))
	for range 10 {
		s.run(0, "record put key second --as net/members/bank1 --timeout 1m")
	}
	said := s.run(1, "anchor $AS --out anchor.json", "has forked")
	s.write("genesis.json", s.read("net/genesis.json"))
	s.check(os.Symlink(recovered.Order, s.path("order.json")))
	s.run(1, regexp.MustCompile(`consistency .*`).FindString(said)+" --json", `"fork":true`)
}

func TestTheMonitorSaysOfAHungNodeOnlyThatItIsSilent(t *testing.T) {
	t.Parallel()
	network := localnettest.Start(t, localnet.Options{Members: 6, Nodes: 3})
	s := newShell(t, network.Dir)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	admission, err := network.AddNode("n4", "shipper1", "")
	s.check(err)
	s.check(network.Start("n4"))
	id, err := network.Pass(ctx, governance.Action{Nodes: governance.NodeChange{Add: []governance.Admission{admission}}})
	s.check(err)
	s.check(network.AwaitApplied(ctx, id))
	s.run(0, "monitor $AS --out watch --once --node n4")
	s.check(network.Pause("n4"))
	defer func() { s.check(network.Resume("n4")) }()
	if said := s.run(3, "monitor $AS --out watch --once --node n4 --timeout 2s", "n4 has not answered"); strings.Contains(said, "retired") {
		t.Error(said)
	}
}
