package node_test

import (
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func get(t *testing.T, network *localnet.Network, node, path string) (status int, body string) {
	t.Helper()
	home, err := nodedir.Load(network.NodeDir(node))
	if err != nil {
		t.Fatal(err)
	}
	response, err := http.Get("http://" + home.Settings.Metrics + path)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, string(text)
}

func TestWhatAnOperatorSees(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	ctx := patient(t)
	leader, err := network.Leader(ctx)
	if err != nil {
		t.Fatal(err)
	}

	alerts, err := os.ReadFile("../../deploy/alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	_, metrics := get(t, network, leader, "/metrics")
	for _, name := range regexp.MustCompile(`tidewater_\w+`).FindAllString(string(alerts), -1) {
		if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(metrics) {
			t.Errorf("the example alerts use %s, which the leader does not report", name)
		}
	}
	if status, body := get(t, network, leader, "/readyz"); status != http.StatusOK {
		t.Errorf("the leader is not ready: %s", body)
	}

	second, _ := exec.CommandContext(ctx, localnettest.Binary(t), "node", "run", network.NodeDir(leader)).CombinedOutput()
	if !strings.Contains(string(second), "running already") {
		t.Errorf("a second process on the node's folder said: %s", second)
	}

	for _, name := range network.Nodes() {
		if name != leader {
			if err := network.Kill(name); err != nil {
				t.Fatal(err)
			}
		}
	}
	alive, _ := get(t, network, leader, "/healthz")
	if ready, _ := get(t, network, leader, "/readyz"); alive != http.StatusOK || ready != http.StatusServiceUnavailable {
		t.Errorf("without a majority, health is %d and readiness %d", alive, ready)
	}
}

func TestARetiredNodeRaisesNoAlert(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 4, Members: 4})
	ctx := patient(t)
	if _, err := network.Pass(ctx, governance.Action{Nodes: governance.NodeChange{Retire: []string{"n4"}}}); err != nil {
		t.Fatal(err)
	}
	var metrics string
	if _, err := network.Await(ctx, func(status *client.Status) bool {
		if status.Leader != "" {
			_, metrics = get(t, network, status.Leader, "/metrics")
		}
		return strings.Count(metrics, "tidewater_peer_up{") == 2 && !strings.Contains(metrics, `peer="n4"`)
	}); err != nil {
		t.Fatalf("%v; the leader reports %q", err, regexp.MustCompile(`tidewater_peer_up\{.*`).FindAllString(metrics, -1))
	}
}

func TestTwentyFiveVotersAndFiftyMembers(t *testing.T) { failOverAmongFiftyMembers(t, 25) }

// This size is for the race detector, under which the 300 links of 25 voters need more than 8 quick cores.
func TestThirteenVotersAndFiftyMembers(t *testing.T) { failOverAmongFiftyMembers(t, 13) }

func failOverAmongFiftyMembers(t *testing.T, voters int) {
	network := localnettest.Start(t, localnet.Options{Nodes: voters, Members: 50})
	ctx := patient(t)
	c := localnettest.Client(t, network, network.Members()[49])
	leader, err := network.Leader(ctx)
	if err == nil {
		err = network.Kill(leader)
	}
	if err != nil {
		t.Fatal(err)
	}
	saved, err := c.Write(ctx, trade.AppendRecord("many", "first", []byte("hello"), false))
	if err != nil {
		t.Fatal(err)
	}
	proved, err := receipt.Verify(saved.Receipt(), c.Genesis().ID())
	if err != nil || len(proved.Signers) != voters/2+1 {
		t.Fatalf("got %+v, %v; want a receipt with %d signers", proved, err, voters/2+1)
	}
}

// Repeats hold back their member until they are answered, and each of these requests has enough to stop it.
func TestAMemberGoesOnAfterManyRepeats(t *testing.T) {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	ctx := patient(t)
	c := localnettest.Client(t, network, network.Members()[0])
	var writes []entry.Write
	for i := range 1000 {
		writes = append(writes, trade.AppendRecord("many", strconv.Itoa(i), []byte("hello"), false))
	}
	for round := range 3 {
		results := make(chan error, len(writes))
		c.Submit(ctx, writes, func(_ int, _ *client.Saved, err error) { results <- err })
		for range writes {
			if err := <-results; err != nil {
				t.Fatalf("in round %d: %v", round, err)
			}
		}
	}
}
