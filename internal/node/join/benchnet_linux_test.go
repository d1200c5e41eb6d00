package join_test

import (
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/lab/regions"
	"tidewater.example/tidewater/internal/node/nodedir"
)

var (
	benchEntries = flag.Uint64("entries", 2_000_000, "the size of BenchmarkJoin's ledger; each voter needs 100 bytes of disk for each")
	benchVoters  = flag.Int("voters", 12, "how many voters it has")
	benchDir     = flag.String("network", "", "a folder in which it keeps the network for later runs with the same map")
	benchBinary  = flag.String("binary", "", "the tidewater that it runs, in place of building one")
	benchRegions = flag.Bool("regions", false, "deal the voters out over three regions, with the clients in the joiner's; needs root")
	benchJoiner  = flag.String("joiner", "", "a command that runs the joiner on cores or behind a link of its own, such as 'taskset -c 24-31'")
	benchData    = flag.String("joiner-data", "", "a folder for the joiner's data, such as on another disk")
	benchHosts   = flag.String("hosts", "", "the address of the others and that of the joiner, with a comma, in place of loopback")
)

const (
	joiner      = "n1"
	clientsHost = "clients"
)

// measurement is the network of BenchmarkJoin.
type measurement struct {
	*localnet.Network
	b       *testing.B
	dial    func(ctx context.Context, network, address string) (net.Conn, error)
	auditor *client.Client
}

func (m *measurement) must(err error) {
	m.b.Helper()
	if err != nil {
		m.b.Fatal(err)
	}
}

func numberOf(node string) int {
	number, _ := strconv.Atoi(node[1:])
	return number
}

// options places the nodes as the flags say.
func (m *measurement) options() localnet.Options {
	options := localnet.Options{Nodes: *benchVoters, Binary: *benchBinary}
	if options.Binary == "" {
		options.Binary = localnettest.Binary(m.b)
	}
	options.Command = func(node, dir string) *exec.Cmd {
		words := []string{options.Binary, "node", "run", dir}
		if node == joiner {
			words = append(strings.Fields(*benchJoiner), words...)
		}
		return exec.Command(words[0], words[1:]...)
	}
	options.Settings = func(s *nodedir.Settings) {
		if s.Threads = 8; s.Name == joiner {
			s.Threads = 0
		}
	}
	hosts := map[string]string{}
	if others, own, given := strings.Cut(*benchHosts, ","); given {
		for number := range *benchVoters {
			hosts[fmt.Sprint("n", number+1)] = others
		}
		hosts[joiner] = own
	} else if *benchRegions {
		const ms = time.Millisecond
		packets, err := regions.New(regions.Map{RoundTrips: []time.Duration{80 * ms, 160 * ms, 180 * ms}, TCP: "reno"})
		m.must(err)
		m.b.Cleanup(packets.Close)
		_, err = packets.Add(clientsHost, 1)
		m.must(err)
		for number := range *benchVoters {
			node := fmt.Sprint("n", number+1)
			address, err := packets.Add(node, number%3+1)
			m.must(err)
			hosts[node] = address.String()
		}
		options.Within = packets.On
		m.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			return packets.Dial(ctx, clientsHost, network, address)
		}
	}
	if len(hosts) > 0 {
		options.Address = func(node string) string { return net.JoinHostPort(hosts[node], fmt.Sprint(7000+numberOf(node))) }
	}
	return options
}

// newMeasurement returns a running network with a large ledger. The joiner is down.
func newMeasurement(b *testing.B) *measurement {
	m, dir := &measurement{b: b, dial: new(net.Dialer).DialContext}, *benchDir
	if dir == "" {
		dir = filepath.Join(b.TempDir(), "net")
	}
	options, open, isNew := m.options(), localnet.Open, !localnet.Exists(dir)
	if isNew {
		open = localnet.Create
	}
	var err error
	m.Network, err = open(dir, options)
	m.must(err)
	b.Cleanup(func() { m.must(m.Down()) })
	m.auditor, err = client.Open(m.Profile("auditor1"), client.Options{
		Ephemeral: true, Dial: func(ctx context.Context, _, address string) (net.Conn, error) { return m.dial(ctx, "tcp", address) },
	})
	m.must(err)
	b.Cleanup(func() { m.auditor.Close() })
	if isNew {
		m.startVoters(m.Nodes())
		m.must(m.Down())
		if output, err := exec.Command(options.Binary, "generate", "--dir", dir, "--events", fmt.Sprint(*benchEntries)).CombinedOutput(); err != nil {
			b.Fatalf("%v: %s", err, output)
		}
	}
	m.wipeJoiner(options.Binary)
	var others []string
	for _, node := range m.Nodes() {
		if node != joiner {
			others = append(others, node)
		}
	}
	m.startVoters(others)
	return m
}

func (m *measurement) startVoters(nodes []string) {
	m.must(m.Start(nodes...))
	for _, node := range nodes {
		m.await(node, func(status *client.NodeStatus) bool { return status.Confirmed })
	}
}

func (m *measurement) wipeJoiner(binary string) {
	m.must(m.Kill(joiner))
	m.must(os.RemoveAll(m.DataDir(joiner)))
	if *benchData != "" {
		data := filepath.Join(*benchData, "joiner-data")
		m.must(os.RemoveAll(data))
		m.must(os.MkdirAll(data, 0o700))
		m.must(os.Symlink(data, m.DataDir(joiner)))
		_ = exec.Command(binary, "node", "vouch", m.NodeDir(joiner), "--for", "volumes").Run() // A new network needs none.
	}
}

// await polls one node, and returns when it is done.
func (m *measurement) await(name string, done func(*client.NodeStatus) bool) {
	for ; m.Running(name); time.Sleep(20 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(m.b.Context(), time.Second)
		status, err := m.auditor.NodeStatus(ctx, name)
		if cancel(); err == nil && status.Up && done(status) {
			return
		}
	}
	m.b.Fatalf("%s has stopped:\n%s", name, m.LogTail(name, 10))
}
