package node_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/faults"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/trade"
)

const slowableNode = "TIDEWATER_TEST_SLOWABLE_NODE"

// With that variable set, the test binary is a node whose standard input sets the speed of its disk.
func init() {
	if dir := os.Getenv(slowableNode); dir != "" {
		os.Exit(faults.RunNode(dir))
	}
}

// statusSays waits until 'tidewater status' exits as given, and prints all the phrases.
func statusSays(t *testing.T, network *localnet.Network, exit int, phrases ...string) {
	t.Helper()
	binary := localnettest.Binary(t)
	eventually(t, func() error {
		cmd := exec.CommandContext(t.Context(), binary, "status", "--as", network.Profile("bank1"))
		text, _ := cmd.CombinedOutput()
		if cmd.ProcessState.ExitCode() != exit || slices.ContainsFunc(phrases, func(p string) bool { return !strings.Contains(string(text), p) }) {
			return fmt.Errorf("status should exit %d and say %q, but ends with %v after:\n%s", exit, phrases, cmd.ProcessState, text)
		}
		return nil
	})
}

// showsCause waits until a node's readiness, metrics and log all name a cause, the last of them once.
func showsCause(t *testing.T, network *localnet.Network, name, cause string) {
	t.Helper()
	eventually(t, func() error {
		code, body := get(t, network, name, "/readyz")
		_, metrics := get(t, network, name, "/metrics")
		switch lines := strings.Count(network.LogTail(name, 1000), `msg="not ready" cause=`+cause); {
		case code != http.StatusServiceUnavailable || !strings.Contains(body, cause):
			return fmt.Errorf("for %s, /readyz of %s answers %d: %s", cause, name, code, body)
		case !strings.Contains(metrics, "\ntidewater_ready 0") || !strings.Contains(metrics, `tidewater_trouble{cause="`+cause+`",level="halted"} 1`):
			return fmt.Errorf("the metrics of %s do not show %s", name, cause)
		case lines != 1:
			return fmt.Errorf("%s has logged %s %d times", name, cause, lines)
		}
		return nil
	})
}

