package audit_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

func TestWhatAnExportCannotTellIsNoVerdict(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Members: 6, Nodes: 3})
	s := newShell(t, network.Dir)
	s.check(os.MkdirAll(s.path("receipts"), 0o700))
	s.check(os.MkdirAll(s.path("elsewhere"), 0o700))
	s.write("bill.txt", []byte("a bill"))
	s.run(0, "bill issue --as net/members/shipper1 --file bill.txt --number A --blank --holder bank1 --receipt receipts/old.json")
	s.run(0, "export $AS --out ledger")
	s.run(0, "record put key value --as net/members/bank1 --receipt elsewhere/new.json")
	for _, line := range []string{"verify elsewhere/new.json", "consistency receipts/old.json elsewhere/new.json", "receipt 1000"} {
		if said := s.run(3, line+" $GENESIS --ledger ledger --json", "export again"); strings.Contains(said, "false") {
			t.Errorf("%s: %s", line, said)
		}
	}
	s.run(3, "audit ledger $GENESIS --anchor elsewhere/new.json", "does not reach")

	s.check(os.Symlink(filepath.Join("..", "elsewhere"), s.path("receipts/linked")))
	s.check(os.Symlink(filepath.Join("..", "receipts"), s.path("elsewhere/back")))
	s.run(0, "verify receipts $GENESIS", "2 of 2")

	s.run(0, "bill history shipper1/A $AS --receipts bare")
	bare, err := filepath.Glob(s.path("bare/*.json"))
	s.check(err)
	s.run(2, "bill show $AS --file bill.txt --proof "+bare[0], "not compared")
}

func TestTheMonitorWaitsForANodeThatIsSlowToAnswer(t *testing.T) {
	t.Parallel()
	network := localnettest.Start(t, localnet.Options{Members: 6, Nodes: 3})
	s := newShell(t, network.Dir)
	s.check(network.Pause(network.Nodes()...))
	resumed := make(chan error)
	time.AfterFunc(7*time.Second, func() { resumed <- network.Resume(network.Nodes()...) })
	defer func() { s.check(<-resumed) }()
	s.run(0, "monitor $AS --out watch --once --timeout 1m", "consistent")
}

// A client keeps to the history that it has seen, so the commands must look at a fork with new eyes.
func TestEveryCommandProvesThatARetiredSetSignsOn(t *testing.T) {
	network := localnettest.Create(t, localnet.Options{Members: 6, Nodes: 3})
	s := newShell(t, network.Dir)
	copyOver := func(from, to string) { s.copyParts(from, to, "nodes", "platform", "members") }
	founders := network.Nodes()
	copyOver(network.Dir, s.path("backup"))
	s.check(network.Up(t.Context()))
	monitor := s.command("monitor $AS --out watch --interval 50ms")
	s.check(monitor.Start())
	t.Cleanup(func() { _ = monitor.Process.Kill() })
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	admission, err := network.AddNode("n4", "shipper1", "")
	s.check(err)
	s.check(network.Start("n4"))
	id, err := network.Pass(ctx, governance.Action{Nodes: governance.NodeChange{Add: []governance.Admission{admission}, Retire: []string{"n3"}}})
	s.check(err)
	s.check(network.AwaitApplied(ctx, id))
	for pinned := []byte(nil); !bytes.Contains(pinned, []byte(`"position"`)); time.Sleep(20 * time.Millisecond) { // of a link
		s.check(ctx.Err())
		pinned, _ = os.ReadFile(s.path("watch/anchor.json"))
	}
	s.run(0, "export $AS --out ledger")
	s.run(0, "anchor $AS --out anchor.json")
	s.check(network.Down())

	copyOver(s.path("backup"), network.Dir)
	s.check(network.Start(founders...))
	for range 40 {
		s.run(0, "record put key second --as net/members/bank1")
	}
	stop := time.AfterFunc(time.Minute, func() { _ = monitor.Process.Kill() })
	defer stop.Stop()
	if err := monitor.Wait(); monitor.ProcessState.ExitCode() != 1 {
		t.Errorf("the running monitor: %v", err)
	}
	s.run(1, "export $AS --out ledger --timeout 2s", "has forked", "first.json")
	s.run(1, "anchor $AS --out anchor.json --timeout 2s", "has forked", "first.json")
}
