package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/badbucket"
	"tidewater.example/tidewater/internal/lab/faults/load"
	"tidewater.example/tidewater/internal/lab/faults/proxy"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/regions"
	"tidewater.example/tidewater/internal/node/nodedir"
)

// spareNodes is how many nodes a run may add. A node reads its proxies' addresses only when it
// starts, so the names are fixed beforehand.
const spareNodes = 40

// links are what joins the nodes, and sometimes the clients too.
type links interface {
	Impose(from, to string, condition proxy.Condition) (lift func())
	Reset(name string)
	Close()
}

// machines is a local network whose nodes run on faulty hardware, joined by faulty links.
type machines struct {
	*localnet.Network
	links   links
	proxies *proxy.Network   // what carries the links, unless packets does
	packets *regions.Network // nil in a run with proxies
	regions int
	dial    load.Dialer // the driver's, which no fault touches
	names   []string    // of every node that there is or may be

	nodeCommand []string

	mutex   sync.Mutex
	inputs  map[string]*os.File // the standard input of each node's newest process
	output  map[string]*os.File // our end of it
	wired   map[string]map[string]string
	codes   map[string]string            // the code version of each node that is not to run this build's
	skews   map[string]time.Duration     // of the clocks of nodes that start from now on
	buckets map[string]*badbucket.Bucket // nil in a run with none
	real    map[string]*badbucket.Real   // likewise
	keepers map[string]bool              // the nodes with a real bucket that drop nothing; nil if the run has none
	dated   map[string]bool              // the node runs Config.Earlier
}

func nodeName(number int) string { return fmt.Sprint("n", number) }

func newMachines(dir string, config Config) (m *machines, err error) {
	m = &machines{inputs: map[string]*os.File{}, output: map[string]*os.File{}, wired: map[string]map[string]string{}, codes: map[string]string{}}
	m.nodeCommand = config.NodeCommand
	for i := range config.Voters + spareNodes {
		m.names = append(m.names, nodeName(i+1))
	}
	options := localnet.Options{Nodes: config.Voters, Apply: scenarios[config.Scenario].apply, Command: func(name, dir string) *exec.Cmd {
		command := exec.Command(config.NodeCommand[0], slices.Concat(config.NodeCommand[1:], []string{dir})...)
		if m.dated[name] {
			command = exec.Command(config.Earlier, "node", dir)
		}
		command.Stdin, command.Env = m.inputs[name], append(os.Environ(), "GORACE=halt_on_error=1", codeVariable+"="+m.codes[name])
		command.Env = append(command.Env, skewVariable+"="+m.skews[name].String())
		if scenarios[config.Scenario].aged {
			command.Env = append(command.Env, agedVariable+"=1")
		}
		if m.buckets != nil {
			command.Env = append(append(command.Env, smallPacksVariable+"=1"), badbucket.Credentials...)
		} else if m.real != nil {
			command.Env = append(append(command.Env, smallPacksVariable+"=1"), realCredentials...)
		}
		return command
	}}
	if scenarios[config.Scenario].buckets {
		m.buckets = map[string]*badbucket.Bucket{}
	} else if scenarios[config.Scenario].realBuckets {
		m.real = map[string]*badbucket.Real{}
	}
	if scenarios[config.Scenario].keepers {
		m.keepers = map[string]bool{}
		for i := range (config.Voters + 1) / 2 {
			m.keepers[nodeName(i+1)] = true
		}
	}
	if config.Map != nil {
		err = m.layOut(config, &options)
	} else {
		m.useProxies(config)
	}
	if err == nil && scenarios[config.Scenario].earlier {
		err = m.foundOnEarlier(dir, config, options)
	} else if err == nil {
		m.Network, err = localnet.Create(dir, options)
	}
	if err != nil && m.links != nil {
		m.links.Close()
	}
	return m, err
}

func (m *machines) useProxies(config Config) {
	m.proxies = proxy.New(config.Seed)
	m.links, m.regions = m.proxies, proxiedRegions
	m.dial = func(ctx context.Context, _, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	for _, from := range m.names {
		for _, to := range m.names {
			m.links.Impose(from, to, proxy.Condition{Delay: config.RoundTrip / 2})
		}
	}
}

func (m *machines) close() error {
	defer m.links.Close()
	err := m.Close()
	if m.proxies != nil {
		err = errors.Join(err, m.proxies.Err())
	}
	for _, b := range m.buckets {
		b.Close()
	}
	for _, b := range m.real {
		err = errors.Join(err, b.Close())
	}
	for _, file := range m.output {
		err = errors.Join(err, file.Close())
	}
	return err
}

// launch starts a node on healthy hardware, unless it is running.
func (m *machines) launch(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.Running(name) {
		return nil
	}
	if err := errors.Join(m.wire(name), m.giveRealBucket(name)); err != nil {
		return err
	}
	input, output, err := os.Pipe()
	if err != nil {
		return err
	}
	defer input.Close()
	if old := m.output[name]; old != nil {
		old.Close()
	}
	m.inputs[name], m.output[name] = input, output
	return m.Start(name)
}

// wire sends a node's peer connections through the proxies, if the run has any.
func (m *machines) wire(name string) error {
	if m.proxies != nil && m.wired[name] == nil {
		m.proxies.Place(name, m.Address(name))
		m.wired[name] = map[string]string{}
		for _, peer := range m.names {
			address, err := m.proxies.Link(name, peer)
			if err != nil {
				return err
			}
			m.wired[name][peer] = address
		}
	}
	return nodedir.EditSettings(m.NodeDir(name), func(s *nodedir.Settings) {
		// An operator would keep the seeds current, since a wiped node knows only the founding nodes.
		s.Dial, s.Seeds, s.Bucket = m.wired[name], nil, m.bucketOf(name)
		for _, peer := range m.Nodes() {
			if peer != name && !m.Retired(peer) {
				s.Seeds = append(s.Seeds, m.Address(peer))
			}
		}
	})
}

// set changes a node's hardware. A node that has ended cannot be told, and does not need to be.
func (m *machines) set(name string, state hardware) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_ = json.NewEncoder(m.output[name]).Encode(state)
}

func (m *machines) listening(name string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	conn, err := m.dial(ctx, name, m.Address(name))
	return err == nil && conn.Close() == nil
}

// await polls until done, and tells whether that came about within a client's patience.
func await(interval time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(load.Patience); !done(); time.Sleep(interval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