// gatewayReadiness starts a gateway, and returns a function that waits for an answer of its /readyz.
func gatewayReadiness(t *testing.T, network *localnet.Network) (await func(code int)) {
	cmd := exec.CommandContext(t.Context(), localnettest.Binary(t), "gateway", "--as", network.Profile("bank2"), "--listen", "127.0.0.1:0", "--json")
	output, err := cmd.StdoutPipe()
	must(t, err, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	var announced struct{ URL string }
	must(t, json.NewDecoder(output).Decode(&announced))
	return func(code int) {
		t.Helper()
		eventually(t, func() error {
			response, err := http.Get(announced.URL + "/readyz")
			if err == nil && response.Body.Close() == nil && response.StatusCode != code {
				err = fmt.Errorf("the gateway's /readyz answers %d", response.StatusCode)
			}
			return err
		})
	}
}

// startStallable starts three nodes. stall makes the syncs of one hang until it is started again.
func startStallable(t *testing.T) (network *localnet.Network, stall func(name string)) {
	disks := map[string]*os.File{}
	network = localnettest.Start(t, localnet.Options{Nodes: 3, Command: func(name, dir string) *exec.Cmd {
		input, disk, err := os.Pipe()
		must(t, err)
		disks[name] = disk
		cmd := exec.Command(os.Args[0])
		cmd.Stdin, cmd.Env = input, append(os.Environ(), slowableNode+"="+dir)
		return cmd
	}})
	t.Cleanup(func() {
		must(t, network.Close()) // before the pipes are collected
		clear(disks)
	})
	return network, func(name string) {
		must(t, json.NewEncoder(disks[name]).Encode(map[string]time.Duration{"Slowness": time.Hour}))
	}
}

func TestStalledSyncsAreSeenEverywhere(t *testing.T) {
	network, stall := startStallable(t)
	awaitGateway, c := gatewayReadiness(t, network), localnettest.Client(t, network, "bank1")
	awaitGateway(http.StatusOK)
	leader, err := network.Leader(patient(t))
	must(t, err)
	followers := slices.DeleteFunc(network.Nodes(), func(name string) bool { return name == leader })
	write := func(number int) error {
		_, err := c.Write(t.Context(), trade.AppendRecord("stall", fmt.Sprint(number), nil, false))
		return err
	}

	stall(followers[0])
	for number := range 10 { // the order to stall may come after the first
		must(t, write(number))
		time.Sleep(10 * time.Millisecond)
	}
	showsCause(t, network, followers[0], "disk-stalled")
	statusSays(t, network, 0, "One more failure would stop writes", followers[0]+": a sync has taken")
	awaitGateway(http.StatusOK)

	stall(followers[1])
	go func() {
		for number := 10; write(number) == nil; {
			number++
		}
	}()
	showsCause(t, network, followers[1], "disk-stalled")
	showsCause(t, network, leader, "commit-stalled")
	statusSays(t, network, 3, "Writes cannot commit", "not being stored by "+strings.Join(followers, ", "))
	awaitGateway(http.StatusServiceUnavailable)

	must(t, network.Kill(followers...), network.Up(patient(t)))
	awaitGateway(http.StatusOK)
	statusSays(t, network, 0, "if 1 of the voters at work failed")
}

func TestAnIdleLedgerShowsDisksThatHang(t *testing.T) {
	network, stall := startStallable(t)
	statusSays(t, network, 0, "if 1 of the voters at work failed")
	for _, name := range []string{"n2", "n3"} {
		stall(name)
		showsCause(t, network, name, "disk-stalled")
	}
	statusSays(t, network, 3, "Writes cannot commit")
}

func TestTheMarginLeavesOutVotersThatAreCutOff(t *testing.T) {
	void, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer void.Close()
	network := localnettest.Create(t, localnet.Options{Nodes: 7, Settings: func(s *nodedir.Settings) {
		s.Dial = map[string]string{}
		for i := 1; i <= 7; i++ {
			if (i >= 5) != (s.Name >= "n5") {
				s.Dial[fmt.Sprint("n", i)] = void.Addr().String()
			}
		}
	}})
	must(t, network.Start(), network.AwaitConfirmed(patient(t), network.Nodes()...))
	statusSays(t, network, 0, "One more failure would stop writes", "n5: it knows no leader; it has no link to n1, n2, n3, n4")
	_, err = network.Await(patient(t), func(status *client.Status) bool {
		return status.Margin == 0 && !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return !n.Up || n.Signs != (n.Name < "n5") })
	})
	must(t, err)
}

func TestAMajorityOfOldCopiesSaysWhatCuresIt(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	restored := []string{"n1", "n2"}
	must(t, network.Down())
	for _, name := range restored {
		must(t, os.CopyFS(network.DataDir(name)+".old", os.DirFS(network.DataDir(name))))
	}
	must(t, network.Up(patient(t)))
	c := localnettest.Client(t, network, "bank1")
	saved, err := c.Write(patient(t), trade.AppendRecord("restore", "first", nil, false))
	must(t, err)
	swap := func(in, out string) {
		must(t, network.Down())
		for _, name := range restored {
			data := network.DataDir(name)
			must(t, os.Rename(data, data+out), os.Rename(data+in, data))
		}
		must(t, network.Start())
	}

	swap(".old", ".last")
	statusSays(t, network, 3, "n1: it knows no leader", "put back the folder that it last ran with")
	showsCause(t, network, "n2", "old-disk")

	swap(".last", ".old")
	again, err := c.Write(patient(t), trade.AppendRecord("restore", "first", nil, false))
	if err != nil || again.Position != saved.Position {
		t.Fatalf("the write at %d is now %+v: %v", saved.Position, again, err)
	}
}
