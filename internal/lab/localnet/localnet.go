// Package localnet runs a whole consortium on one machine, with a process for each node. It serves
// 'tidewater up', the demo, and every test on real processes. It keeps no state but the folder:
//
//	genesis.json    members/bank1/    auditors/auditor1/    platform/
//	nodes/n1/       a node's folder, with its pid and log
//	recovery-1/     the plan, the base and the order of the first recovery
package localnet

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/lab/localnet/names"
	"tidewater.example/tidewater/internal/member/founding"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/peer"
	"tidewater.example/tidewater/receipt"
)

// The size of a network, unless Options say otherwise.
const (
	DefaultMembers = 12
	DefaultNodes   = 7
)

// Options say how to make a network and run its nodes. All are optional.
type Options struct {
	Members, Nodes int
	// Apply, unless 0, is the version of apply with which the ledger begins.
	Apply int
	// Sealed founds a sealed ledger. Up then turns sealing on for the founders.
	Sealed bool
	// Address gives the ledger's address for a new node, instead of a free loopback port.
	Address func(node string) string
	// Settings edits a new node's settings.
	Settings func(*nodedir.Settings)

	// Binary is the tidewater that runs the nodes. By default it is this program.
	Binary string
	// Command replaces 'Binary node run dir'.
	Command func(node, dir string) *exec.Cmd
	// Within, if set, calls start where a node is to run, such as in a network namespace.
	Within func(node string, start func() error) error
	// Detach lets the nodes outlive this process.
	Detach bool
}

// Network is a local network's folder. Its methods are safe for concurrent use.
type Network struct {
	Dir     string // absolute
	Genesis *governance.Genesis
	options Options

	mu       sync.Mutex
	children map[string]*child // the last process started for each node
	tokens   []net.PacketConn  // see hold
}

// Exists tells whether dir holds a network.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, nodedir.GenesisFile))
	return err == nil
}

// Open opens a network that exists.
func Open(dir string, options Options) (*Network, error) {
	if !Exists(dir) {
		return nil, fmt.Errorf("there is no local network in %s; 'tidewater up --dir %[1]s' makes one", dir)
	}
	n, err := At(dir, options)
	if err != nil {
		return nil, err
	}
	if n.Genesis, err = governance.ReadGenesis(n.GenesisPath()); err != nil {
		return nil, err
	}
	return n, nil
}

// At returns a Network with no Genesis, which can hand out ports and run the nodes in dir/nodes.
func At(dir string, options Options) (*Network, error) {
	dir, err := filepath.Abs(dir)
	if err == nil && options.Binary == "" {
		options.Binary, err = os.Executable()
	}
	return &Network{Dir: dir, options: options, children: map[string]*child{}}, err
}

// GenesisPath returns the path of genesis.json.
func (n *Network) GenesisPath() string { return n.path(nodedir.GenesisFile) }

// Profile returns the folder of a member or an auditor.
func (n *Network) Profile(name string) string {
	if _, err := os.Stat(n.path("auditors", name)); err == nil {
		return n.path("auditors", name)
	}
	return n.path("members", name)
}

// Trust returns what the network's members believe without a proof: the genesis, and the order of the last recovery.
func (n *Network) Trust() (*receipt.Trust, error) {
	return installed.Trust(append(n.Profiles(), "")[0], n.Genesis)
}

// NodeDir returns a node's folder.
func (n *Network) NodeDir(name string) string { return n.path("nodes", name) }

// DataDir returns the folder of all that a node stores.
func (n *Network) DataDir(name string) string { return n.path("nodes", name, "data") }

// LogPath returns the file that takes a node's output.
func (n *Network) LogPath(name string) string { return n.path("nodes", name, "log") }

// Address returns where to reach a node, or "" if there is no such node.
func (n *Network) Address(name string) string {
	// The card is as the node was admitted. Its settings follow a move, but may name no host.
	if node, err := nodedir.LoadIdentity(n.NodeDir(name)); err == nil && strings.HasPrefix(node.Settings.Listen, "127.") {
		return node.Settings.Listen
	}
	if card, err := founding.ReadCard(n.NodeDir(name)); err == nil && card.Node != nil {
		return card.Node.Address
	}
	return ""
}

// Members returns the members that have a profile here, whether or not they have a vote.
func (n *Network) Members() []string { return n.list("members") }

// Nodes returns the nodes that have a folder here, whatever their role, with n9 before n10.
func (n *Network) Nodes() []string { return n.list("nodes") }

// Retired tells whether a node holds the proof of its retirement, and has erased its signing key.
func (n *Network) Retired(name string) bool {
	node, err := nodedir.LoadIdentity(n.NodeDir(name))
	return err == nil && node.SigningKey == nil && node.RetiredIn(directoryOf(node))
}

// inService returns the nodes whose retirement no node has seen. One that was down at the time has not
// seen its own, and another may have its port by now.
func (n *Network) inService() []string {
	nodes := map[string]*nodedir.Node{}
	var directories []*governance.Directory
	for _, name := range n.Nodes() {
		if node, err := nodedir.LoadIdentity(n.NodeDir(name)); err == nil {
			nodes[name], directories = node, append(directories, directoryOf(node))
		}
	}
	return slices.DeleteFunc(n.Nodes(), func(name string) bool {
		return nodes[name] != nil && (nodes[name].Ended() || slices.ContainsFunc(directories, nodes[name].RetiredIn))
	})
}

// directoryOf returns the newest directory that a node can prove, which is empty if it has no genesis.
func directoryOf(node *nodedir.Node) *governance.Directory {
	genesis, err := governance.ReadGenesis(filepath.Join(node.Dir, nodedir.GenesisFile))
	if err != nil {
		return new(governance.Directory)
	}
	register, err := peer.OpenRegister(genesis, node.DirectoryPath(), slog.New(slog.DiscardHandler))
	if err != nil {
		return new(governance.Directory)
	}
	return register.Directory()
}

func (n *Network) addresses() (addresses []string) {
	for _, name := range n.inService() {
		if address := n.Address(name); address != "" {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// Profiles returns the folders of all members and auditors.
func (n *Network) Profiles() (dirs []string) {
	for _, kind := range []string{"members", "auditors"} {
		for _, name := range n.list(kind) {
			dirs = append(dirs, n.path(kind, name))
		}
	}
	return dirs
}

func (n *Network) list(folder string) (found []string) {
	entries, _ := os.ReadDir(n.path(folder)) // a missing folder lists nothing
	for _, e := range entries {
		if e.IsDir() && entry.CheckName(e.Name()) == nil {
			found = append(found, e.Name())
		}
	}
	slices.SortFunc(found, names.Compare)
	return found
}

func (n *Network) path(parts ...string) string {
	return filepath.Join(append([]string{n.Dir}, parts...)...)
}
