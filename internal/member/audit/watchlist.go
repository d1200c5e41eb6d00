package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
)

// WatchList follows the ledger's directory, and keeps a client for each node that talks to that node
// alone and knows only the genesis. One shared client would settle on a lineage and a session, and
// then discard the very answers that show a fork.
type WatchList struct {
	guide     *client.Client
	only      []string
	directory *governance.Directory
	clients   map[endpoint]*client.Client
}

type endpoint struct{ name, address string }

// NewWatchList returns a list of the named nodes, or if there are none, of all that have not retired.
func NewWatchList(guide *client.Client, only []string) *WatchList {
	return &WatchList{guide: guide, only: only}
}

// Nodes returns the nodes by name. If no directory comes in time, the last one stands.
func (l *WatchList) Nodes(ctx context.Context, timeout time.Duration) (map[string]Node, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if directory, err := l.guide.Directory(ctx); err == nil {
		for _, name := range l.only {
			if _, known := directory.Node(name); !known {
				return nil, fmt.Errorf("the ledger lists no node %.40q", name)
			}
		}
		l.directory = directory
	}
	nodes, kept := map[string]Node{}, map[endpoint]*client.Client{}
	defer func() {
		l.Close()
		l.clients = kept
	}()
	for _, peer := range cmp.Or(l.directory, l.guide.Genesis().Roster().Directory()).Nodes {
		if len(l.only) == 0 && peer.Role == governance.Retired || len(l.only) > 0 && !slices.Contains(l.only, peer.Name) {
			continue
		}
		at := endpoint{peer.Name, peer.Address}
		c := l.clients[at]
		if delete(l.clients, at); c == nil {
			var err error
			if c, err = l.connect(at); err != nil {
				return nil, err
			}
		}
		nodes[peer.Name], kept[at] = Through(c), c
	}
	if len(nodes) == 0 {
		return nil, errors.New("the genesis lists none of the named nodes, and no node has answered with a later list")
	}
	return nodes, nil
}

func (l *WatchList) connect(at endpoint) (*client.Client, error) {
	genesis, profile := l.guide.Genesis(), *l.guide.Profile()
	profile.Dir, profile.Seeds = "", nil
	if founder, _ := genesis.Roster().Directory().Node(at.name); founder.Address != at.address {
		profile.Seeds = []string{cmp.Or(profile.Addresses[at.name], at.address)}
	}
	dial := func(ctx context.Context, node, address string) (net.Conn, error) {
		if node != "" && node != at.name {
			return nil, errors.ErrUnsupported
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	return client.New(&profile, genesis, client.Options{Node: at.name, Dial: dial})
}

// Close ends the list's own clients.
func (l *WatchList) Close() {
	for _, c := range l.clients {
		_ = c.Close() // they store nothing
	}
}
