package regions

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"sync"
	"time"
)

// Everywhere is the region of a host that is next door to all others.
const Everywhere = 0

// maxHosts is what the last byte of an address can number.
const maxHosts = 250

// Condition is what is wrong with the way from one host to another, on top of the map.
type Condition struct {
	Cut    bool
	Delay  time.Duration
	Jitter time.Duration // the most that is added to that, by chance
	Loss   float64       // the share of packets
}

// Network is hosts in regions. Its methods are safe for concurrent use.
type Network struct {
	Map
	ctx    context.Context
	cancel context.CancelFunc

	mutex   sync.RWMutex
	quality Quality
	hosts   []*host // by the last byte of their address, less 1
	named   map[string]*host
	imposed map[[2]string]map[*Condition]bool
	pipes   [MaxRegions + 1][MaxRegions + 1]pipe
}

type host struct {
	*namespace
	name       string
	region     int
	address    netip.Addr
	resetUntil time.Time
}

// New returns a network with no hosts.
func New(m Map) (*Network, error) {
	if err := m.Check(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{
		Map: m, ctx: ctx, cancel: cancel, quality: m.Quality,
		named: map[string]*host{}, imposed: map[[2]string]map[*Condition]bool{},
	}, nil
}

// Available returns why this process cannot make hosts, or nil if it can.
func Available() error {
	space, err := newNamespace(addressOf(1), "")
	if err == nil {
		space.close()
	}
	return err
}

func addressOf(number int) netip.Addr { return netip.AddrFrom4([4]byte{10, 213, 0, byte(number)}) }

// Add makes a host, unless it exists, and returns its address.
func (n *Network) Add(name string, region int) (netip.Addr, error) {
	n.mutex.RLock()
	h, count := n.named[name], len(n.hosts)
	n.mutex.RUnlock()
	if h != nil {
		return h.address, nil
	}
	if count >= maxHosts || region < 0 || region > n.Regions() {
		return netip.Addr{}, fmt.Errorf("there is room for %d hosts, in regions 1 to %d", maxHosts, n.Regions())
	}
	// Making a namespace takes milliseconds, in which the packets of the others must not stop.
	h = &host{name: name, region: region, address: addressOf(count + 1)}
	var err error
	if h.namespace, err = newNamespace(h.address, n.TCP); err != nil {
		return netip.Addr{}, err
	}
	n.mutex.Lock()
	first := len(n.hosts) == count
	if first {
		n.hosts, n.named[name] = append(n.hosts, h), h
	}
	n.mutex.Unlock()
	if !first { // another host took the address meanwhile
		h.close()
		return n.Add(name, region)
	}
	context.AfterFunc(n.ctx, h.close)
	go n.route(h)
	return h.address, nil
}

// Close ends every link. A namespace lasts until its last process and socket have gone.
func (n *Network) Close() { n.cancel() }

// On calls do on a host. The sockets that it opens and the processes that it starts stay there, but
// not those of any goroutine that it starts.
func (n *Network) On(name string, do func() error) error {
	n.mutex.RLock()
	h := n.named[name]
	n.mutex.RUnlock()
	if h == nil {
		return fmt.Errorf("there is no host %q", name)
	}
	return h.enter(do)
}

// Dial connects from a host to a numeric address.
func (n *Network) Dial(ctx context.Context, from, network, address string) (conn net.Conn, err error) {
	err = n.On(from, func() error {
		conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}

// Impose puts a condition on what from sends to to, on top of any others, until lift is called. The
// hosts need not exist yet.
func (n *Network) Impose(from, to string, condition Condition) (lift func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	way := [2]string{from, to}
	if n.imposed[way] == nil {
		n.imposed[way] = map[*Condition]bool{}
	}
	n.imposed[way][&condition] = true
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.imposed[way], &condition)
	}
}

// Degrade gives the links between regions another quality than the map's, until lift is called.
func (n *Network) Degrade(quality Quality) (lift func()) {
	set := func(quality Quality) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.quality = quality
	}
	set(quality)
	return func() { set(n.Quality) }
}

// resetWindow is long enough for a connection that is in use to send something.
const resetWindow = 20 * time.Millisecond

// Reset breaks those of a host's connections that are in use, as a firewall that has forgotten them
// does. Those with a host that is everywhere are spared.
func (n *Network) Reset(name string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if h := n.named[name]; h != nil {
		h.resetUntil = time.Now().Add(resetWindow)
	}
}

// Carried returns how many bytes each region has put into its pipe to each other one.
func (n *Network) Carried() map[[2]int]uint64 {
	carried := map[[2]int]uint64{}
	for from := range n.pipes {
		for to := range n.pipes[from] {
			carried[[2]int{from, to}] = n.pipes[from][to].carried.Load()
		}
	}
	maps.DeleteFunc(carried, func(_ [2]int, bytes uint64) bool { return bytes == 0 })
	return carried
}
