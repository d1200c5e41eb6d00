package localnet

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet/names"
	"tidewater.example/tidewater/internal/member/founding"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/platform"
)

// Create founds a network in a new or empty folder, by the same steps as separate organisations
// would take. It starts nothing. On failure it leaves the folder empty.
func Create(dir string, options Options) (*Network, error) {
	n, err := At(dir, options)
	if err != nil {
		return nil, err
	}
	members, nodes := cmp.Or(options.Members, DefaultMembers), cmp.Or(options.Nodes, DefaultNodes)
	if err := CheckSize(members, nodes); err != nil {
		return nil, err
	}
	if present, _ := os.ReadDir(dir); len(present) > 0 {
		return nil, fmt.Errorf("%s is not empty, and a new network needs a folder of its own", dir)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	// Of two callers at once, only one gets past this.
	if err := os.Mkdir(n.path("members"), 0o755); err != nil {
		return nil, err
	}
	if err := n.found(names.Members(members), nodes); err != nil {
		for _, made := range []string{"members", "auditors", "nodes", "platform"} {
			_ = os.RemoveAll(n.path(made))
		}
		n.releasePorts()
		return nil, err
	}
	return n, nil
}

// CheckSize refuses numbers that no ledger may have.
func CheckSize(members, nodes int) error {
	if members < governance.MinMembers || members > governance.MaxMembers || nodes < governance.MinVoters || nodes > entry.MaxVoters {
		return fmt.Errorf("a network has %d to %d members, and %d to %d nodes", governance.MinMembers, governance.MaxMembers, governance.MinVoters, entry.MaxVoters)
	}
	return nil
}

func (n *Network) found(members []names.Member, nodes int) error {
	if _, err := platform.OpenOrCreate(n.path("platform")); err != nil {
		return err
	}
	cards := make([]founding.Card, len(members)+nodes+1)
	err := inParallel(len(cards), func(i int) (err error) {
		switch node := i - len(members); {
		case node < 0:
			cards[i], err = founding.NewMember(n.path("members", members[i].Name), members[i].Name, members[i].Class, founding.Places{}, nil)
		case node < nodes:
			cards[i], err = n.newNode(names.Node(node), members[node%len(members)].Name, "", nodes)
		default:
			cards[i], err = founding.NewAuditor(n.path("auditors", names.Auditor), names.Auditor, client.KeyPlace{}, nil)
		}
		return err
	})
	if err != nil {
		return err
	}
	charter, err := founding.NewCharter("local", governance.DefaultRules(), cards)
	if err != nil {
		return err
	}
	charter.ApplyVersion, charter.Sealed = cmp.Or(n.options.Apply, charter.ApplyVersion), n.options.Sealed
	signatures := make([]founding.Signature, len(members))
	if err := inParallel(len(members), func(i int) error {
		founder, err := client.LoadProfile(n.Profile(members[i].Name))
		if err == nil {
			signatures[i], err = founding.Sign(charter, founder)
		}
		return err
	}); err != nil {
		return err
	}
	if n.Genesis, err = founding.Assemble(charter, signatures); err != nil {
		return err
	}
	profiles := n.Profiles()
	if err := errors.Join(
		inParallel(len(profiles), func(i int) error { return founding.InstallInProfile(n.Genesis, profiles[i]) }),
		inParallel(nodes, func(i int) error { return founding.InstallInNode(n.Genesis, n.NodeDir(names.Node(i))) }),
	); err != nil {
		return err
	}
	return founding.WriteGenesis(n.Genesis, n.GenesisPath()) // last, as it marks the network as made
}

// newNode makes the folder of one node among so many.
func (n *Network) newNode(name, owner, address string, among int) (card founding.Card, err error) {
	s := nodedir.Settings{Name: name, Owner: owner, Platform: filepath.Join("..", "..", "platform"), Threads: threads(among)}
	if address == "" && n.options.Address != nil {
		address = n.options.Address(name)
	}
	if address == "" {
		if address, err = n.FreeAddress(); err != nil {
			return card, err
		}
	}
	if s.Metrics, err = n.FreeAddress(); err != nil {
		return card, err
	}
	s.Listen = address
	if n.options.Settings != nil {
		n.options.Settings(&s)
	}
	return founding.NewNode(n.NodeDir(name), s, address)
}

// cores is read at the start, since a load generator lowers its own share afterwards.
var cores = runtime.GOMAXPROCS(0)

// threads shares the cores among the nodes, with half as much again so that the leader can use what
// followers leave. With a thread for every core each, their schedulers spend the machine on spinning.
// But any node may lead, and at 25,000 writes/s a leader's tail is twice as long on three threads as on six.
func threads(nodes int) int {
	return min(cores, max(2, cores*3/2/nodes, min(cores/2, 6)))
}

func inParallel(count int, do func(i int) error) error {
	var group errgroup.Group
	for i := range count {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}
